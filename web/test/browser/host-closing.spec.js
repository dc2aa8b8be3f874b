import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';
import { CAPITAL_QUESTION } from './support/questions.js';
import { joinScriptedPlayers } from './support/scripted-players.js';

test('the host sees for whom a question waits, and closes it', async ({ context, host, room, joinPlayer }) => {
  const ada = await joinPlayer('Ada');
  await host.openRoom(room.getHostUrl());
  await joinScriptedPlayers(context, room, [{ playerId: '<b>Bo</b>' }]);
  await room.openQuestion({ ...CAPITAL_QUESTION, answer_window_ms: 60_000 });
  await ada.tapButton('Canberra');

  await expect(host.page.locator('#awaited-players')).toHaveText(
    /^No answer yet from <b>Bo<\/b>\. The wait ends in about \d+ s\.$/,
  );
  await checkLayout(host.page, 'host-awaited-players');
  await host.clickButton('Close now');
  await host.clickButton('Close question');

  await expect(host.verdict).toContainText(/Ada won.*incomplete.*The host closed the question.*1 player/s);
  await expect(host.page.locator('#awaited-players')).toBeHidden();
  await expect(host.page.getByRole('button', { name: 'Close now' })).toHaveCount(0);
  await expect(ada.outcome).toContainText('You won!');
  expect(await room.callApi('GET', 'questions/1/ruling')).toMatchObject({
    close_reason: 'closed_by_host',
    missing_count: 1,
    winner: 'Ada',
    winner_verified: false,
  });
});

test('a page that closes in the answer window is disconnected until it returns', async ({ host, room, joinPlayer }) => {
  const [ada] = [await joinPlayer('Ada'), await joinPlayer('Bo')];
  const joinUrl = ada.page.url();
  const players = host.page.locator('#players li');
  await room.openQuestion({ answer_window_ms: 120_000 });
  await host.openRoom(room.getHostUrl());
  await expect(ada.buzzer).toBeVisible();

  await ada.page.goto('about:blank');
  await expect(players).toHaveText([/Adadisconnected/, /Bojoined/]);
  await expect(host.summary).toContainText('1 player connected');

  await ada.joinRoom(joinUrl);
  await expect(players).toHaveText([/Adajoined/, /Bojoined/]);
  await expect(host.summary).toContainText('2 players connected');
});

test('every screen states an early close without a winner', async ({ host, room, joinPlayer, openPhone }) => {
  const ada = await joinPlayer('Ada');
  const screen = await openPhone(await room.createSpectatorUrl());
  await room.openQuestion({ prompt: { text: 'Which?', choices: ['Same', 'Same', 'Other'] } });
  await expect(ada.page.locator('.choice bdi')).toHaveText(['Same', 'Other']);
  await room.callApi('POST', 'questions/1/close');
  await host.openRoom(room.getHostUrl());

  await expect(host.verdict).toContainText(/No winner.*The host closed the question with 1 player missing/s);
  for (const viewer of [ada, screen])
    await expect(viewer.outcome).toContainText('The host closed this question early.');
  await checkLayout(ada.page, 'player-early-close');
});

for (const [action, method, path, expectedResult] of [
  ['an early close', 'POST', 'questions/1/close', 'The host closed this question early.'],
  ['a void', 'PUT', 'questions/1/void', 'Question voided'],
]) {
  test(`${action} stops the controls while its ruling is withheld`, async ({ room, joinPlayer, openPhone }) => {
    const ada = await joinPlayer('Ada');
    const screen = await openPhone(await room.createSpectatorUrl());
    await room.openQuestion({ ...CAPITAL_QUESTION, publish: 'on_release' });
    await expect(ada.page.locator('.choice:enabled')).toHaveCount(4);

    await room.callApi(method, path, method === 'PUT' ? { reason: 'Typo' } : undefined);
    await expect(ada.outcome).toContainText('Question closed');
    await expect(ada.page.locator('#controls button:enabled, #pass:visible')).toHaveCount(0);
    for (const viewer of [ada, screen]) {
      await expect(viewer.outcome).toContainText('Waiting for the result');
      await expect(viewer.page.locator('#seconds-left')).toBeHidden();
    }
    await checkLayout(ada.page, 'player-withheld-close');

    await room.callApi('POST', 'questions/1/release');
    await expect(ada.outcome).toContainText(expectedResult);
  });
}
