import assert from 'node:assert/strict';
import { getEventListeners } from 'node:events';
import { test } from 'node:test';
import { HostClient } from '../../host-client/index.js';
import { createProblem, startFakeNode } from './fake-node.js';

/** @param {{url: string}[]} nodes */
function createHost(nodes, options = {}) {
  const urls = nodes.map((node) => node.url);
  return new HostClient({ urls, apiKey: 'key\r\n', attemptTimeoutMs: 30_000, ...options });
}

test('fails over after a reset, a timeout, 502 and 503, with one idempotency key, and stays there', async (context) => {
  const nodes = await Promise.all([
    startFakeNode(context, () => 'reset'),
    startFakeNode(context, () => 'hang'),
    startFakeNode(context, () => ({ status: 502, body: '<html>' })),
    startFakeNode(context, () => createProblem(503, 'unavailable')),
    startFakeNode(context, () => ({ status: 201, body: { room_id: 'r1' } })),
  ]);
  /** @type {typeof fetch} Only the request that hangs can time out, however slow the others are. */
  const sendRequest = (url, init) =>
    fetch(url, `${url}`.startsWith(`${nodes[1].url}/`) ? init : { ...init, signal: null });
  const host = createHost(nodes, { attemptTimeoutMs: 4000, fetch: sendRequest });

  assert.deepEqual(await host.createRoom(), { room_id: 'r1' });
  await host.createRoom();

  const keys = nodes.flatMap((node) => node.requests.map((request) => request.body.idempotency_key));
  assert.deepEqual(keys.slice(0, 5), Array(5).fill(keys[0]));
  assert.deepEqual([keys.length, new Set(keys).size, host.url], [6, 2, nodes[4].url]);
});

test('waits for Retry-After before it returns to a node', async (context) => {
  const overloaded = { ...createProblem(429, 'overloaded'), headers: { 'retry-after': '1' } };
  const node = await startFakeNode(context, (_, index) => (index === 0 ? overloaded : { status: 204 }));
  const startMs = performance.now();
  await createHost([node]).createRoom();
  assert.ok(performance.now() - startMs >= 990);
  assert.equal(node.requests.length, 2);
});

test('waits for Retry-After of one node while the next is down', async (context) => {
  const overloaded = { ...createProblem(503, 'unavailable'), headers: { 'retry-after': '1' } };
  const node = await startFakeNode(context, (_, index) => (index === 0 ? overloaded : { status: 204 }));
  const downNode = await startFakeNode(context, () => 'reset');
  const startMs = performance.now();
  await createHost([node, downNode]).createRoom();
  assert.ok(performance.now() - startMs >= 990);
});

test('retries at other nodes while the Retry-After of the last node runs', async (context) => {
  const node = await startFakeNode(context, (_, index) => (index < 2 ? 'reset' : { status: 204 }));
  const overloadedNode = await startFakeNode(context, () => ({ status: 503, headers: { 'retry-after': '3600' } }));
  await createHost([node, overloadedNode]).createRoom();
  assert.equal(overloadedNode.requests.length, 1);
});

for (const date of ['Fri, 31 Dec 2100 23:59:59 GMT', 'Fri Dec 31 23:59:59 2100']) {
  test(`sends no retry if Retry-After is ${date}`, async (context) => {
    const node = await startFakeNode(context, () => ({ status: 503, headers: { 'retry-after': date } }));
    await assert.rejects(createHost([node]).createRoom(), { status: 503 });
    assert.equal(node.requests.length, 1);
  });
}

test('retries status 408, and ignores an invalid or past Retry-After', async (context) => {
  const values = ['invalid', 'Sun, 06 Nov 1994 08:49:37 GMT'];
  const node = await startFakeNode(context, (_, index) =>
    index < values.length ? { status: 408, headers: { 'retry-after': values[index] } } : { body: { room_id: 'r1' } },
  );
  assert.deepEqual(await createHost([node]).createRoom(), { room_id: 'r1' });
});

test('concurrent calls share one listener on their signal, and all abort', async (context) => {
  const node = await startFakeNode(context, ({ path }) => (path.endsWith('/fast') ? { body: {} } : 'hang'));
  const host = createHost([node]);
  const controller = new AbortController();
  const { signal } = controller;
  const calls = Promise.allSettled(Array.from({ length: 30 }, () => host.getRoom('slow', { signal })));
  await host.getRoom('fast', { signal });
  assert.equal(getEventListeners(signal, 'abort').length, 1);
  controller.abort('shutdown');
  assert.deepEqual(await calls, Array(30).fill({ status: 'rejected', reason: 'shutdown' }));
  assert.equal(getEventListeners(signal, 'abort').length, 0);
});

for (const { reply, expectedCode } of [
  { reply: createProblem(409, 'body_differs'), expectedCode: 'body_differs' },
  { reply: { status: 200, body: '<html>' }, expectedCode: 'invalid_response' },
  { reply: { status: 301, headers: { location: '/other' } }, expectedCode: 'invalid_response' },
]) {
  test(`reports status ${reply.status} as ${expectedCode} without a retry`, async (context) => {
    const node = await startFakeNode(context, () => reply);
    await assert.rejects(createHost([node]).createRoom(), { status: reply.status, code: expectedCode });
    assert.equal(node.requests.length, 1);
  });
}

test('stops at the timeout, or when the signal aborts', async (context) => {
  const host = createHost([await startFakeNode(context, () => 'hang')]);
  await assert.rejects(host.getRoom('r1', { timeoutMs: 100 }), { status: 0, code: 'unreachable', detail: /timeout/ });
  await assert.rejects(host.getRoom('r1', { signal: AbortSignal.timeout(50) }), { name: 'TimeoutError' });
});

test('encodes IDs, and refuses those that would address another resource', async (context) => {
  const node = await startFakeNode(context, () => ({ status: 204 }));
  const host = createHost([{ url: `${node.url}/n1/` }]);
  for (const playerId of /** @type {any[]} */ (['..', '.', '', undefined, '\ud800'])) {
    await assert.rejects(host.removePlayer('r1', playerId), /after "\/players\/" is not a valid path segment/);
  }
  await host.removePlayer('r1', 'a/b?é');
  const query = { idempotency_key: node.requests[1].query.idempotency_key };
  assert.deepEqual(node.requests, [
    { method: 'GET', path: '/n1/v1/rooms/r1/fencing-token', query: {}, body: null },
    { method: 'DELETE', path: '/n1/v1/rooms/r1/players/a%2Fb%3F%C3%A9', query, body: null },
  ]);
});

test('all attempts of a write share one fencing token, until it is stale', async (context) => {
  const node = await startFakeNode(context, ({ method }, index) => {
    if (method === 'GET') return { body: { fencing_token: `1-${index}` } };
    if (index === 1) return 'reset';
    return index === 2 ? createProblem(409, 'stale_fencing_token') : { status: 204 };
  });
  await createHost([node]).banPlayer('r1', 'ana', 'review');
  const writes = node.requests.filter(({ method }) => method === 'PUT');
  assert.deepEqual(
    writes.map(({ query }) => query.fencing_token),
    ['1-0', '1-0', '1-3'],
  );
});

for (const [name, sendWrite, isFenced] of /** @type {[string, (host: HostClient) => Promise<unknown>, boolean][]} */ ([
  ['unbanPlayer', (host) => host.unbanPlayer('r1', 'ana'), true],
  ['createTokens', (host) => host.createTokens('r1', ['ana']), true],
  ['announceMediaToRooms', (host) => host.announceMediaToRooms(['r1'], []), true],
  ['openQuestion', (host) => host.openQuestion('r1', 1, { prompt: 1 }), false],
  ['openQuestions', (host) => host.openQuestions([{ room_id: 'r1', question: 1 }], { prompt: 1 }), false],
  ['voidQuestion', (host) => host.voidQuestion('r1', 1, 'reason'), false],
  ['disqualifyPlayer', (host) => host.disqualifyPlayer('r1', 1, 'ana', 'reason'), false],
])) {
  test(`all attempts of ${name} share one idempotency key, and the next call has another`, async (context) => {
    /** @type {any[]} */
    const failures = isFenced ? ['reset', createProblem(409, 'stale_fencing_token')] : ['reset', 'reset'];
    const node = await startFakeNode(context, ({ path }) => {
      const group = { room_ids: ['r1'], fencing_token: '1-0' };
      if (path.includes('fencing-token')) return { body: { ...group, groups: [group] } };
      return failures.shift() ?? { body: { tokens: [], failures: [], results: [{ status: 201 }] } };
    });
    const host = createHost([node]);
    await sendWrite(host);
    await sendWrite(host);

    const queries = node.requests.filter(({ path }) => !path.includes('fencing-token')).map(({ query }) => query);
    const keys = queries.map((query) => query.idempotency_key);
    assert.deepEqual(
      keys.map((key) => keys.indexOf(key)),
      [0, 0, 0, 3],
    );
    assert.ok(queries.every((query) => query.fencing_token === (isFenced ? '1-0' : undefined)));
  });
}

test('announceMediaToRooms requests the token of an unavailable group again', async (context) => {
  const node = await startFakeNode(context, ({ path, body }) => {
    if (path === '/v1/media') return { body: { failures: [] } };
    if (body.room_ids.length === 1) return { body: { groups: [{ ...body, fencing_token: '2-0' }] } };
    const availableGroup = { room_ids: ['r1'], fencing_token: '1-0' };
    return { body: { groups: [availableGroup, { room_ids: ['r2'], unavailable: true }] } };
  });
  await createHost([node]).announceMediaToRooms(['r1', 'r2'], []);

  const writes = node.requests.filter(({ path }) => path === '/v1/media');
  assert.deepEqual(writes.map(({ body, query }) => `${body.room_ids} ${query.fencing_token}`).sort(), [
    'r1 1-0',
    'r2 2-0',
  ]);
});

test('a repeated deleteRoom succeeds without a token', async (context) => {
  const node = await startFakeNode(context, ({ method }) =>
    method === 'GET' ? createProblem(410, 'room_deleted') : { status: 204 },
  );
  await createHost([node]).deleteRoom('r1');
  assert.equal(node.requests[1].method, 'DELETE');
});

test('rejects invalid options', () => {
  assert.throws(() => createHost([]), /urls must be/);
  assert.throws(() => createHost([{ url: 'node.test:7400' }]), /urls\[0\] must be an http/);
  assert.throws(() => createHost([{ url: 'http://node.test' }], { apiKey: undefined }), /apiKey/);
  assert.throws(() => createHost([{ url: 'http://node.test' }], { timeoutMs: NaN }), /timeoutMs .* NaN/);
});

test('reads a list through an empty page', async (context) => {
  const pages = [
    { players: ['a'], next: 'x y+' },
    { players: [], next: '' },
    { players: ['b'], next: null },
  ];
  const node = await startFakeNode(context, (_, index) => ({ body: pages[index] }));
  const players = [];
  for await (const player of createHost([node]).listPlayers('r1')) players.push(player);
  assert.deepEqual(players, ['a', 'b']);
  assert.equal(node.requests[1].query.after, 'x y+');
});

test('waits for a ruling and joins its pages', async (context) => {
  const node = await startFakeNode(context, ({ query }, index) =>
    index < 2
      ? { status: 202, body: { status: 'collecting' } }
      : { body: { ranked_count: 3, ranking: ['a', 'b', 'c'].splice(Number(query.offset ?? 0), 2) } },
  );
  const host = createHost([node]);
  assert.equal(await host.getRuling('r1', 1), undefined);
  assert.deepEqual((await host.waitForRuling('r1', 1)).ranking, ['a', 'b', 'c']);
});

test('a bulk opening ends at its timeout with the results so far', { timeout: 60_000 }, async (context) => {
  const rooms = ['r0', 'r1'].map((room_id) => ({ room_id, question: 1 }));
  const results = rooms.map((room, index) => ({ ...room, status: [201, 503][index] }));
  const timeoutMs = 3_600_000;
  const getRealTimeMs = performance.now.bind(performance);
  const node = await startFakeNode(context, (_, index) => {
    if (index > 1) return 'hang';
    // The first retry takes all but 2 s of timeoutMs. A next one with a timeout of its own would hang for an hour.
    if (index === 1) context.mock.method(performance, 'now', () => getRealTimeMs() + timeoutMs - 2000);
    return { body: { results: index === 0 ? results : results.slice(1) } };
  });
  const host = createHost([node], { timeoutMs, attemptTimeoutMs: timeoutMs });

  assert.deepEqual(await host.openQuestions(rooms, { prompt: 'Go' }), results);
});

test('a bulk opening does not retry a lost room', async (context) => {
  const rooms = ['r0', 'r1'].map((room_id) => ({ room_id, question: 1 }));
  const lost = { ...rooms[0], status: 503, code: 'data_may_be_lost' };
  const opened = { ...rooms[1], status: 201 };
  const node = await startFakeNode(context, ({ body }, index) => {
    const other = index === 0 ? { ...rooms[1], status: 503, code: 'unavailable' } : opened;
    return { body: { results: body.rooms.length === 2 ? [lost, other] : [other] } };
  });

  assert.deepEqual(await createHost([node]).openQuestions(rooms, { prompt: 'Go' }), [lost, opened]);
  assert.deepEqual(
    node.requests.map(({ body }) => body.rooms.length),
    [2, 1],
  );
});

test('splits a bulk opening, and retries only the rooms that were unavailable', async (context) => {
  /** @type {Record<string, number[]>} */
  const failures = { r1: [503], r2: [409] };
  const node = await startFakeNode(context, ({ body }) => ({
    body: {
      results: body.rooms.map((/** @type {any} */ room) => ({ ...room, status: failures[room.room_id]?.pop() ?? 201 })),
    },
  }));
  const rooms = Array.from({ length: 1500 }, (_, index) => ({ room_id: `r${index}`, question: 1 }));

  const results = await createHost([node]).openQuestions(rooms, { prompt: 'Go' });

  const expectedResults = rooms.map((room) => ({ ...room, status: room.room_id === 'r2' ? 409 : 201 }));
  assert.deepEqual(results, expectedResults);
  assert.deepEqual(node.requests.map((request) => request.body.rooms.length).sort(), [1, 1000, 500]);
  assert.equal(new Set(node.requests.map(({ query }) => query.idempotency_key)).size, 2, 'one key for each batch');
});

test("batches and retries of a withheld opening name each other's rooms", async (context) => {
  const node = await startFakeNode(context, ({ body }) => ({
    body: {
      results: body.rooms.map((/** @type {any} */ room) => ({
        ...room,
        status: body.rooms.length === 2 && room.room_id === 'r1001' ? 503 : 201,
      })),
    },
  }));
  const rooms = Array.from({ length: 1002 }, (_, index) => ({ room_id: `r${index}`, question: 1 }));
  const body = { prompt: 'Go', correct_choices: ['a'] };
  const host = createHost([node]);

  await host.openQuestions(rooms, body);
  const requests = node.requests.splice(0).map((request) => request.body);
  assert.deepEqual(
    requests.map(({ other_rooms }) => other_rooms[0]),
    Array(3).fill(rooms[0]),
  );
  assert.deepEqual(requests.find((request) => request.rooms.length === 1).other_rooms.at(-1), rooms[1000]);

  await host.openQuestions(rooms, body, { publish: 'immediately' });
  assert.deepEqual(
    node.requests.map((request) => [request.body.publish, request.body.other_rooms[32]]),
    Array(3).fill(['immediately', rooms[1000]]),
  );
});

test('splits allowlists by request size, and keeps them in a retry', async (context) => {
  const failures = [503];
  const node = await startFakeNode(context, ({ body }) => ({
    body: { results: body.rooms.map((/** @type {any} */ room) => ({ ...room, status: failures.pop() ?? 201 })) },
  }));
  const rooms = [10_000, 10_000, 0].map((length, index) => ({
    room_id: `r${index}`,
    question: 1,
    allowed_players: Array(length).fill('x'.repeat(64)),
  }));

  const results = await createHost([node]).openQuestions(rooms, { prompt: 'Go' });

  const expectedResults = rooms.map((room) => ({ ...room, status: 201 }));
  assert.deepEqual(results, expectedResults);
  assert.deepEqual(node.requests.map((request) => request.body.rooms.length).sort(), [1, 1, 2]);
});

test('queues requests beyond 256, and sends the queued ones to the node that works', async (context) => {
  const nodes = await Promise.all([
    startFakeNode(context, () => 'reset'),
    startFakeNode(context, () => ({ status: 204 })),
  ]);
  const host = createHost(nodes);
  await Promise.all(Array.from({ length: 600 }, () => host.createRoom()));
  assert.deepEqual([nodes[0].requests.length, nodes[1].requests.length], [256, 600]);
});

test('closes that await a release block no call for another room', async () => {
  const controller = new AbortController();
  let closeCount = 0;
  /** @type {typeof fetch} */
  const sendRequest = async (url, { signal } = {}) => {
    if (!`${url}`.includes('/close')) return Response.json({ fencing_token: '1-0' });
    closeCount++;
    return new Promise((_, reject) => signal?.addEventListener('abort', () => reject(signal.reason)));
  };
  const timeouts = { attemptTimeoutMs: 60_000, timeoutMs: 60_000 };
  const host = createHost([{ url: 'http://node.test' }], { fetch: sendRequest, ...timeouts });
  let settledCount = 0;
  const closes = Array.from({ length: 600 }, (_, index) =>
    host.closeRoom(`r${index}`, { signal: controller.signal }).catch(() => settledCount++),
  );
  while (closeCount < 256) await new Promise((resolve) => setTimeout(resolve, 1));

  await Promise.all([host.getRoom('other'), host.openQuestion('other', 1, { prompt: 'Go' })]);

  assert.equal(settledCount, 0);
  controller.abort();
  await Promise.all(closes);
});

test('long polls that time out together are retried as reads, 256 at once', async () => {
  let [readCount, maxReadCount] = [0, 0];
  /** @type {typeof fetch} */
  const sendRequest = async (url, { signal } = {}) => {
    if (`${url}`.includes('wait_ms'))
      await new Promise((_, reject) => signal?.addEventListener('abort', () => reject(signal.reason)));
    maxReadCount = Math.max(maxReadCount, ++readCount);
    await new Promise((resolve) => setTimeout(resolve, 20));
    readCount--;
    return Response.json({ ranked_count: 0, ranking: [] });
  };
  const host = createHost([{ url: 'http://node.test' }], {
    fetch: sendRequest,
    attemptTimeoutMs: 50,
    timeoutMs: 60_000,
  });

  const rulings = await Promise.all(Array.from({ length: 600 }, () => host.getRuling('r1', 1, { wait_ms: 10 })));

  assert.ok(rulings.every((ruling) => ruling?.ranked_count === 0));
  assert.ok(maxReadCount <= 256, `maxReadCount=${maxReadCount}`);
});
