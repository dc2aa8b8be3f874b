import assert from 'node:assert/strict';
import { getEventListeners } from 'node:events';
import { test } from 'node:test';
import { joinRoom } from '../../sdk/index.js';
import { isSpectatorToken } from '../../sdk/seat-store.js';
import { ENDPOINTS, FakeBrowser } from './fake-browser.js';
/** @import { TestContext } from 'node:test' */

const BROWSER_GLOBALS = ['addEventListener', 'crypto', 'CustomEvent', 'document', 'EventTarget', 'localStorage'];

/**
 * Leaves the globals of React Native 0.76, whose WebSocket ignores a listener's options.
 * @param {TestContext} context
 */
function simulateReactNative(context) {
  const browser = new FakeBrowser(context);
  const { addEventListener } = EventTarget.prototype;
  /** @this {EventTarget} @param {string} type @param {EventListener} listener */
  function addListenerWithoutOptions(type, listener) {
    addEventListener.call(this, type, listener);
  }
  Object.assign(WebSocket.prototype, { addEventListener: addListenerWithoutOptions });
  Object.defineProperty(globalThis, 'navigator', { value: { product: 'ReactNative' } });
  context.mock.getter(performance, 'timeOrigin', () => undefined);
  for (const name of [...BROWSER_GLOBALS, 'reportError', 'structuredClone', 'TextDecoder']) {
    const descriptor = Object.getOwnPropertyDescriptor(globalThis, name);
    Reflect.deleteProperty(globalThis, name);
    if (descriptor) context.after(() => Object.defineProperty(globalThis, name, descriptor));
  }
  return browser;
}

/**
 * Wraps `value` and every object that is read from it, as Vue's `reactive` does.
 * @template T
 * @param {T} value
 * @returns {T}
 */
function createDeepProxy(value) {
  if (typeof value !== 'object' || value === null || Object.isFrozen(value)) return value;
  return new Proxy(value, { get: (target, key, receiver) => createDeepProxy(Reflect.get(target, key, receiver)) });
}

test('a player works behind a Proxy', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket } = browser.joinPlayer();
  const state = createDeepProxy({ player });
  /** @type {number[]} */
  const questions = [];
  state.player.on('prompt', ({ question }) => questions.push(question));
  socket.deliverPrompt();
  browser.renderFrame();
  browser.advanceTime(200);

  assert.equal(state.player.state, 'connected');
  assert.equal(state.player.getRemainingMs(), 9800);
  assert.equal(state.player.answer(browser.createInputEvent(), 'a'), true);
  assert.equal(state.player.getRound(1)?.question, 1);
  state.player.leave();

  assert.deepEqual(questions, [1]);
  assert.equal(socket.getSent('answer')[0].reaction_us, 200_000);
  assert.equal(state.player.state, 'left');
});

test("a player answers with React Native's globals", (context) => {
  const browser = simulateReactNative(context);
  const { player, socket, events } = browser.startRound();
  browser.advanceTime(200);
  player.answer(browser.createInputEvent(), '🔔');
  socket.deliverRuling();

  assert.equal(socket.getSent('answer')[0].reaction_us, 200_000);
  assert.equal(events.ruling.length, 1);
  assert.notEqual(browser.joinPlayer().socket.getSent('join')[0].session_id, socket.getSent('join')[0].session_id);
});

test("a closed player ignores the late frames of React Native's WebSocket", (context) => {
  const { player, socket, events } = simulateReactNative(context).joinPlayer();
  player.close();
  socket.deliverPrompt();
  socket.closeFromServer();

  assert.deepEqual(events.prompt, []);
  assert.equal(player.state, 'closed');
});

test("a socket has an error listener, without which Node.js's ws package throws", (context) => {
  const { socket } = new FakeBrowser(context).joinPlayer();
  assert.equal(getEventListeners(socket, 'error').length, 1);
});

test("a token's claims are read with React Native's globals", (context) => {
  const claims = Buffer.from(JSON.stringify({ sub: 'Zoë 100%', role: 'spectator' })).toString('base64url');
  simulateReactNative(context);
  assert.equal(isSpectatorToken(`header.${claims}.signature`), true);
});

test("a listener's exception is reported, and the other listeners still run", (context) => {
  const { player, socket } = simulateReactNative(context).joinPlayer();
  const queueTask = context.mock.method(globalThis, 'queueMicrotask', () => {});
  const laterListener = context.mock.fn();
  player.on('prompt', () => assert.fail('from the listener'));
  player.on('prompt', laterListener);
  socket.deliverPrompt();

  assert.equal(laterListener.mock.callCount(), 1);
  assert.throws(/** @type {() => void} */ (queueTask.mock.calls[0].arguments[0]), /from the listener/);
});

for (const isClosed of [false, true]) {
  test(`a prerendered page replaces no session before its activation, isClosed=${isClosed}`, (context) => {
    const browser = new FakeBrowser(context);
    const claims = Buffer.from(JSON.stringify({ room_id: 'room', sub: 'ada' })).toString('base64url');
    const options = { token: `header.${claims}.signature`, endpoints: ENDPOINTS };
    const visible = joinRoom(options);
    const page = Object.assign(new EventTarget(), { hidden: false, prerendering: true });
    Object.assign(globalThis, { document: page });
    const prerendered = joinRoom(options);
    browser.advanceTime(1000);
    assert.deepEqual([visible.state, browser.sockets.length], ['connecting', 1]);

    if (isClosed) prerendered.close();
    page.prerendering = false;
    page.dispatchEvent(new Event('prerenderingchange'));
    browser.advanceTime(100);
    assert.deepEqual([visible.state, browser.sockets.length], isClosed ? ['connecting', 1] : ['replaced', 2]);
  });
}
