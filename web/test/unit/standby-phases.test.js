// Every frame and close code on a standby, before, during and after its promotion. StandbyPhasesTest.java is the same for Java.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { ENDPOINTS, FakeBrowser } from './fake-browser.js';
/** @import { TestContext } from 'node:test' */
/** @import { PlayerEvents } from '../../sdk/index.js' */

const PHASES = ['idle', 'promoting', 'promoted'];
const PROMPT = { type: 'prompt', question: 2, stamp: 'stamp', prompt: 'Go', answer_window_ms: 60_000 };
const RULING = { type: 'ruling', question: 1, digest: '00', winner: null, ranked_count: 0, top: [], you: {} };

/** @type {[keyof PlayerEvents, object][]} */
const FRAMES = [
  ['prompt', PROMPT],
  ['cutoff', { type: 'cutoff', question: 1, cutoff_us: 50_000_000 }],
  ['progress', { type: 'progress', question: 1, responded_count: 1, player_count: 2, remaining_ms: 900 }],
  ['receipt', { type: 'receipt', question: 1, reaction_us: 300_000 }],
  ['refusal', { type: 'refusal', question: 1, reason: 'late', detail: '' }],
  ['ruling', RULING],
  ['judgement', { type: 'outcome', question: 1, judgement_count: 1, voided: true, winner: null, disqualified: [] }],
  ['standings', { type: 'standings', question: 1, judgement_count: 0, player_count: 0, top: [] }],
  ['recap', { type: 'recap', question: 2, prompt: 'Go', answer_window_ms: 60_000 }],
  ['message', { type: 'message', revision: 1, message: 'Break' }],
  ['preload', { type: 'media', revision: 1, urls: [] }],
];

/** @type {[code: number, reason: string, stateIfIdle?: string, stateIfMain?: string][]} No state means that the session continues. */
const CLOSES = [
  [4001, 'removed', 'removed', 'removed'],
  [4001, 'banned', 'removed', 'removed'],
  [4003, '', 'replaced', 'replaced'],
  [4001, 'room_closed', undefined, 'removed'],
  [4001, 'token_expired', undefined, 'unauthorized'],
  [4001, 'unknown room', undefined, 'unauthorized'],
  [4002, 'stale_join'],
  [4002, 'same_node'],
  [4002, 'no_standby'],
  [4002, 'overloaded'],
  [4002, 'idle_timeout'],
  [4004, ''],
  [1000, ''],
  [1001, ''],
  [1006, ''],
  [1009, ''],
];

/**
 * Opens question 1. Unless `phase` is `idle`, the main connection then stalls until the promotion.
 * @param {TestContext} context
 * @param {string} phase
 */
function enterPhase(context, phase) {
  const browser = new FakeBrowser(context);
  const { player, events, socket } = browser.joinPlayer();
  socket.acceptJoin({ node: 'n1', standby_endpoints: ENDPOINTS.slice(1) });
  browser.advanceTime(10_100);
  const standby = browser.sockets[1].acceptJoin({ node: 'n2' });
  socket.deliverPrompt({ answer_window_ms: 60_000 });
  browser.renderFrame();
  if (phase !== 'idle') {
    socket.deliver({ type: 'ping', id: 2, next_ms: 100 });
    browser.advanceTime(1200);
  }
  assert.equal(standby.getSent('promote').length, phase === 'idle' ? 0 : 1);
  if (phase === 'promoted') standby.acceptJoin({ node: 'n2', standby_endpoints: ENDPOINTS.slice(2) });
  return { browser, player, events, socket, standby };
}

for (const phase of PHASES) {
  for (const [eventName, frame] of FRAMES) {
    test(`a standby emits ${eventName} once, phase=${phase}`, (context) => {
      const { events, socket, standby } = enterPhase(context, phase);
      const expectedCount = events[eventName].length + 1;
      standby.deliver(frame);
      assert.equal(events[eventName].length, expectedCount);
      socket.deliver(frame);
      assert.equal(events[eventName].length, expectedCount);
    });
  }

  test(`a standby answers a ping, and reports an error, phase=${phase}`, (context) => {
    const { events, standby } = enterPhase(context, phase);
    standby.deliver({ type: 'ping', id: 9, next_ms: 20_000 });
    standby.deliver({ type: 'error', code: 'invalid_field', detail: '' });
    assert.deepEqual(standby.getSent('pong').at(-1), { type: 'pong', id: 9 });
    assert.equal(events.error.length, 1);
  });

  for (const [code, reason, stateIfIdle, stateIfMain] of CLOSES) {
    test(`a standby is closed with code=${code} reason=${reason}, phase=${phase}`, (context) => {
      const { browser, player, socket, standby } = enterPhase(context, phase);
      const expectedState = phase === 'idle' ? stateIfIdle : stateIfMain;
      standby.closeFromServer(code, reason);
      const socketCount = browser.sockets.length;
      browser.advanceTime(11_000);
      assert.equal(player.state, expectedState ?? (phase === 'idle' ? 'connected' : 'reconnecting'));
      assert.equal(socket.clientCloseCode, expectedState && 4005);
      assert.equal(browser.sockets.length > socketCount, !expectedState);
    });
  }
}

for (const [closedName, phase, expectedStates] of /** @type {const} */ ([
  ['attempt', 'promoting', ['connected', 'reconnecting', 'removed']],
  ['standby', 'promoting', ['connected', 'reconnecting', 'removed']],
  ['standby', 'promoted', ['connected', 'removed']],
])) {
  test(`room_closed on the ${closedName} gives states=${expectedStates}, phase=${phase}`, (context) => {
    const { browser, events, standby } = enterPhase(context, phase);
    browser.advanceTime(1000);
    assert.deepEqual(events.state, ['connected']);
    (closedName === 'standby' ? standby : browser.sockets[2]).closeFromServer(4001, 'room_closed');
    assert.deepEqual(events.state, expectedStates);
  });
}

test('a stalled connection is closed, and a new standby dialed, although questions follow without a pause', (context) => {
  const { browser, socket, standby } = enterPhase(context, 'promoted');
  for (const question of [1, 2]) {
    assert.equal(socket.clientCloseCode, undefined);
    standby.deliver({ ...RULING, question });
    standby.deliver({ ...PROMPT, question: question + 1 });
    browser.advanceTime(2000);
    standby.deliver({ type: 'ping', id: 2, next_ms: 60_000 });
  }
  assert.equal(socket.clientCloseCode, 4000);
  browser.advanceTime(40_000);
  browser.getLastSocket().completeHandshake();
  assert.equal(browser.getLastSocket().getSent('join')[0].standby, true);
});
