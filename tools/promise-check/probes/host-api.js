import assert from 'node:assert/strict';
import { readClock } from '../time.js';
import { createAnswer, Game } from './game.js';

/** @import {Host} from '../host.js' */

/**
 * Asserts a problem document whose `detail` matches `detailPattern`.
 * @param {Promise<import('../history.js').HttpEvent>} pendingResponse @param {number} expectedStatus
 */
async function assertProblem(pendingResponse, expectedStatus, detailPattern = /./) {
  const { status, body, contentType, path, request } = await pendingResponse;
  const description = `${path} ${JSON.stringify(request)?.slice(0, 100)}: ${status} ${JSON.stringify(body)}`;
  assert.equal(status, expectedStatus, description);
  assert.ok(
    contentType?.startsWith('application/problem+json') && body.code && detailPattern.test(body.detail),
    description,
  );
}

/** @param {number} depth */
function createNestedArray(depth) {
  return JSON.parse('['.repeat(depth) + ']'.repeat(depth));
}

/** @type {import('./game.js').Probes} */
export const HOST_API_PROBES = {
  async 'room settings are validated, and a room names its primary among its replicas'(host) {
    const createRoom = (/** @type {unknown} */ body) => host.sendRequest('POST', '/v1/rooms', body);
    await assertProblem(createRoom({ max_link_delay_ms: 30_001 }), 400, /max_link_delay_ms.*30,?000/);
    await assertProblem(createRoom({ min_allowance_ms: 3001 }), 400, /min_allowance_ms/);
    for (const value of [-1, 1.5, '5', true])
      await assertProblem(createRoom({ min_allowance_ms: value }), 400, /min_allowance_ms/);
    for (const text of ['{', '[]', '{} {}', 'null']) await assertProblem(createRoom(text), 400);
    await assertProblem(createRoom({ misspelled: 1 }), 400, /misspelled/);
    const game = await Game.create(host, { min_allowance_ms: 30_000, max_link_delay_ms: 30_000 });
    const room = await host.pollResource(game.roomPath);
    assert.deepEqual([room.player_count, room.last_question, room.replicas.includes(room.primary)], [0, 0, true]);
  },

  async 'tokens take 1,000 player IDs of 1 to 64 bytes without control characters'(host) {
    const game = await Game.create(host);
    const createTokens = (/** @type {unknown} */ ids) =>
      host.sendRequest('POST', `${game.roomPath}/tokens`, { player_ids: ids });
    for (const id of ['', 'é'.repeat(32) + 'a', 'a\n', 'a\u007f', 'a\u0085', '\ud800', 7, null]) {
      await assertProblem(createTokens([id]), 400, /player_id/);
    }
    const playerIds = Array.from({ length: 1000 }, (_, index) => `${index}`.padStart(64, 'p'));
    await assertProblem(createTokens([...playerIds, 'extra']), 400, /player_ids.*1,?000/);
    const grants = await host.createTokens(game.roomId, playerIds);
    assert.deepEqual(
      grants.map((grant) => grant.player_id),
      playerIds,
    );
    assert.ok(grants.every(({ endpoints }) => new Set(endpoints).size >= 3));
  },

  async 'player IDs are compared exactly and survive a URL'(host) {
    const game = await Game.create(host);
    const playerIds = ['a', 'A', 'a ', '\u00e9', 'e\u0301', 'a/b?c#d', 'a+b', 'a%2Fb', '\\"', '🙂'.repeat(16)];
    const clients = await game.joinPlayers(...playerIds);
    await game.openQuestion();
    for (const [index, client] of clients.entries())
      client.sendFrame(createAnswer(await client.readFrame('prompt'), index));
    await game.readRuling();
    for (const [index, playerId] of playerIds.entries())
      assert.equal((await game.readOutcome(playerId)).rank, index + 1);
  },

  async 'question fields are refused past their limits and accepted at them'(host) {
    const game = await Game.create(host);
    const putQuestion = (/** @type {object} */ fields) =>
      host.sendRequest('PUT', game.getQuestionPath(1), { prompt: 1, ...fields });
    await assertProblem(putQuestion({ prompt: undefined }), 400, /prompt/);
    await assertProblem(putQuestion({ prompt: 'x'.repeat(16_383) }), 413, /prompt.*16/);
    await assertProblem(putQuestion({ unknown: 'x'.repeat(1 << 20) }), 413);
    for (const depth of [33, 2000]) await assertProblem(putQuestion({ prompt: createNestedArray(depth) }), 400, /32/);
    for (const windowMs of [99, 120_001])
      await assertProblem(putQuestion({ answer_window_ms: windowMs }), 400, /answer_window_ms.*120,?000/);
    const invalidFields = [
      { min_reaction_ms: -1 },
      { correct_choices: 'a' },
      { correct_choices: [1] },
      { correct_choices: ['x'.repeat(129)] },
      { close_after: { answer_count: 0, trailing_ms: 0 } },
      { close_after: { answer_count: 1, trailing_ms: -1 } },
      { excluded_players: [''] },
    ];
    for (const fields of invalidFields)
      await assertProblem(putQuestion(fields), 400, new RegExp(Object.keys(fields)[0]));
    for (const fields of [
      { prompt: 'x'.repeat(16_382) },
      { prompt: createNestedArray(32) },
      { answer_window_ms: 100 },
    ]) {
      await game.openQuestion(fields);
      const { winner, ranking } = await game.readRuling();
      assert.deepEqual([winner, ranking], [null, []]);
    }
  },

  async 'any JSON value reaches the player untouched'(host) {
    const game = await Game.create(host);
    const client = await game.joinPlayer('a');
    for (const text of [
      'null',
      'false',
      '""',
      '12345678901234567890.10',
      '1e400',
      '{"b":"\\u0000<🙂","a":[]}',
      '"\\ud800"',
    ]) {
      await host.sendRequest('PUT', game.getQuestionPath(++game.question), `{"prompt":${text}}`);
      const prompt = await client.readFrame('prompt');
      assert.ok(prompt.text.includes(`"prompt":${text}`) && prompt.answer_window_ms === 10_000, prompt.text);
      client.sendFrame({ type: 'pass', question: game.question });
      await game.readRuling();
    }
  },

  async 'a PUT is a retry if its body is equal as JSON, also after later questions'(host) {
    const game = await Game.create(host);
    const putQuestion = (/** @type {number} */ question, /** @type {string} */ text) =>
      host.sendRequest('PUT', game.getQuestionPath(question), text);
    await putQuestion(++game.question, '{"prompt":{"a":1,"b":"x"},"answer_window_ms":500}');
    await game.readRuling();
    await game.openQuestion();
    assert.equal((await putQuestion(1, '{ "answer_window_ms": 500, "prompt": {"b": "\\u0078", "a": 1} }')).status, 200);
    await assertProblem(putQuestion(1, '{"prompt":{"a":2,"b":"x"},"answer_window_ms":500}'), 409);
    for (const question of [0, -1, 4, 2 ** 32 + 3]) await assertProblem(putQuestion(question, '{"prompt":1}'), 409);
  },

  async 'unknown resources give 404, and invalid parameters 400'(host) {
    const game = await Game.create(host);
    const path = game.getQuestionPath(1);
    const otherRoomPath = game.roomPath.replace(/.$/, (last) => (last === '0' ? '1' : '0'));
    for (const unknown of [
      `${path}/ruling`,
      `${path}/answers/a`,
      otherRoomPath,
      '/v1/rooms/x',
      '/v1/feeds/x',
      '/v1/x',
    ]) {
      await assertProblem(host.sendRequest('GET', unknown), 404);
    }
    await assertProblem(host.sendRequest('POST', `${otherRoomPath}/tokens`, { player_ids: ['a'] }), 404);
    await assertProblem(host.sendRequest('PUT', `${otherRoomPath}/questions/1`, { prompt: 1 }), 404);
    await assertProblem(host.sendOnce('GET', `${path}/ruling?replica=local`), 503);
    for (const query of ['wait_ms=30001', 'wait_ms=-1', 'wait_ms=x', 'limit=10001', 'offset=-1']) {
      await assertProblem(host.sendRequest('GET', `${path}/ruling?${query}`), 400, new RegExp(query.split('=')[0]));
    }
    const [partition] = (await host.pollResource('/v1/feeds')).partitions;
    await assertProblem(host.sendRequest('GET', `/v1/feeds/${partition}?after=%3F`), 400, /after/);
  },

  async 'a long poll lasts wait_ms or ends with the ruling, whose pages share one digest'(host) {
    const game = await Game.create(host);
    const clients = await game.joinPlayers('a', 'b', 'c');
    await game.openQuestion();
    const path = `${game.getQuestionPath()}/ruling`;
    const startAt = readClock();
    const longPoll = host.sendRequest('GET', `${path}?wait_ms=30000`);
    assert.equal((await host.sendRequest('GET', `${path}?wait_ms=700`)).status, 202);
    assert.ok(readClock() - startAt >= 700, 'status 202 came before wait_ms');
    assert.equal((await game.readOutcome('a')).status, 'pending');
    for (const client of clients) client.sendFrame(createAnswer(await client.readFrame('prompt'), 5));
    const { body: ruling, at } = await longPoll;
    assert.ok(at - startAt < 25_000, 'the long poll outlasted the ruling');
    assert.deepEqual([ruling.ranking[0].choice, ruling.ranking[0].correct], [null, null]);
    for (const [offset, limit] of [
      [0, 10_000],
      [1, 1],
      [2, 5],
      [3, 1],
      [1e9, 10_000],
    ]) {
      const page = await host.sendRequest('GET', `${path}?offset=${offset}&limit=${limit}`);
      assert.deepEqual(page.body, { ...ruling, ranking: ruling.ranking.slice(offset, offset + limit) });
    }
  },
};
