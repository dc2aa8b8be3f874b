import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';
import { CAPITAL_QUESTION } from './support/questions.js';
import { Room } from './support/room.js';
import { joinScriptedPlayers } from './support/scripted-players.js';

test('a disqualification and a void reach the host, the players and the spectator screen', async ({
  host,
  room,
  joinPlayer,
  openPhone,
}) => {
  const [ada, bo] = [await joinPlayer('Ada'), await joinPlayer('Bo')];
  await host.openRoom(room.getHostUrl());
  await host.clickButton('Spectator screen');
  const screen = await openPhone(await host.getJoinUrl('spectators'));
  await screen.page.setViewportSize({ width: 1280, height: 720 });
  await checkLayout(host.page, 'host-spectator-link');
  await host.clickButton('Close');
  await room.openQuestion(CAPITAL_QUESTION);
  await expect(screen.page.locator('#seconds-left')).toHaveText(/\d\d s/);
  await checkLayout(screen.page, 'spectator-question');
  await ada.tapButton('Canberra');
  await expect(host.panel).toContainText('Answered1Waiting for1');
  await bo.page.waitForTimeout(500);
  await bo.tapButton('Canberra');
  await expect(screen.winner).toContainText('Ada');
  await checkLayout(screen.page, 'spectator-result');

  await host.getAnswerRow('Ada').click();
  await host.clickButton('Disqualify…');
  await host.submitReason('Used a second phone');
  await expect(host.verdict).toContainText(/Bo won.*Ada was disqualified: Used a second phone/s);
  await expect(bo.outcome).toContainText('You won!');
  await expect(screen.winner).toContainText('Bo');
  await ada.reloadPage();
  await expect(ada.outcome).toContainText('Disqualified');

  await host.clickButton('Void question 1');
  await host.submitReason('Wrong answer key');
  await expect(host.verdict).toContainText(/Voided: nobody wins.*Wrong answer key/s);
  for (const viewer of [bo, screen]) {
    await expect(viewer.outcome).toContainText('Question voided');
    await expect(viewer.winner).toBeHidden();
  }
});

test('the host voids an open question, removes a player and ends the quiz', async ({
  host,
  page,
  room,
  joinPlayer,
}) => {
  const [ada, bo] = [await joinPlayer('Ada'), await joinPlayer('Bo')];
  await room.openQuestion();
  await host.openRoom(room.getHostUrl());
  await host.endQuiz();
  await expect(host.dialog.getByRole('alert')).toHaveText('A question is still open. Wait for its result, or void it.');
  await host.clickButton('Cancel');
  await host.clickButton('Void question 1');
  await host.submitReason('Sent by mistake');
  await expect(ada.outcome).toContainText('Question voided');
  await expect(page.locator('#open-question')).toBeEnabled();

  await host.clickButton('Remove: Bo');
  await host.clickButton('Remove');
  await expect(bo.outcome).toContainText('The host removed you');
  await bo.page.reload();
  await expect(bo.outcome).toContainText('The host removed you');
  await host.clickButton('Unblock: Bo');
  await expect(page.locator('#players li').last()).toContainText('Boleft');
  await bo.reloadPage();

  await host.endQuiz();
  await expect(ada.outcome).toContainText('Quiz over');
  await expect(host.summary).toContainText('all results are final');
  await expect(host.questionText).toBeHidden();
  await checkLayout(page, 'host-ended');
});

test('the evidence of a buzzer question stays true while its winners are disqualified', async ({
  host,
  page,
  context,
  cluster,
}) => {
  // The allowance keeps a stall of the test machine from making a player silent.
  const room = new Room(
    cluster,
    (await cluster.callApi('POST', 'rooms', { min_allowance_ms: 5000, max_link_delay_ms: 5000 })).room_id,
  );
  await joinScriptedPlayers(context, room, [
    { playerId: 'Ada', reactionMs: 100, waitsForCutoff: true },
    { playerId: 'Bo', reactionMs: 400 },
    { playerId: 'Cut off', waitsForCutoff: true },
    { playerId: 'Silent' },
  ]);
  await host.openRoom(room.getHostUrl());
  await room.openQuestion({ answer_window_ms: 30_000, close_after: { answer_count: 1, trailing_ms: 0 } });
  await expect(host.verdict).toContainText('Ada won');
  await expect(host.panel).toContainText('By arrival order, Bo would have won.');
  await expect(host.getAnswerRow('Bo')).toContainText('Too far behind');

  await room.callApi('PUT', 'questions/1/disqualifications/Ada', { reason: 'test' });
  await expect(host.getAnswerRow('Bo')).toContainText('Next fastest after a disqualification');
  await host.getAnswerRow('Bo').click();
  await expect(host.dialog).toContainText(/Wins this question.*from 30 s to .*stopped waiting for 1 player/s);
  await checkLayout(page, 'host-buzzer-evidence');
  await host.clickButton('Disqualify…');
  await host.submitReason('Also a script');
  await expect(host.verdict).toContainText('No winner: no answer remains');
  await expect(host.getAnswerRow('Bo')).toContainText('disqualified');
  await expect(host.getAnswerRow('Cut off')).toContainText('cut off by a faster answer');
});

test('a judgement names its question and displays it, although another has opened', async ({ host, context, room }) => {
  await joinScriptedPlayers(context, room, [
    { playerId: 'Ada', reactionMs: 100 },
    { playerId: 'Bo', reactionMs: 400 },
  ]);
  await host.openRoom(room.getHostUrl());
  await room.openQuestion();
  await host.getAnswerRow('Ada').click();
  await host.clickButton('Disqualify…');
  await room.openQuestion();
  await expect(host.panel).toContainText('Question 2');
  await expect(host.dialog).toContainText('Disqualify Ada from question 1?');
  await host.submitReason('Script');
  await expect(host.panel).toContainText(/Question 1.*Bo won/s);
});

test('a player without an accepted answer can be disqualified', async ({ host, context, room }) => {
  await joinScriptedPlayers(context, room, [{ playerId: 'Silent' }]);
  await host.openRoom(room.getHostUrl());
  await room.openQuestion({ answer_window_ms: 100 });
  await host.getAnswerRow('Silent').click();
  await host.clickButton('Disqualify…');
  await host.submitReason('Late claim');
  await expect(host.verdict).toContainText('Silent was disqualified');
});

test('an open evidence dialog follows a judgement from another tab', async ({ host, context, room }) => {
  await joinScriptedPlayers(context, room, [{ playerId: 'Ada', reactionMs: 0 }]);
  await host.openRoom(room.getHostUrl());
  await room.openQuestion();
  await host.getAnswerRow('Ada').click();
  await expect(host.dialog).toContainText('Wins this question');
  await room.openQuestion();
  await room.callApi('PUT', 'questions/1/disqualifications/Ada', { reason: 'Other tab' });
  await expect(host.dialog).toContainText('The host disqualified this player: “Other tab”');
  await expect(host.dialog).not.toContainText('Wins this question');
  await expect(host.dialog.getByRole('button')).toHaveText(['Close']);
});

test('a late answer reaches the row with the verdict, and "End quiz" warns of it', async ({
  host,
  page,
  room,
  joinPlayer,
}) => {
  const ada = await joinPlayer('Ada');
  await ada.page.evaluate(() => {
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (data) {
      if (JSON.parse(`${data}`).type !== 'answer') return send.call(this, data);
      Reflect.set(window, 'sendAnswer', () => send.call(this, data));
    };
  });
  await room.openQuestion();
  await ada.tapBuzzer(0);
  await room.callApi('POST', 'questions/1/close');
  await host.openRoom(room.getHostUrl());
  // With the clock stopped, no cached row expires.
  await page.evaluate((timeMs) => void (performance.now = () => timeMs), await page.evaluate(() => performance.now()));
  await expect(host.getAnswerRow('Ada')).toContainText('No response had arrived');
  await host.clickButton('End quiz');
  await expect(host.dialog).toBeVisible();

  await ada.page.evaluate(() => Reflect.get(window, 'sendAnswer')());
  await expect(host.verdict).toContainText('which would have won');
  await expect(host.getAnswerRow('Ada')).toContainText('arrived after the question had closed');
  await host.clickButton('End quiz');
  await expect(host.dialog).toContainText(/Question 1: nobody won, but a late answer would have.*have changed/s);
  await checkLayout(page, 'host-end-warning');
  await host.clickButton('End quiz anyway');
  await expect(host.summary).toContainText('all results are final');
});
