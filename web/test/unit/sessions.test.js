import assert from 'node:assert/strict';
import { test } from 'node:test';
import { FakeBrowser } from './fake-browser.js';

test('close keeps the seat, and a remounted player continues the question', (context) => {
  const browser = new FakeBrowser(context);
  const first = browser.startRound();
  browser.advanceTime(400);
  first.player.close();
  assert.deepEqual([first.socket.clientCloseCode, first.player.state], [4005, 'closed']);

  const { player, events } = browser.startRound({ elapsed_us: 300_000 });
  browser.advanceTime(100);
  player.answer(browser.createInputEvent());
  browser.advanceTime(11_000);
  assert.equal(events.answer[0].reaction_us, 500_000);
  assert.deepEqual(first.socket.getSent('pass'), []);
});

test('rejoin takes the seat back in a new session, and restores the answer of the other tab', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket, events } = browser.startRound();
  player.rejoin();
  assert.equal(browser.sockets.length, 1);
  const otherTab = browser.startRound();
  socket.closeFromServer(4003);
  browser.advanceTime(300);
  otherTab.player.answer(browser.createInputEvent(), 'b');

  player.rejoin();
  const nextSocket = browser.getLastSocket().acceptJoin();
  nextSocket.deliverPrompt({ elapsed_us: 300_000 });

  assert.deepEqual(events.state, ['connected', 'replaced', 'connecting', 'connected']);
  assert.notEqual(nextSocket.getSent('join')[0].session_id, socket.getSent('join')[0].session_id);
  assert.equal(events.answer[0].choice, 'b');
});

test('pagehide closes with 4005, and a page that is restored continues its session', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket } = browser.startRound();
  browser.advanceTime(300);
  player.answer(browser.createInputEvent());
  browser.window.dispatchEvent(new Event('pagehide'));
  assert.deepEqual([socket.clientCloseCode, browser.sockets.length], [4005, 1]);
  assert.equal(socket.clientCloseReason, 'unload');

  browser.advanceTime(1000);
  const nextSocket = browser.getLastSocket().acceptJoin();
  assert.equal(nextSocket.getSent('join')[0].session_id, socket.getSent('join')[0].session_id);
  assert.equal(nextSocket.getSent('answer')[0].reaction_us, 300_000);
});

test('beforeunload is announced, and closes nothing because it can be cancelled', (context) => {
  const browser = new FakeBrowser(context);
  const { socket } = browser.startRound();
  browser.window.dispatchEvent(new Event('beforeunload'));

  assert.deepEqual(socket.getSent('pong').at(-1), { type: 'pong', id: 0, unloading: true });
  assert.equal(socket.clientCloseCode, undefined);
});

test('a leave is stated in a frame, as the join promises', (context) => {
  const { player, socket } = new FakeBrowser(context).startRound();
  player.leave();

  assert.equal(socket.getSent('leave').length, 1);
  assert.equal(socket.getSent('join')[0].explicit_leave, true);
  assert.equal(socket.getSent('join')[0].accepts_timeouts, true);
});

for (const [reason, expectedState] of [
  ['banned', 'removed'],
  ['removed', 'removed'],
  ['room_closed', 'removed'],
  ['token_expired', 'unauthorized'],
]) {
  test(`stops in state ${expectedState} after close reason ${reason}`, (context) => {
    const browser = new FakeBrowser(context);
    const { player, socket } = browser.joinPlayer();
    socket.closeFromServer(4001, reason);
    browser.advanceTime(3000);
    assert.deepEqual([player.state, player.closeReason, browser.sockets.length], [expectedState, reason, 1]);
  });
}

test('emits a judgement only if its judgement_count is the highest of its question', (context) => {
  const { socket, events } = new FakeBrowser(context).joinPlayer();
  for (const key of ['1:2', '1:1', '2:1', '1:2', '1:3']) {
    const [question, judgement_count] = key.split(':').map(Number);
    socket.deliver({ type: 'outcome', question, judgement_count });
  }
  const keys = events.judgement.map(({ question, judgement_count }) => `${question}:${judgement_count}`);
  assert.deepEqual(keys, ['1:2', '2:1', '1:3']);
});

test('emits standings only if they are the newest of their room or show', (context) => {
  const { player, socket, events } = new FakeBrowser(context).joinPlayer();
  for (const key of ['2:0:', '1:5:', '2:0:', '2:1:', '1:0:show', '2:1:', '3:1:']) {
    const [question, count, showId] = key.split(':');
    socket.deliver({ type: 'standings', question: +question, judgement_count: +count, show_id: showId || undefined });
  }
  const keys = events.standings.map(({ question, judgement_count, show_id }) => [question, judgement_count, show_id]);
  assert.deepEqual(
    keys.map((key) => key.join(':')),
    ['2:0:', '2:1:', '1:0:show', '3:1:'],
  );
  assert.equal(player.standings, events.standings.at(-1));
});

test('getRound restores the prompt, choice and late refusal from a recap', (context) => {
  const { player, socket, events } = new FakeBrowser(context).joinPlayer();
  socket.deliver({ type: 'recap', question: 1, prompt: 'Go', answer_window_ms: 500, choice: 'b', late: true });
  socket.deliverRuling();
  const expectedRound = {
    question: 1,
    prompt: 'Go',
    answerWindowMs: 500,
    eligible: true,
    answer: { choice: 'b' },
    refusalReason: 'late',
  };
  assert.deepEqual([player.getRound(1), player.getRound(2), events.prompt], [expectedRound, undefined, []]);
});

for (const cause of ['declined', 'window', 'cutoff']) {
  test(`reports the pass cause ${cause}, also after a reload`, (context) => {
    const browser = new FakeBrowser(context);
    const { player, socket, events } = browser.startRound({ answer_window_ms: 500 });
    if (cause === 'declined') player.pass();
    if (cause === 'cutoff') socket.deliver({ type: 'cutoff', question: 1, cutoff_us: 200_000 });
    browser.advanceTime(600);
    const reloaded = browser.joinPlayer();
    reloaded.socket.deliver({ type: 'recap', question: 1, prompt: 'Go' });
    assert.deepEqual([events.pass[0].cause, reloaded.player.getRound(1)?.passCause], [cause, cause]);
  });
}

test('a spectator reconnects after another tab joined with its token, and replaces no player', (context) => {
  const browser = new FakeBrowser(context);
  const sessions = [
    browser.joinPlayer(),
    browser.joinPlayer({ role: 'spectator' }),
    browser.joinPlayer({ role: 'spectator' }),
  ];
  for (const { player, socket, events } of sessions) {
    socket.closeFromServer();
    browser.advanceTime(300);
    browser.getLastSocket().acceptJoin({ role: events.welcome[0].role });
    assert.deepEqual([player.state, events.welcome.length], ['connected', 1]);
  }
});

test('joins again if the refused token has been renewed meanwhile', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket } = browser.joinPlayer();
  socket.closeFromServer(4002);
  browser.getLastSocket().completeHandshake();
  player.setToken('renewed');
  browser.getLastSocket().closeFromServer(4001, 'token_expired');
  assert.equal(player.state, 'reconnecting');
  browser.getLastSocket().completeHandshake();
  assert.equal(browser.getLastSocket().getSent('join')[0].token, 'renewed');
  browser.getLastSocket().closeFromServer(4001, 'token_expired');
  assert.equal(player.state, 'unauthorized');
});

test('ends as unauthorized if the join exceeds the frame limit', (context) => {
  const browser = new FakeBrowser(context);
  const { player, socket } = browser.joinPlayer();
  socket.closeFromServer(1009);
  browser.getLastSocket().completeHandshake();
  browser.getLastSocket().closeFromServer(1009);
  assert.equal(player.state, 'unauthorized');
});

test('emits no ruling again, however old its copy is', (context) => {
  const { socket, events } = new FakeBrowser(context).joinPlayer();
  for (let question = 1; question <= 100; question++) socket.deliverRuling(question);
  socket.deliverRuling(1);
  assert.equal(events.ruling.length, 100);
});

test('emits no ruling from before the session after a later one, but a missed one of its own', (context) => {
  const { socket, events } = new FakeBrowser(context).joinPlayer();
  for (const question of [2, 4, 1, 3]) socket.deliverRuling(question);
  assert.equal(events.ruling.map(({ question }) => question).join(), '2,4,3');
});
