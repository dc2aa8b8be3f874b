import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { test } from 'node:test';
import { joinRoom } from '../../sdk/index.js';
import { hashSessionId } from '../../sdk/session-hash.js';
import { FakeBrowser } from './fake-browser.js';

/** @typedef {ReturnType<FakeBrowser['joinPlayer']>} TestSession */

const TOKEN = `header.${btoa(JSON.stringify({ room_id: 'room', sub: 'ada' }))}.signature`;
const ELAPSED_US = 2_000_000;

const computeHash = (/** @type {string} */ text) => createHash('sha256').update(text).digest('hex').slice(0, 16);
const getSessionHash = (/** @type {TestSession} */ { socket }) => computeHash(socket.getSent('join')[0].session_id);

/**
 * Returns the reaction time of a new session that answers at its display.
 * @param {FakeBrowser} browser
 * @param {Partial<import('../../sdk/index.js').Prompt>} prompt
 */
function measureResumedUs(browser, prompt) {
  const { player, socket, events } = browser.joinPlayer({ token: TOKEN });
  socket.deliverPrompt({ elapsed_us: ELAPSED_US, ...prompt });
  browser.renderFrame();
  player.answer(browser.createInputEvent());
  return events.answer[0].reaction_us;
}

/** @type {Record<string, (browser: FakeBrowser, session: TestSession) => unknown>} */
const STEPS = {
  unloads: (browser) => browser.window.dispatchEvent(new Event('pagehide')),
  'is restored': (browser) => browser.window.dispatchEvent(new Event('pageshow')),
  closes: (_, { player }) => player.close(),
  'is hidden'(browser) {
    browser.document.hidden = true;
    browser.window.dispatchEvent(new Event('visibilitychange'));
  },
  'is shown'(browser) {
    browser.document.hidden = false;
    browser.window.dispatchEvent(new Event('visibilitychange'));
  },
  'sees a second tab'(browser) {
    browser.joinPlayer({ token: TOKEN });
    browser.window.dispatchEvent(new Event('storage'));
  },
  'gets question 1': (_, { socket }) => socket.deliverPrompt({ question: 1 }),
  'gets question 2': (_, { socket }) => socket.deliverPrompt({ question: 2 }),
  'resumes question 2 at 500 ms': (_, { socket }) => socket.deliverPrompt({ question: 2, elapsed_us: 500_000 }),
  'displays it': (browser) => browser.renderFrame(),
  'waits 700 ms': (browser) => browser.advanceTime(700),
  'has a clock 1 ms ahead': (browser) => browser.wallClockOffsetMs--,
  'fills the storage': (browser) =>
    Object.defineProperty(browser.storage, 'setItem', { value: () => assert.fail('QuotaExceededError') }),
  'loses later writes': (browser) =>
    Object.defineProperties(browser.storage, { setItem: { value() {} }, removeItem: { value() {} } }),
};

for (const { steps, expectedUs } of [
  { steps: ['unloads'], expectedUs: 0 },
  { steps: ['closes'], expectedUs: 0 },
  { steps: ['is hidden', 'gets question 1'], expectedUs: 0 },
  { steps: ['is hidden', 'gets question 2', 'waits 700 ms'], expectedUs: 0 },
  { steps: ['gets question 2', 'is hidden', 'waits 700 ms'], expectedUs: 700_000 },
  { steps: ['is hidden', 'gets question 2', 'is shown', 'is hidden', 'waits 700 ms'], expectedUs: 700_000 },
  { steps: ['is hidden', 'resumes question 2 at 500 ms', 'waits 700 ms'], expectedUs: 1_200_000 },
  { steps: ['gets question 1', 'sees a second tab'], expectedUs: 0 },
  { steps: ['gets question 2', 'unloads', 'waits 700 ms'], expectedUs: 700_000 },
  { steps: ['sees a second tab', 'gets question 2', 'waits 700 ms'], expectedUs: 700_000 },
  {
    steps: ['sees a second tab', 'gets question 2', 'waits 700 ms', 'displays it', 'waits 700 ms'],
    expectedUs: 700_000,
  },
  { steps: ['sees a second tab', 'resumes question 2 at 500 ms', 'waits 700 ms'], expectedUs: 1_200_000 },
  { steps: ['sees a second tab', 'gets question 2', 'has a clock 1 ms ahead'], expectedUs: 0 },
  { steps: ['is hidden', 'fills the storage', 'gets question 2'], expectedUs: ELAPSED_US },
  { steps: ['loses later writes', 'gets question 2'], expectedUs: ELAPSED_US },
  { steps: ['unloads', 'is restored', 'loses later writes', 'gets question 2'], expectedUs: ELAPSED_US },
]) {
  test(`question 2 resumes at ${expectedUs} us after a session that ${steps.join(', ')}`, (context) => {
    const browser = new FakeBrowser(context);
    const session = browser.joinPlayer({ token: TOKEN });
    for (const step of steps) STEPS[step](browser, session);
    assert.equal(measureResumedUs(browser, { question: 2, earlier_sessions: [getSessionHash(session)] }), expectedUs);
  });
}

for (const [condition, createPrompt] of Object.entries({
  'lists no sessions': () => ({}),
  'lists another device': (/** @type {string} */ hash) => ({ earlier_sessions: [hash, computeHash('other')] }),
  'reports a display': (/** @type {string} */ hash) => ({ earlier_sessions: [hash], min_elapsed_us: 1000 }),
})) {
  test(`elapsed_us applies despite a checkpoint if the prompt ${condition}`, (context) => {
    const browser = new FakeBrowser(context);
    const session = browser.joinPlayer({ token: TOKEN });
    session.player.close();
    assert.equal(measureResumedUs(browser, createPrompt(getSessionHash(session))), ELAPSED_US);
  });
}

test("a checkpoint's time does not apply if another device may have displayed the prompt earlier", (context) => {
  const browser = new FakeBrowser(context);
  const session = browser.joinPlayer({ token: TOKEN });
  session.socket.deliverPrompt();
  session.player.close();
  const prompt = { earlier_sessions: [getSessionHash(session), computeHash('other')] };
  assert.equal(measureResumedUs(browser, prompt), ELAPSED_US);
});

test('a third tab continues from the earliest checkpoint', (context) => {
  const browser = new FakeBrowser(context);
  const sessions = [browser.joinPlayer({ token: TOKEN }), browser.joinPlayer({ token: TOKEN })];
  for (const { socket, player } of sessions) {
    socket.deliverPrompt();
    player.close();
    browser.advanceTime(300);
  }
  assert.equal(measureResumedUs(browser, { earlier_sessions: sessions.map(getSessionHash).reverse() }), 600_000);
});

test('another tab finds a checkpoint at every moment of its update', (context) => {
  const browser = new FakeBrowser(context);
  const session = browser.joinPlayer({ token: TOKEN });
  STEPS['sees a second tab'](browser, session);
  const removeItem = context.mock.method(Object.getPrototypeOf(browser.storage), 'removeItem');
  session.socket.deliverPrompt();
  assert.equal(removeItem.mock.callCount(), 0);
});

test('hashSessionId equals the prefix of SHA-256 for every supported length', () => {
  for (let length = 0; length <= 55; length++) {
    const sessionId = '1z141z3-'.repeat(7).slice(0, length);
    assert.equal(hashSessionId(sessionId), computeHash(sessionId));
  }
});

test('a tab continues from a display in the tab that it has just replaced', (context) => {
  const browser = new FakeBrowser(context);
  const oldTab = browser.joinPlayer({ token: TOKEN });
  const { player, socket, events } = browser.joinPlayer({ token: TOKEN });
  oldTab.socket.deliverPrompt();
  socket.deliverPrompt({ elapsed_us: ELAPSED_US, earlier_sessions: [getSessionHash(oldTab)] });
  browser.renderFrame();
  player.answer(browser.createInputEvent());
  assert.equal(events.answer[0].reaction_us, 0);
});

/**
 * Delivers question 1 to a tab after a second tab has started to connect.
 * @param {FakeBrowser} browser
 * @param {boolean} hidden Whether the first tab is hidden.
 */
function promptFollowedTab(browser, hidden) {
  const oldTab = browser.joinPlayer({ token: TOKEN });
  const newPlayer = joinRoom({ token: TOKEN, endpoints: ['ws://new.test/v1/play'] });
  const newSocket = browser.getLastSocket();
  browser.window.dispatchEvent(new Event('storage'));
  browser.document.hidden = hidden; // The tabs share this document, so the second must get no event afterward.
  oldTab.socket.deliverPrompt({ answer_window_ms: 1000 });
  browser.renderFrame();
  browser.advanceTime(2000);
  return { oldTab, newPlayer, newSocket };
}

test('a hidden tab leaves a prompt to a newer tab that is still connecting', (context) => {
  const browser = new FakeBrowser(context);
  const { oldTab, newPlayer, newSocket } = promptFollowedTab(browser, true);
  assert.deepEqual([oldTab.events.prompt, oldTab.socket.getSent('pass')], [[], []]);
  assert.deepEqual([oldTab.socket.clientCloseCode, oldTab.socket.clientCloseReason], [4005, 'unload']);

  newSocket.acceptJoin().deliverPrompt({ elapsed_us: ELAPSED_US, earlier_sessions: [getSessionHash(oldTab)] });
  browser.advanceTime(300);
  newPlayer.answer(browser.createInputEvent());

  assert.equal(newSocket.getSent('answer')[0].reaction_us, 300_000);
  assert.equal(oldTab.player.state, 'replaced');
  assert.equal(browser.sockets.filter(({ url }) => url !== newSocket.url).length, 1);
});

test('a tab that left a prompt to a newer tab takes it once it is visible again', (context) => {
  const browser = new FakeBrowser(context);
  const { oldTab, newSocket } = promptFollowedTab(browser, true);
  browser.document.hidden = false;
  browser.advanceTime(100);
  browser.sockets
    .filter(({ url }) => url !== newSocket.url)
    .at(-1)
    ?.acceptJoin()
    .deliverPrompt();
  browser.renderFrame();
  oldTab.player.answer(browser.createInputEvent());
  assert.equal(oldTab.events.answer[0].reaction_us, 0);
});

for (const hasCrashed of [false, true]) {
  test(`a hidden tab takes prompts again after the newer tab has ${hasCrashed ? 'crashed' : 'closed'}`, (context) => {
    const browser = new FakeBrowser(context);
    const { oldTab, newPlayer } = promptFollowedTab(browser, true);
    if (hasCrashed) STEPS['loses later writes'](browser, oldTab);
    newPlayer.close();
    browser.advanceTime(hasCrashed ? 58_100 : 100);
    browser.getLastSocket().acceptJoin().deliverPrompt({ question: 2 });
    assert.equal(oldTab.events.prompt.length, 1);
  });
}

test('a visible tab takes a prompt while a newer tab is connecting', (context) => {
  assert.equal(promptFollowedTab(new FakeBrowser(context), false).oldTab.events.prompt.length, 1);
});

test('a reload continues from the first visible display, although a hidden tab reported an earlier one', (context) => {
  const browser = new FakeBrowser(context);
  const hiddenTab = browser.joinPlayer({ token: TOKEN });
  for (const step of ['is hidden', 'gets question 1', 'waits 700 ms', 'closes']) STEPS[step](browser, hiddenTab);
  browser.document.hidden = false;
  const visibleTab = browser.joinPlayer({ token: TOKEN });
  const sessionHashes = [hiddenTab, visibleTab].map(getSessionHash);
  visibleTab.socket.deliverPrompt({
    elapsed_us: 800_000,
    min_elapsed_us: 600_000,
    earlier_sessions: [sessionHashes[0]],
  });
  for (const step of ['displays it', 'waits 700 ms', 'closes']) STEPS[step](browser, visibleTab);
  assert.equal(measureResumedUs(browser, { min_elapsed_us: 1_300_000, earlier_sessions: sessionHashes }), 700_000);
});
