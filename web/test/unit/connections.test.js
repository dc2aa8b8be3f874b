import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as flushMicrotasks } from 'node:timers/promises';
import { joinRoom } from '../../sdk/index.js';
import { ENDPOINTS, FakeBrowser } from './fake-browser.js';

test('rejects an empty token and endpoints that are not WebSocket URLs', () => {
  assert.throws(() => joinRoom({ token: '', endpoints: ENDPOINTS }), /token/);
  assert.throws(() => joinRoom({ token: 'token', endpoints: [] }), /endpoints/);
  assert.throws(() => joinRoom({ token: 'token', endpoints: ['n1.test:7400'] }), /n1.test:7400/);
});

test('answers pings at once and ignores unknown message types and binary frames', (context) => {
  const { player, socket } = new FakeBrowser(context).joinPlayer();
  socket.deliver({ type: 'future' });
  socket.dispatchEvent(new MessageEvent('message', { data: new Blob(['{}']) }));
  socket.deliver({ type: 'ping', id: 7, next_ms: 1000 });
  assert.deepEqual(socket.sentMessages.at(-1), { type: 'pong', id: 7 });
  assert.equal(player.state, 'connected');
});

for (const code of [1001, 1006, 4002, 4004]) {
  test(`joins again at once in the same session after close code ${code}`, (context) => {
    const browser = new FakeBrowser(context);
    const { player, socket, events } = browser.joinPlayer();
    player.setToken('renewed');
    browser.advanceTime(300);
    socket.closeFromServer(code);
    const nextSocket = browser.getLastSocket().acceptJoin();
    assert.equal(nextSocket.url, ENDPOINTS[code === 4002 ? 1 : 0]);
    assert.deepEqual(nextSocket.getSent('join'), [{ ...socket.getSent('join')[0], token: 'renewed' }]);
    assert.deepEqual(events.state, ['connected', 'reconnecting', 'connected']);
    assert.equal(events.welcome.length, 1);
  });
}

for (const { code, expectedState } of [
  { code: 4001, expectedState: 'unauthorized' },
  { code: 4003, expectedState: 'replaced' },
]) {
  test(`stops in state ${expectedState} after close code ${code}`, (context) => {
    const browser = new FakeBrowser(context);
    const { player, socket } = browser.startRound();
    socket.closeFromServer(code);
    browser.advanceTime(3000);
    assert.equal(player.state, expectedState);
    assert.equal(player.answer(browser.createInputEvent()), false);
    assert.equal(browser.sockets.length, 1);
  });
}

test('jitter shortens the backoff to half at most', (context) => {
  const browser = new FakeBrowser(context);
  context.mock.method(Math, 'random', () => 0);
  browser.joinPlayer({ endpoints: [ENDPOINTS[0]], discoverEndpoints: false });
  const expectedDelaysMs = [50, 100, 200, 400, 800, 1000, 1000];
  const delaysMs = expectedDelaysMs.map(() => {
    const socket = browser.getLastSocket().acceptJoin();
    const closedAtMs = browser.monotonicMs;
    socket.closeFromServer();
    while (browser.getLastSocket() === socket && browser.monotonicMs < closedAtMs + 2000) browser.advanceTime(1);
    return browser.monotonicMs - closedAtMs;
  });
  assert.deepEqual(delaysMs, expectedDelaysMs);
});

test('hedges when a promised frame is 1 s overdue, and keeps the first connection', (context) => {
  const browser = new FakeBrowser(context);
  const { socket } = browser.joinPlayer({ nextMs: 2000 });
  browser.advanceTime(500);
  socket.deliverRuling();
  browser.advanceTime(2999);
  assert.equal(browser.sockets.length, 1);
  browser.advanceTime(1);
  assert.equal(browser.getLastSocket().url, ENDPOINTS[1]);
  assert.equal(socket.clientCloseCode, undefined);
});

test('hedges 1.5 s after an answer without a reply, and resends the same answer until the receipt', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket } = browser.startRound();
  browser.advanceTime(200);
  player.answer(browser.createInputEvent());
  browser.advanceTime(1500);
  assert.equal(browser.sockets.length, 2);
  const hedgeSocket = browser.getLastSocket().acceptJoin();
  browser.advanceTime(1500);
  hedgeSocket.deliver({ type: 'receipt', question: 1, reaction_us: 200_000 });
  browser.advanceTime(3000);
  const [answer] = socket.getSent('answer');
  assert.deepEqual(hedgeSocket.getSent('answer'), [answer, answer]);
});

test('holds at most 12 connections and replaces silent ones without giving up the seat', (context) => {
  const browser = new FakeBrowser(context);
  browser.joinPlayer({ nextMs: 2000 });
  for (let step = 0; step < 30; step++) {
    browser.advanceTime(3000);
    browser.getLastSocket().acceptJoin({ nextMs: 2000 });
    assert.ok(browser.sockets.filter((socket) => socket.clientCloseCode === undefined).length <= 12);
  }
  assert.equal(browser.sockets.length, 31);
  assert.ok(browser.sockets.every((socket) => socket.clientCloseCode !== 1000));
});

test('closes a hedged connection after two pings between questions, and not during a question', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket } = browser.startRound();
  player.answer(browser.createInputEvent());
  browser.advanceTime(1600);
  const hedgeSocket = browser.getLastSocket().acceptJoin();
  const deliverPings = () => {
    browser.advanceTime(1000);
    socket.deliver({ type: 'ping', id: 2, next_ms: 2500 });
    hedgeSocket.deliver({ type: 'ping', id: 2, next_ms: 2500 });
  };
  socket.deliver({ type: 'receipt', question: 1, reaction_us: 200_000 });
  deliverPings();
  deliverPings();
  socket.deliverRuling();
  deliverPings();
  assert.equal(hedgeSocket.clientCloseCode, undefined);
  deliverPings();
  assert.deepEqual([socket.clientCloseCode, hedgeSocket.clientCloseCode], [undefined, 4000]);
});

test('reads queued frames before it times out a connection after the page was frozen', (context) => {
  // The first dial's backoff then expires directly after the periodic check.
  const browser = new FakeBrowser(context);
  const { socket, events } = browser.joinPlayer({ nextMs: 2000 });
  browser.monotonicMs += 20_000;
  browser.advanceTime(100);
  socket.deliver({ type: 'ping', id: 2, next_ms: 2000 });
  browser.advanceTime(1000);
  assert.equal(browser.sockets.length, 1);
  assert.deepEqual(events.state, ['connected']);
});

test('uses announced endpoints unless discoverEndpoints is false', (context) => {
  const browser = new FakeBrowser(context);
  const endpoints = ['wss://proxy.test/v1/play'];
  browser.joinPlayer({ endpoints }).socket.closeFromServer();
  browser.advanceTime(100);
  const listRedialedUrls = () =>
    browser.sockets
      .splice(0)
      .slice(1)
      .map(({ url }) => url);
  assert.deepEqual(listRedialedUrls(), [ENDPOINTS[0], ...endpoints]);
  browser.joinPlayer({ endpoints, discoverEndpoints: false }).socket.closeFromServer();
  browser.advanceTime(100);
  assert.deepEqual(listRedialedUrls(), endpoints);
});

test('delivers an answer given while disconnected, also if the question has closed', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket, events } = browser.startRound();
  socket.closeFromServer();
  browser.advanceTime(300);
  player.answer(browser.createInputEvent());
  const nextSocket = browser.getLastSocket().acceptJoin();
  nextSocket.deliverRuling();
  nextSocket.deliver({ type: 'refusal', question: 1, reason: 'late', detail: '' });
  browser.advanceTime(3000);
  assert.deepEqual(
    nextSocket.getSent('answer').map((answer) => answer.reaction_us),
    [300_000],
  );
  assert.equal(events.refusal[0].reason, 'late');
});

test('resends a pass when the prompt is repeated', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket } = browser.startRound();
  player.pass();
  browser.advanceTime(100);
  socket.closeFromServer();
  const nextSocket = browser.getLastSocket().acceptJoin();
  nextSocket.deliverPrompt();
  assert.deepEqual(nextSocket.getSent('pass'), [{ type: 'pass', question: 1 }]);
});

test('stops resending after an error', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket, events } = browser.startRound();
  player.answer(browser.createInputEvent());
  socket.deliver({ type: 'error', code: 'malformed', detail: '' });
  browser.advanceTime(3000);
  assert.equal(socket.getSent('answer').length, 1);
  assert.equal(events.error.length, 1);
});

test('emits one receipt and one ruling for 100 copies, and ignores a prompt after its ruling', (context) => {
  const { socket, events } = new FakeBrowser(context).joinPlayer();
  for (let copyIndex = 0; copyIndex < 100; copyIndex++) {
    socket.deliver({ type: 'receipt', question: 1, reaction_us: 200_000 });
    socket.deliverRuling();
    socket.deliverPrompt();
  }
  assert.deepEqual([events.receipt.length, events.ruling.length, events.prompt.length], [1, 1, 0]);
});

test('leave closes with code 1000 and does not reconnect', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket } = browser.joinPlayer({ nextMs: 500 });
  player.leave();
  browser.advanceTime(3000);
  assert.deepEqual([socket.clientCloseCode, player.state, browser.sockets.length], [1000, 'left', 1]);
});

test('a leave without a connection reaches a node', { todo: 'the protocol has no leave without a join' }, (context) => {
  const browser = new FakeBrowser(context);
  const player = joinRoom({ token: 'token', endpoints: ['ws://a.test/v1/play', 'ws://b.test/v1/play'] });
  browser.getLastSocket().acceptJoin();
  browser.advanceTime(500);
  browser.getLastSocket().closeFromServer(1006);
  player.leave();

  const socket = browser.getLastSocket();
  assert.ok(!socket.clientCloseCode, 'the last socket closed before its handshake');
  socket.acceptJoin();
  assert.equal(socket.clientCloseCode, 1000);
});

test('reports an exception from the WebSocket constructor and joins the next endpoint', async (context) => {
  const browser = new FakeBrowser(context);
  const reportError = context.mock.fn();
  const RestrictedWebSocket = class extends WebSocket {
    /** @param {string} url */
    constructor(url) {
      if (url === ENDPOINTS[0]) throw new DOMException('insecure endpoint', 'SecurityError');
      super(url);
    }
  };
  Object.assign(globalThis, { reportError, WebSocket: RestrictedWebSocket });
  joinRoom({ token: 'token', endpoints: ENDPOINTS });
  await Promise.resolve();
  browser.advanceTime(100);
  assert.equal(browser.getLastSocket().url, ENDPOINTS[1]);
  assert.equal(reportError.mock.callCount(), 1);
});

test('an outage causes few handshakes, and a successful probe is followed by one at once', async (context) => {
  const browser = new FakeBrowser(context);
  const { player } = browser.joinPlayer({ endpoints: [ENDPOINTS[0]], discoverEndpoints: false });
  const runOutage = async (/** @type {number} */ durationMs, /** @type {number} */ probeStatus) => {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      if (probeStatus === 502) browser.getLastSocket().closeFromServer();
      browser.advanceTime(100);
      browser.probes.pop()?.respond(probeStatus);
      await flushMicrotasks();
    }
  };
  await runOutage(40_000, 502);
  // The first join, the first reconnect, and retries 1, 2, 4, 8 and 16, which suffice if probes are blocked.
  assert.equal(browser.sockets.length, 7);
  await runOutage(2000, 204);
  assert.equal(browser.sockets.length, 8);
  browser.getLastSocket().acceptJoin();
  assert.equal(player.state, 'connected');
});

test('redials when the network type changes, but not for a new bandwidth estimate', (context) => {
  const browser = new FakeBrowser(context);
  browser.joinPlayer();
  browser.network.dispatchEvent(new Event('change'));
  assert.equal(browser.sockets.length, 1);
  browser.network.type = 'cellular';
  browser.network.dispatchEvent(new Event('change'));
  assert.deepEqual(
    browser.sockets.map(({ url }) => url),
    [ENDPOINTS[0], ENDPOINTS[0]],
  );
});

test('an attempt that the browser queued behind a failed one gets a whole timeout', (context) => {
  const browser = new FakeBrowser(context);
  joinRoom({ token: 'token', endpoints: [ENDPOINTS[0]] });
  browser.advanceTime(3600);
  browser
    .getLastSocket()
    .acceptJoin({ endpoints: [ENDPOINTS[0]] })
    .closeFromServer();
  const failingSocket = browser.getLastSocket();
  browser.advanceTime(300);
  const queuedSocket = browser.getLastSocket();
  assert.notEqual(queuedSocket, failingSocket);
  browser.advanceTime(2400);
  failingSocket.closeFromServer();
  browser.advanceTime(3600);
  assert.equal(queuedSocket.clientCloseCode, undefined);
});
