import assert from 'node:assert/strict';
import { test } from 'node:test';
import { joinRoom } from '../../sdk/index.js';
import { FakeBrowser } from './fake-browser.js';

for (const { condition, elapsedUs, stepMs, expectedUs } of [
  { condition: 'elapsed_us exceeds the local time', elapsedUs: 2_100_000, stepMs: 0, expectedUs: 2_250_000 },
  { condition: 'the wall clock stepped by -1 s', elapsedUs: 2_000_000, stepMs: -1000, expectedUs: 2_150_000 },
  { condition: 'a delayed prompt preceded a step by -1 s', elapsedUs: 5_800_000, stepMs: -1000, expectedUs: 2_150_000 },
  { condition: 'the first prompt was delayed', elapsedUs: 5_800_000, stepMs: 0, expectedUs: 2_150_000 },
  { condition: 'the local time exceeds elapsed_us', elapsedUs: 1_200_000, stepMs: 0, expectedUs: 2_150_000 },
  { condition: 'the wall clock stepped by +1 h', elapsedUs: 2_000_000, stepMs: 3_600_000, expectedUs: 2_150_000 },
  { condition: 'the wall clock stepped by -1 h', elapsedUs: 2_000_000, stepMs: -3_600_000, expectedUs: 2_150_000 },
]) {
  test(`a reload after 2 s continues from the first display if ${condition}`, (context) => {
    const browser = new FakeBrowser(context);
    const firstSession = browser.startRound();
    browser.advanceTime(2000);
    browser.wallClockOffsetMs += stepMs;
    const { player, socket, events } = browser.startRound({ elapsed_us: elapsedUs });
    browser.advanceTime(150);
    player.answer(browser.createInputEvent());
    assert.equal(events.answer[0].reaction_us, expectedUs);
    assert.notEqual(socket.getSent('join')[0].session_id, firstSession.socket.getSent('join')[0].session_id);
  });
}

test('a backward step of the wall clock before the next document starts gains no time', (context) => {
  const browser = new FakeBrowser(context);
  browser.startRound();
  browser.advanceTime(1000);
  browser.wallClockOffsetMs -= 1500;
  browser.advanceTime(1000);
  browser.timeOriginMs = browser.wallClockOffsetMs;
  const { player, events } = browser.startRound({ elapsed_us: 5_800_000 });
  browser.advanceTime(150);
  player.answer(browser.createInputEvent());
  assert.equal(events.answer[0].reaction_us, 2_150_000);
});

for (const { condition, stepMs, prompt } of [
  { condition: 'an unobserved backward step', stepMs: -1000, prompt: { elapsed_us: 2_000_000 } },
  { condition: 'a delayed first prompt', stepMs: 0, prompt: { elapsed_us: 5_800_000 } },
]) {
  test(`with min_elapsed_us, ${condition} does not change the reaction time`, (context) => {
    const browser = new FakeBrowser(context);
    browser.startRound();
    browser.advanceTime(2000);
    browser.timeOriginMs = browser.wallClockOffsetMs += stepMs;
    const { player, events } = browser.startRound({ ...prompt, min_elapsed_us: 1_950_000 });
    player.answer(browser.createInputEvent());
    assert.equal(events.answer[0].reaction_us, 2_000_000);
  });
}

for (const { stepMs, elapsedUs, expectedUs } of [
  { stepMs: -400, elapsedUs: 5_000_000, expectedUs: 1_990_000 },
  { stepMs: -3_600_000, elapsedUs: 5_000_000, expectedUs: 1_990_000 },
  { stepMs: 3_600_000, elapsedUs: 5_000_000, expectedUs: 1_990_000 },
  { stepMs: 50, elapsedUs: 2_000_000, expectedUs: 2_000_000 },
  { stepMs: 1000, elapsedUs: 2_000_000, expectedUs: 2_000_000 },
]) {
  test(`the prompt's bounds correct an unobserved step of ${stepMs} ms with elapsed_us ${elapsedUs}`, (context) => {
    const browser = new FakeBrowser(context);
    browser.startRound();
    browser.advanceTime(2000);
    browser.timeOriginMs = browser.wallClockOffsetMs += stepMs;
    const bounds = { min_elapsed_us: 1_990_000, max_elapsed_us: elapsedUs };
    const { player, events } = browser.startRound({ elapsed_us: elapsedUs, ...bounds });
    player.answer(browser.createInputEvent());
    assert.equal(events.answer[0].reaction_us, expectedUs);
  });
}

for (const { condition, stepMs, elapsedUs } of [
  { condition: 'is no forward step', stepMs: 0, elapsedUs: 2_000_000 },
  { condition: 'is added to min_elapsed_us', stepMs: -2000, elapsedUs: 5_000_000 },
]) {
  test(`the delay of the repeated prompt ${condition}`, (context) => {
    const browser = new FakeBrowser(context);
    browser.startRound().player.close();
    browser.advanceTime(2000);
    browser.timeOriginMs = browser.wallClockOffsetMs += stepMs;
    const { player, socket, events } = browser.joinPlayer();
    browser.advanceTime(900);
    socket.deliverPrompt({ elapsed_us: elapsedUs, min_elapsed_us: 2_000_000, max_elapsed_us: elapsedUs });
    browser.renderFrame();
    player.answer(browser.createInputEvent());
    assert.equal(events.answer[0].reaction_us, 2_900_000);
  });
}

test('a step gains no time if min_elapsed_us counts from the second display', (context) => {
  const browser = new FakeBrowser(context);
  browser.startRound();
  browser.advanceTime(2000);
  browser.startRound({ elapsed_us: 2_000_000 });
  browser.advanceTime(1000);
  browser.timeOriginMs = browser.wallClockOffsetMs -= 10_000;
  const { player, events } = browser.startRound({ elapsed_us: 3_000_000, min_elapsed_us: 1_000_000 });
  player.answer(browser.createInputEvent());
  assert.equal(events.answer[0].reaction_us, 3_000_000);
});

test('a pass on another device closes the round', (context) => {
  const browser = new FakeBrowser(context);
  const { player } = browser.startRound({ elapsed_us: 900_000, passed: true });
  assert.equal(player.answer(browser.createInputEvent()), false);
  assert.equal(player.getRound(1)?.passed, true);
});

test(
  'a backward step that no document observes gains no time without min_elapsed_us',
  { todo: 'a node failure or failover loses the time of the first display' },
  (context) => {
    const browser = new FakeBrowser(context);
    browser.startRound();
    browser.advanceTime(2000);
    browser.timeOriginMs = browser.wallClockOffsetMs -= 1000;
    const { player, events } = browser.startRound({ elapsed_us: 2_000_000 });
    player.answer(browser.createInputEvent());
    assert.equal(events.answer[0].reaction_us, 2_000_000);
  },
);

test(
  'a forward step that no document observes adds no time after a late first prompt',
  { todo: 'the stored time stays within the bounds of the prompt' },
  (context) => {
    const browser = new FakeBrowser(context);
    browser.startRound();
    browser.advanceTime(2000);
    browser.timeOriginMs = browser.wallClockOffsetMs += 1000;
    const { player, events } = browser.startRound({ elapsed_us: 5_000_000, max_elapsed_us: 5_000_000 });
    player.answer(browser.createInputEvent());
    assert.equal(events.answer[0].reaction_us, 2_000_000);
  },
);

test('a new session resends the saved answer and accepts no other until the next question', (context) => {
  const browser = new FakeBrowser(context);
  const firstSession = browser.startRound();
  browser.advanceTime(300);
  firstSession.player.answer(browser.createInputEvent(), 'a');

  const { player, socket } = browser.startRound({ stamp: 'second', elapsed_us: 300_000 });

  assert.equal(player.answer(browser.createInputEvent(), 'b'), false);
  assert.deepEqual(socket.getSent('answer'), firstSession.socket.getSent('answer'));
  socket.deliverPrompt({ question: 2 });
  browser.renderFrame();
  assert.equal(player.getRemainingMs(), 10_000);
});

test('a new session resends the saved answer without a prompt, until a session has its reply', (context) => {
  const browser = new FakeBrowser(context);
  const firstSession = browser.startRound();
  browser.advanceTime(300);
  firstSession.player.answer(browser.createInputEvent(), 'a');

  const { socket } = browser.joinPlayer();
  assert.deepEqual(socket.getSent('answer'), firstSession.socket.getSent('answer'));
  socket.deliver({ type: 'receipt', question: 1, reaction_us: 300_000 });
  assert.deepEqual(browser.joinPlayer().socket.getSent('answer'), []);
});

test('a receipt for an answer from another device closes the round', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket } = browser.startRound({ elapsed_us: 900_000, answer_window_ms: 2000 });
  socket.deliver({ type: 'receipt', question: 1, reaction_us: 300_000 });
  assert.equal(player.answer(browser.createInputEvent()), false);
  browser.advanceTime(3000);
  assert.deepEqual(socket.getSent('pass'), []);
});

test('an old tab that missed close code 4003 does not take the seat back', (context) => {
  const browser = new FakeBrowser(context);
  const oldTab = browser.joinPlayer();
  const newTab = browser.joinPlayer();
  browser.advanceTime(100);
  oldTab.socket.closeFromServer();
  assert.equal(oldTab.player.state, 'replaced');
  assert.equal(browser.sockets.length, 2);
  newTab.socket.closeFromServer();
  assert.equal(newTab.player.state, 'reconnecting');
});

test('the server decides which session is newest if the welcomes arrive out of order', (context) => {
  const browser = new FakeBrowser(context);
  const newTab = browser.joinPlayer();
  browser.joinPlayer().socket.closeFromServer(4003);
  newTab.socket.closeFromServer();
  assert.equal(newTab.player.state, 'reconnecting');
});

test('adds elapsed_us when localStorage is unavailable', (context) => {
  const browser = new FakeBrowser(context);
  Reflect.deleteProperty(globalThis, 'localStorage');
  const { player, events } = browser.startRound({ elapsed_us: 700_000 });
  browser.advanceTime(200);
  player.answer(browser.createInputEvent());
  assert.equal(events.answer[0].reaction_us, 900_000);
});

test('a page without localStorage may be a reload, and dials every endpoint within 1 s', (context) => {
  const browser = new FakeBrowser(context);
  Reflect.deleteProperty(globalThis, 'localStorage');
  const token = `header.${btoa(JSON.stringify({ room_id: 'r0-a', sub: 'ada' }))}.signature`;
  joinRoom({ token, endpoints: ['ws://n1.test/v1/play', 'ws://n2.test/v1/play'] });
  browser.advanceTime(1000);
  assert.equal(browser.sockets.length, 2);
});

test('deletes only its own expired storage records', (context) => {
  const browser = new FakeBrowser(context);
  browser.storage.setItem('application', 'value');
  browser.storage.setItem('fairbuzz:seat:v1:old:ada', JSON.stringify({ savedAtEpochMs: Date.now() - 25 * 3_600_000 }));
  browser.joinPlayer();
  assert.deepEqual(Object.keys(browser.storage), ['application', 'fairbuzz:seat:v1:room:ada']);
});

test('a tab without a welcome stops when a newer tab starts, and a welcomed tab continues', (context) => {
  const browser = new FakeBrowser(context);
  const token = `header.${btoa(JSON.stringify({ room_id: 'room', sub: 'ada' }))}.signature`;
  const welcomedTab = browser.joinPlayer({ token });
  const olderTab = joinRoom({ token, endpoints: ['ws://n1.test/v1/play'] });
  const newerTab = joinRoom({ token, endpoints: ['ws://n1.test/v1/play'] });
  browser.advanceTime(100);
  welcomedTab.socket.closeFromServer();
  assert.deepEqual(
    [welcomedTab.player.state, olderTab.state, newerTab.state],
    ['reconnecting', 'replaced', 'connecting'],
  );
});
