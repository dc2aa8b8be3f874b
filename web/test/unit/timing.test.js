import assert from 'node:assert/strict';
import { test } from 'node:test';
import { FakeBrowser } from './fake-browser.js';

test('measures from the animation frame to the input timestamp', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket } = browser.joinPlayer();
  socket.deliverPrompt();
  browser.advanceTime(12);
  assert.deepEqual(socket.getSent('displayed'), []);
  browser.renderFrame();
  browser.advanceTime(290);

  assert.equal(player.answer(browser.createInputEvent(40), 'b'), true);

  assert.deepEqual(socket.sentMessages.slice(-2), [
    { type: 'displayed', question: 1 },
    { type: 'answer', question: 1, stamp: 'stamp', reaction_us: 250_000, choice: 'b' },
  ]);
});

test('starts at receipt if the frame timestamp precedes it', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket, events } = browser.joinPlayer();
  socket.deliverPrompt();
  browser.renderFrame(browser.monotonicMs - 80);
  browser.advanceTime(200);
  player.answer(browser.createInputEvent());
  assert.equal(events.answer[0].reaction_us, 200_000);
});

test('ignores input from before the display, and every input after the first answer', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket } = browser.joinPlayer();
  assert.equal(player.answer(browser.createInputEvent()), false);
  socket.deliverPrompt();
  assert.equal(player.answer(browser.createInputEvent()), false);
  browser.renderFrame();
  assert.equal(player.answer(browser.createInputEvent(1)), false);
  browser.advanceTime(200);
  assert.equal(player.answer(browser.createInputEvent()), true);
  assert.equal(player.answer(browser.createInputEvent()), false);
  assert.equal(player.pass(), false);
  assert.equal(socket.getSent('answer').length, 1);
});

for (const { hidden, frameDelayMs } of [
  { hidden: true, frameDelayMs: 400 },
  { hidden: false, frameDelayMs: 3000 },
]) {
  test(`starts at receipt with document.hidden=${hidden} and no frame for ${frameDelayMs} ms`, (context) => {
    const browser = new FakeBrowser(context);
    browser.document.hidden = hidden;
    const { player, socket, events } = browser.joinPlayer();
    socket.deliverPrompt();
    browser.advanceTime(frameDelayMs);
    browser.renderFrame();
    browser.advanceTime(200);
    player.answer(browser.createInputEvent());
    assert.equal(events.answer[0].reaction_us, (frameDelayMs + 200) * 1000);
  });
}

for (const { cause, stepMs, expectedUs } of [
  { cause: 'a 2 s sleep', stepMs: 2000, expectedUs: 2_300_000 },
  { cause: 'clock rounding', stepMs: 100, expectedUs: 300_000 },
  { cause: 'a wall-clock step of +1 h', stepMs: 3_600_000, expectedUs: 300_000 },
  { cause: 'a wall-clock step of -1 h', stepMs: -3_600_000, expectedUs: 300_000 },
]) {
  test(`reports ${expectedUs} us for 300 ms of monotonic time and ${cause}`, (context) => {
    const browser = new FakeBrowser(context);
    const { player, events } = browser.startRound();
    browser.advanceTime(300);
    browser.wallClockOffsetMs += stepMs;
    assert.equal(player.getRemainingMs(), 10_000 - expectedUs / 1000);
    player.answer(browser.createInputEvent());
    assert.equal(events.answer[0].reaction_us, expectedUs);
  });
}

test('passes after the answer window', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket } = browser.startRound({ answer_window_ms: 500 });
  browser.advanceTime(500);
  assert.deepEqual(socket.getSent('pass'), []);
  browser.advanceTime(25);
  assert.deepEqual(socket.getSent('pass'), [{ type: 'pass', question: 1 }]);
  assert.equal(player.getRemainingMs(), 0);
});

for (const { reactionMs, expectedType } of [
  { reactionMs: 500, expectedType: 'answer' },
  { reactionMs: 501, expectedType: 'pass' },
]) {
  test(`sends ${expectedType} for input at ${reactionMs} ms that is dispatched after a 500 ms cutoff`, (context) => {
    const browser = new FakeBrowser(context);
    const { player, socket } = browser.startRound({ answer_window_ms: 500 });
    browser.advanceTime(510);
    player.answer(browser.createInputEvent(510 - reactionMs));
    assert.equal(socket.sentMessages.at(-1)?.type, expectedType);
  });
}

test('passes at the lowest cutoff, measured from its own display', (context) => {
  const browser = new FakeBrowser(context);
  const { socket, events } = browser.joinPlayer();
  socket.deliverPrompt();
  socket.deliver({ type: 'cutoff', question: 1, cutoff_us: 900_000 });
  browser.advanceTime(50);
  browser.renderFrame();
  socket.deliver({ type: 'cutoff', question: 1, cutoff_us: 400_000 });
  socket.deliver({ type: 'cutoff', question: 1, cutoff_us: 900_000 });
  browser.advanceTime(400);
  assert.equal(events.pass.length, 0);
  browser.advanceTime(25);
  assert.equal(events.pass.length, 1);
  assert.equal(events.cutoff.length, 2);
});

test('keeps the first stamp and start time when a prompt is repeated', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket, events } = browser.startRound();
  browser.advanceTime(300);
  socket.deliverPrompt({ stamp: 'second' });
  browser.renderFrame();
  browser.advanceTime(100);
  player.answer(browser.createInputEvent());
  assert.equal(events.prompt.length, 1);
  assert.deepEqual(socket.getSent('answer'), [{ type: 'answer', question: 1, stamp: 'stamp', reaction_us: 400_000 }]);
});

test('sends nothing for a question that excludes the player', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket, events } = browser.startRound({ eligible: false, answer_window_ms: 500 });
  assert.equal(player.answer(browser.createInputEvent()), false);
  browser.advanceTime(2000);
  assert.equal(events.prompt.length, 1);
  assert.equal(socket.sentMessages.at(-1)?.type, 'pong');
});

test('rejects invalid arguments and leaves the question open', (context) => {
  const browser = new FakeBrowser(context);
  const { player } = browser.startRound();
  assert.throws(() => player.answer({ timeStamp: Date.now() }), /inputEvent.timeStamp/);
  assert.throws(() => player.answer({ timeStamp: NaN }), /but is NaN/);
  assert.throws(() => player.answer(browser.createInputEvent(), '🎉'.repeat(33)), /128 bytes.*has 132/);
  assert.throws(() => player.answer(browser.createInputEvent(), '\ud83c'), /unpaired surrogate/);
  assert.equal(player.answer(browser.createInputEvent(), '🎉'.repeat(32)), true);
});

test('excludes the time for which the prompt listener renders', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket, events } = browser.joinPlayer();
  player.on('prompt', () => (browser.monotonicMs += 150));
  socket.deliverPrompt();
  browser.renderFrame(browser.monotonicMs - 140);
  assert.equal(player.answer(browser.createInputEvent(20)), false);
  browser.advanceTime(200);
  player.answer(browser.createInputEvent());
  assert.equal(events.answer[0].reaction_us, 200_000);
});

for (const offsetMs of [-284, 3000]) {
  test(`converts the timestamp of a window whose clock differs by ${offsetMs} ms`, (context) => {
    const browser = new FakeBrowser(context);
    const { player, events } = browser.startRound();
    browser.advanceTime(511);
    const view = { performance: { now: () => browser.monotonicMs + offsetMs } };
    const inputEvent = { timeStamp: view.performance.now() - 11, view };
    player.answer(inputEvent);
    assert.equal(events.answer[0].reaction_us, 500_000);
  });
}

test('measures from the prompt event without a document and animation frames', (context) => {
  const browser = new FakeBrowser(context);
  Object.assign(globalThis, { document: undefined, requestAnimationFrame: undefined });
  const { player, socket, events } = browser.joinPlayer();
  socket.deliverPrompt();
  browser.advanceTime(200);
  player.answer(browser.createInputEvent());
  assert.equal(events.answer[0].reaction_us, 200_000);
});
