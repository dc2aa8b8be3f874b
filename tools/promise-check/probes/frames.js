import assert from 'node:assert/strict';
import { sleep } from '../time.js';
import { createAnswer, Game, startQuestion } from './game.js';

/** @type {import('./game.js').Probes} */
export const FRAME_PROBES = {
  async 'a malformed frame gets an error and binds nothing'(host) {
    const { client, prompt } = await startQuestion(host);
    const frames = [
      ...[-1, 1.5, '5', null, undefined, 2 ** 53, 1e30, true, [5]].map((reactionUs) =>
        createAnswer(prompt, reactionUs),
      ),
      ...[{ choice: 'é'.repeat(64) + 'a' }, { choice: 1 }, { stamp: undefined }, { question: '1' }].map((fields) =>
        createAnswer(prompt, 5, fields),
      ),
      ...['', '{', '[]', 'null', '{}', '{"type":"pass"}', '['.repeat(4000)],
    ];
    for (const frame of frames) assert.equal(await client.requestReply(frame), 'error', JSON.stringify(frame));
    assert.equal(
      await client.requestReply(createAnswer(prompt, 0, { choice: 'é'.repeat(64), unknown: { type: [] } })),
      'receipt',
    );
  },

  async 'a frame may have 4,096 bytes, also in fragments, and a larger one gives 1009'(host) {
    const { client, other, prompt } = await startQuestion(host);
    const text = JSON.stringify(createAnswer(prompt, 5)).padEnd(4096);
    assert.equal(await client.requestReply(text), 'receipt');
    client.socket.send(text.slice(0, 9), { fin: false });
    assert.equal(await client.requestReply(text.slice(9)), 'receipt');
    client.sendFrame(`${text} `);
    other.socket.send(text, { fin: false });
    other.sendFrame(' ');
    assert.deepEqual([await client.waitForClose(), await other.waitForClose()], [1009, 1009]);
  },

  async 'a burst of 200 frames and then 20 a second get replies, and a flood gives 4004'(host) {
    const { client, prompt } = await startQuestion(host);
    client.answersPings = false;
    await sleep(1000);
    for (let index = 0; index < 200; index++) client.sendFrame(createAnswer(prompt, 5));
    for (let index = 0; index < 200; index++) await client.readFrame('receipt');
    for (let index = 0; index < 40; index++) await sleep(51).then(() => client.sendFrame(createAnswer(prompt, 5)));
    for (let index = 0; index < 40; index++) await client.readFrame('receipt');
    for (let index = 0; index < 400; index++) client.sendFrame(createAnswer(prompt, 5));
    assert.equal(await client.waitForClose(), 4004);
  },

  async 'a client that stops reading is closed, and its room plays on'(host) {
    const game = await Game.create(host);
    const client = await game.joinPlayer('a');
    client.answersPings = false;
    client.socket.pause();
    // 8 MB of prompts exceed the kernel's socket buffers.
    while (game.question < 500) {
      await game.openQuestion({ prompt: 'x'.repeat(16_000), excluded_players: ['a'] });
      await game.readRuling();
    }
    client.socket.resume();
    // The close frame is behind the unread data, so the server may drop the socket first.
    assert.match(`${await client.waitForClose()}`, /4004|1006/);
  },

  async 'a frame before the join gives 4004, and an expired token 4001'(host) {
    const game = await Game.create(host);
    const earlyClient = await game.connectClient();
    earlyClient.sendFrame({ type: 'pass', question: 1 });
    assert.equal(await earlyClient.waitForClose(), 4004);
    const { body } = await host.sendRequest('POST', `${game.roomPath}/tokens`, { player_ids: ['a'], lifetime_s: 1 });
    await sleep(2500);
    const expiredClient = await game.connectClient();
    expiredClient.sendFrame({ type: 'join', token: body.tokens[0].token, session_id: 's' });
    assert.equal(await expiredClient.waitForClose(), 4001);
  },

  async 'a stamp is valid only for its room and question, and a wrong one binds nothing'(host) {
    const { game, client, other, prompt: first } = await startQuestion(host);
    const { prompt: foreign } = await startQuestion(host);
    assert.equal(await client.requestReply(createAnswer(foreign, 5)), 'invalid_stamp');
    assert.equal(await client.requestReply(createAnswer(first, 6)), 'receipt');
    for (const fields of [{ stamp: '' }, { question: 2 }, { question: 0 }, { question: 2 ** 31 - 1 }]) {
      assert.equal(await client.requestReply(createAnswer(first, 7, fields)), 'invalid_stamp', JSON.stringify(fields));
    }
    other.sendFrame({ type: 'pass', question: 1 });
    await game.readRuling();
    await game.openQuestion();
    assert.equal(await client.requestReply(createAnswer(first, 5, { question: 2 })), 'invalid_stamp');
    assert.equal(await client.requestReply(createAnswer(first, 6)), 'receipt');
    assert.equal(await client.requestReply(createAnswer(first, 6, { choice: '' })), 'conflicting_retry');
  },

  async 'refusals follow their precedence, before and after the ruling'(host) {
    const game = await Game.create(host);
    const clients = await game.joinPlayers('excluded', 'passed', 'impossible', 'slow', 'early', 'passedOnly', 'last');
    const [excluded, passed, impossible, slow, early, passedOnly, last] = clients;
    await game.openQuestion({ excluded_players: ['excluded'], answer_window_ms: 200, min_reaction_ms: 200 });
    const [prompt] = await Promise.all(clients.map((client) => client.readFrame('prompt')));
    const lateJoiner = await game.joinPlayer('lateJoiner');
    for (const client of [excluded, passed, passedOnly]) client.sendFrame({ type: 'pass', question: 1 });
    await sleep(300);
    /** @type {[import('./game.js').ManualClient, number, string][]} */
    const cases = [
      [excluded, 2 ** 53 - 1, 'not_eligible'],
      [lateJoiner, 2 ** 53 - 1, 'not_eligible'],
      [passed, 2 ** 53 - 1, 'already_passed'],
      [impossible, 2 ** 53 - 1, 'exceeds_round_trip'],
      [slow, 200_001, 'window_expired'],
      [early, 199_999, 'false_start'],
      [last, 200_000, 'receipt'],
    ];
    for (const phase of ['before', 'after']) {
      for (const [client, reactionUs, expected] of cases) {
        assert.equal(await client.requestReply(createAnswer(prompt, reactionUs)), expected);
        assert.equal(
          await client.requestReply(createAnswer(prompt, 1)),
          'conflicting_retry',
          `${expected} ${phase} the ruling`,
        );
      }
      assert.equal((await game.readRuling()).winner, 'last');
    }
    assert.equal(await passedOnly.requestReply(createAnswer(prompt, 1)), 'already_passed');
  },

  async 'late precedes the bounds and is kept as evidence, and false_start precedes excessive_delay'(host) {
    const game = await Game.create(host, { min_allowance_ms: 1000, max_link_delay_ms: 1000 });
    const [early, late] = await game.joinPlayers('early', 'late');
    await game.openQuestion({ answer_window_ms: 4000, min_reaction_ms: undefined });
    const prompt = await early.readFrame('prompt');
    await sleep(1500);
    assert.equal(await early.requestReply(createAnswer(prompt, 99_999)), 'false_start');
    await game.readRuling();
    for (const reactionUs of [987_654_321, 1])
      assert.equal(await late.requestReply(createAnswer(prompt, reactionUs)), 'late');
    const { status, evidence } = await game.readOutcome('late');
    assert.deepEqual([status, evidence.late_answer.reaction_us], ['no_answer', 987_654_321]);
  },

  async 'only a correct answer lowers the cutoff, which is inclusive'(host) {
    const game = await Game.create(host);
    const clients = await game.joinPlayers('wrong', 'correct', 'pastCutoff', 'atCutoff');
    await game.openQuestion({ correct_choices: ['b'], close_after: { answer_count: 1, trailing_ms: 1 } });
    const announcedUs = [];
    for (const [index, reactionUs] of [1000, 5000, 6001, 6000].entries()) {
      const answer = createAnswer(await clients[index].readFrame('prompt'), reactionUs, {
        choice: index === 0 ? 'B' : 'b',
      });
      if (index >= 2) announcedUs.push((await clients[index].readFrame('cutoff')).cutoff_us);
      assert.equal(await clients[index].requestReply(answer), 'receipt');
    }
    const rulings = await Promise.all(clients.map((client) => client.readFrame('ruling')));
    assert.deepEqual(
      rulings.map(({ you }) => you.status),
      ['ranked', 'ranked', 'unranked', 'ranked'],
    );
    assert.deepEqual([rulings[0].winner, rulings[0].cutoff_us], ['correct', 6000]);
    assert.deepEqual(announcedUs, [1_005_000, 1_005_000]);
  },
};
