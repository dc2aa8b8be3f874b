import assert from 'node:assert/strict';
import { sleep, waitUntil } from '../time.js';
import { createAnswer, Game, SHORT_ALLOWANCE, startQuestion } from './game.js';
import { expectRefusalOrFlag, openContestedQuestion } from './understatement.js';

/** @type {import('./game.js').Probes} */
export const SESSION_PROBES = {
  async 'a welcome is followed by a ping, the latest ruling, the open prompt and the receipt'(host) {
    const { game, client, other } = await startQuestion(host);
    for (const player of [client, other]) player.sendFrame({ type: 'pass', question: 1 });
    await game.readRuling();
    await game.openQuestion();
    await client.requestReply(createAnswer(await client.readFrame('prompt'), 5));
    const second = await game.joinPlayer('a', 2);
    await second.readFrame('receipt');
    assert.deepEqual(
      second.frames.slice(0, 5).map(({ type }) => type),
      ['welcome', 'ping', 'ruling', 'prompt', 'receipt'],
    );
    assert.equal((await second.readFrame('prompt')).elapsed_us, undefined);
  },

  async 'a returning player gets the latest ruling that they were eligible for'(host) {
    const game = await Game.create(host);
    const client = await game.joinPlayer('a');
    await game.openQuestion();
    await client.requestReply(createAnswer(await client.readFrame('prompt'), 5));
    await client.closeSocket(1000);
    await game.waitForPlayerCount(0);
    await game.openQuestion();
    await game.readRuling();
    const { question, you } = await (await game.joinPlayer('a', 1, 'second-session')).readFrame('ruling');
    assert.deepEqual([question, you.rank], [1, 1]);
  },

  async 'a new session replaces the old one with 4003, gets elapsed_us and inherits a pass'(host) {
    const { game, client, other, prompt } = await startQuestion(host);
    await sleep(1000);
    const reloaded = await game.joinPlayer('a', 2, 'second-session');
    assert.equal(await client.waitForClose(), 4003);
    const { elapsed_us } = await reloaded.readFrame('prompt');
    assert.ok(elapsed_us >= 1_000_000, `elapsed_us is ${elapsed_us} after 1 s`);
    other.sendFrame({ type: 'pass', question: 1 });
    await sleep(1000);
    await waitUntil(async () => (await game.readOutcome('b')).evidence.passed, 'the commit of the pass', 15_000);
    assert.equal(
      await (await game.joinPlayer('b', 0, 'second-session')).requestReply(createAnswer(prompt, 5)),
      'already_passed',
    );
    assert.equal(await reloaded.requestReply(createAnswer(prompt, elapsed_us + 1_000_000)), 'receipt');
  },

  async 'a session keeps 12 connections, and another ends the oldest with 4002'(host) {
    const game = await Game.create(host);
    /** @type {import('./game.js').ManualClient[]} */
    const clients = [];
    while (clients.length < 12) clients.push(await game.joinPlayer('a', clients.length));
    await game.openQuestion();
    await Promise.all(clients.map((client) => client.readFrame('prompt')));
    clients.push(await game.joinPlayer('a'));
    await waitUntil(() => clients.some(({ closeCode }) => closeCode), 'the end of one connection', 10_000);
    assert.deepEqual(
      clients.map(({ closeCode }) => closeCode),
      [4002, ...Array(12).fill(0)],
    );
  },

  async "a closed page's delayed join gets 4002, on any node, and leaves the newer session its seat"(host) {
    const game = await Game.create(host);
    const staleJoin = await game.createJoin('a');
    const staleClients = [await game.connectClient(0), await game.connectClient(1)];
    await sleep(2000);
    const current = await game.joinPlayer('a', 0, 'second-session');
    for (const client of staleClients) {
      client.sendFrame(staleJoin);
      assert.equal(await client.waitForClose(), 4002);
    }
    await game.openQuestion();
    assert.equal(await current.requestReply(createAnswer(await current.readFrame('prompt'), 5)), 'receipt');
  },

  async 'only close code 1000 on the last connection gives up the seat'(host) {
    const game = await Game.create(host);
    const [leaving, hedged, remaining, dropped] = await game.joinPlayers('a', 'b', 'b', 'c');
    await Promise.all([hedged.closeSocket(1000), dropped.closeSocket(1001)]);
    await sleep(300);
    await leaving.closeSocket(1000);
    await game.waitForPlayerCount(2);
    await game.openQuestion();
    const answer = createAnswer(await remaining.readFrame('prompt'), 5);
    const clients = [...(await game.joinPlayers('a', 'c')), remaining];
    for (const [index, expected] of ['not_eligible', 'receipt', 'receipt'].entries()) {
      assert.equal(await clients[index].requestReply(answer), expected);
    }
  },

  async 'an answer may directly follow a join on another node, or directly precede a close'(host) {
    const { game, client, other, prompt } = await startQuestion(host);
    const join = await game.createJoin('a');
    client.socket.terminate();
    await sleep(600);
    const second = await game.connectClient(2);
    second.sendFrame(join);
    assert.equal(await second.requestReply(createAnswer(prompt, 500_000)), 'receipt');
    other.sendFrame(createAnswer(await other.readFrame('prompt'), 400_000));
    await other.closeSocket(1000);
    assert.equal((await game.readRuling()).winner, 'b');
  },

  async 'a reconnect, a reload or a new seat does not reset the lower bound'(host) {
    const game = await Game.create(host, SHORT_ALLOWANCE);
    const [leaving, silent] = await game.joinPlayers('leaving', 'silent', 'a', 'b');
    const prompt = await openContestedQuestion(game);
    await game.waitForServiceTime(prompt, 4000);
    await leaving.closeSocket(1000);
    await game.waitForPlayerCount(3);
    const clients = {
      a: await game.joinPlayer('a', 2),
      b: await game.joinPlayer('b', 0, 'second-session'),
      leaving: await game.joinPlayer('leaving', 1),
    };
    await expectRefusalOrFlag(game, clients, silent, 4000);
  },

  async 'a win by understating 200 ms is flagged on the first answer, and after each leave and rejoin'(host) {
    const game = await Game.create(host, {});
    while (game.question < 4) {
      const client = await game.joinPlayer('a', game.question, `session-${game.question}`);
      const prompt = await openContestedQuestion(game);
      await client.readFrame('prompt');
      await sleep(200);
      assert.equal(await client.requestReply(createAnswer(prompt, 5)), 'receipt');
      const { winner, winner_verified, ranking } = await game.readRuling();
      const { evidence } = await game.readOutcome('a');
      assert.deepEqual(
        [winner, winner_verified, ranking[0].flags],
        ['a', false, ['unexplained_delay']],
        JSON.stringify(evidence),
      );
      await client.closeSocket(1000);
      await game.waitForPlayerCount(0);
    }
  },

  async 'a player who answers no ping is not awaited in the next question, but stays eligible'(host) {
    const game = await Game.create(host, SHORT_ALLOWANCE);
    const [silent, other] = await game.joinPlayers('a', 'b');
    silent.answersPings = false;
    for (const windowMs of [5000, 120_000]) {
      await game.openQuestion({ answer_window_ms: windowMs });
      other.sendFrame({ type: 'pass', question: game.question });
      await game.readRuling();
      await silent.readFrame('prompt');
    }
    await game.openQuestion();
    assert.equal(await silent.requestReply(createAnswer(await silent.readFrame('prompt'), 5)), 'receipt');
  },
};
