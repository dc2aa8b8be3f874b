import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';
import { joinScriptedPlayers } from './support/scripted-players.js';

test('a dialog offers no cancellation once its request is sent', async ({ host, page, room }) => {
  await room.openQuestion();
  await host.openRoom(room.getHostUrl());
  await page.evaluate(() => {
    const sendRequest = fetch;
    const release = new Promise((resolve) => Reflect.set(window, 'releaseRequest', resolve));
    window.fetch = async (url, options) => {
      if (options?.method !== 'PUT') return sendRequest(url, options);
      await release;
      return new Response('<h1>Error</h1>', { status: 500 });
    };
  });
  await host.clickButton('Void question 1');
  await host.dialog.getByLabel('Reason').fill('Mistake');
  await expect(host.dialog.getByRole('button')).toHaveText(['Cancel', 'Void']);
  await host.clickButton('Void');
  await expect(host.dialog.getByRole('status')).toContainText(/Sent.*does not cancel/);
  await expect(host.dialog.getByRole('button')).toHaveText(['Close', 'Void']);
  await checkLayout(page, 'host-pending-dialog');

  await page.evaluate(() => Reflect.get(window, 'releaseRequest')());
  await expect(host.dialog.getByRole('status')).toContainText('may still take effect');
  await expect(host.dialog.getByRole('button')).toHaveText(['Close', 'Void']);
});

test('a second reason for one void is reported as not saved', async ({ host, room }) => {
  await room.openQuestion();
  await room.waitForRuling();
  await host.openRoom(room.getHostUrl());
  await host.clickButton('Void question 1');
  await room.callApi('PUT', 'questions/1/void', { reason: 'First' });
  await host.dialog.getByLabel('Reason').fill('Second');
  await host.clickButton('Void');
  await expect(host.dialog.getByRole('alert')).toContainText('“First”. Yours was not saved.');
});

test('"End quiz" warns of a blocked leader', async ({ host, context, room }) => {
  await joinScriptedPlayers(context, room, [{ playerId: 'Ada', reactionMs: 0 }]);
  await room.openQuestion({ points: { win: 1 } });
  await room.waitForRuling();
  await room.callApi('PUT', 'bans/Ada', { reason: 'Script' });
  await host.openRoom(room.getHostUrl());
  await expect(host.standings).toHaveText([/Ada.*blocked.*1 point/]);
  await host.clickButton('End quiz');
  await expect(host.dialog).toContainText('Ada is blocked, but wins the quiz');
});

test('the second click of a double click on a player’s button opens no dialog', async ({ host, page, room }) => {
  await room.createGrant('Ada');
  await room.createGrant('Bo');
  await host.openRoom(room.getHostUrl());
  await page
    .getByRole('button', { name: 'Remove: Ada' })
    .evaluate((button) => button.dispatchEvent(new MouseEvent('click', { detail: 2, bubbles: true })));
  await expect(host.dialog).toHaveCount(0);
  await host.clickButton('Remove: Bo');
  await expect(host.dialog).toContainText('Remove Bo?');
});

test('the grading dialog rejects an unticked spelling that the server would equate', async ({
  host,
  context,
  room,
}) => {
  await joinScriptedPlayers(context, room, [
    { playerId: 'Ada', reactionMs: 0, choice: 'ano' },
    { playerId: 'Bo', reactionMs: 1, choice: 'año', delayMs: 20 },
  ]);
  await room.openQuestion({ prompt: { text: 'Year?', input: 'text' }, grading: 'host', points: { win: 1 } });
  await host.openRoom(room.getHostUrl());
  expect(await host.downloadFile('Download all answers')).toContain('Bo,año,1,not_graded');
  await host.clickButton('Grade the answers');
  await host.dialog.getByLabel('año').check();
  await host.clickButton('Grade');
  await expect(host.verdict).toContainText('Bo won');
});
