import { expect } from '@playwright/test';
import { checkLayout, PHONE_VIEWPORT, test } from './support/fixtures.js';
import { HostPage } from './support/host-page.js';
import { joinScriptedPlayers } from './support/scripted-players.js';

test('a wrong API key does not sign in', async ({ host, page, cluster }) => {
  await page.goto(`${cluster.nodes[0].http_url}/#api_key=wrong`);
  await expect(page.getByRole('alert')).toHaveText('The server rejected the API key.');
  await page.getByLabel('API key').fill('also-wrong');
  await Promise.all([page.waitForResponse('**/v1/cluster'), page.keyboard.press('Enter')]);
  await expect(page.getByRole('alert')).toHaveText('The server rejected the API key.');
  await expect(page.getByRole('button', { name: 'New room' })).toHaveCount(0);
  await checkLayout(page, 'host-sign-in');

  await page.getByLabel('API key').fill(` ${cluster.apiKey} `);
  await page.keyboard.press('Enter');
  await expect(page.getByRole('heading', { name: 'Rooms' })).toBeVisible();
  await host.clickButton('Sign out');
  await expect(page.getByLabel('API key')).toBeVisible();
});

test('a new room needs a confirmation, and double clicks create one', async ({ host, page, room }) => {
  const name = `Quiz after ${room.roomId}`;
  await host.openRoom(room.getHostUrl());
  await page.getByRole('button', { name: 'New room' }).dblclick();
  await expect(host.dialog).toContainText('You will leave the current quiz');
  await host.clickButton('Cancel');
  expect(page.url()).toContain(room.roomId);

  await host.clickButton('New room');
  await page.getByLabel('Room name').fill(name);
  await page.getByRole('button', { name: 'Create room' }).dblclick();
  await expect(page.getByRole('heading', { level: 1 })).toHaveText(name);
  await page.getByRole('link', { name: 'All rooms' }).click();
  await expect(page.locator('#rooms').getByRole('link', { name })).toHaveCount(1);
  await checkLayout(page, 'host-rooms');
});

for (const isStorageBlocked of [false, true]) {
  test.describe(`isStorageBlocked=${isStorageBlocked}`, () => {
    test.use({ isStorageBlocked });

    test('a reload keeps the draft, and a new tab gets rooms and players from the server', async ({
      host,
      page,
      context,
      cluster,
      room,
    }) => {
      await host.openRoom(room.getHostUrl());
      await host.invitePlayer('Ada');
      await host.invitePlayer('Bo');
      await expect(host.invitedNames).toHaveText(['Ada', 'Bo']);
      await host.questionText.fill('Draft question');
      await host.fillChoices(['Yes', 'No'], 'Yes');
      await page.getByLabel('First buzz').check();
      await page.reload();
      await expect(host.questionText).toHaveValue('Draft question');
      expect(await host.listChoices()).toEqual(['Yes', 'No', '']);
      await expect(page.getByLabel('Choice 1 is correct')).toBeChecked();
      await expect(page.getByLabel('First buzz')).toBeChecked();

      const secondHost = new HostPage(await context.newPage());
      await secondHost.page.goto(`${cluster.nodes[1].http_url}/host#api_key=${encodeURIComponent(cluster.apiKey)}`);
      await secondHost.page.getByRole('link', { name: room.roomId }).click();
      await expect(secondHost.invitedNames).toHaveText(['Ada', 'Bo']);
    });
  });
}

test('on a 300 ms link, names typed without a pause stay whole, and bad ones are refused in plain words', async ({
  host,
  page,
  room,
  startLinkProxy,
}) => {
  const link = await startLinkProxy();
  await host.openRoom(room.getHostUrl(link.origin));
  link.oneWayDelayMs = 150;
  const names = ['Christopher Montgomery-Jones', 'Christopher Montgomery-Smith', 'Elizabeth'];
  await host.playerName.pressSequentially(`${names.join('\n')}\nELIZABETH\n`, { delay: 15 });
  await expect(page.getByRole('alert')).toContainText('“Elizabeth” is already in this room');
  await expect(host.invitedNames).toHaveText(names);
  expect(
    await page
      .locator('#invitations strong')
      .evaluateAll((labels) => labels.map((label) => label.scrollWidth - label.clientWidth)),
  ).toEqual([0, 0, 0]);

  await host.invitePlayer('x'.repeat(65));
  await expect(page.getByRole('alert').last()).toContainText('The name is too long');
  await page.getByRole('button', { name: 'Edit' }).last().click();
  await expect(host.playerName).toHaveValue('x'.repeat(65));
  expect((await room.callApi('GET', 'players')).players).toHaveLength(3);
});

test('a blank question without a correct choice in an empty room needs a confirmation', async ({
  host,
  page,
  room,
}) => {
  await host.openRoom(room.getHostUrl());
  await host.questionText.fill(' ');
  await host.fillChoices(['Yes', 'No']);
  await page.getByLabel('First buzz').check();
  await host.clickButton('Open question');
  await expect(host.dialog).toContainText(/has no text.*No choice is marked as correct.*No player is connected/s);
  await checkLayout(page, 'host-warnings');
  await host.clickButton('Cancel');
  expect((await room.fetchStatus()).last_question).toBe(0);

  await host.clickButton('Open question');
  await host.clickButton('Open anyway');
  await expect(host.panel).toContainText(/Question 1 · first buzz.*No winner/s);
  await expect.poll(() => host.listChoices()).toEqual(['', '']);
});

test('two host pages that submit together open one question, and the other keeps its draft', async ({
  context,
  room,
}) => {
  const hosts = [];
  for (const text of ['First host', 'Second host']) {
    const host = await new HostPage(await context.newPage()).openRoom(room.getHostUrl());
    await host.questionText.fill(text);
    await host.clickButton('Open question'); // The warning about the empty room holds the request back.
    hosts.push(host);
  }
  await hosts[0].clickButton('Open anyway');
  await expect(hosts[0].panel).toContainText('First host');
  await hosts[1].clickButton('Open anyway');

  await expect(hosts[1].page.getByRole('alert')).toContainText('Another question opened first');
  await expect(hosts[1].questionText).toHaveValue('Second host');
  expect((await room.fetchStatus()).last_question).toBe(1);
});

test('a zero-width space makes neither a name nor a second player', async ({ host, page, room }) => {
  await host.openRoom(room.getHostUrl());
  await host.invitePlayer('\u200b');
  await expect(page.getByRole('alert')).toHaveText('The name cannot be blank.');
  await host.invitePlayer('Ada\u200b');
  await host.invitePlayer('A\u200bda');
  await expect(page.getByRole('alert')).toContainText('“Ada” is already in this room');
  expect((await room.callApi('GET', 'players')).players).toMatchObject([{ player_id: 'Ada' }]);
});

test('on a phone, pasted lines become literal choices, and the countdown and the result are in view', async ({
  host,
  page,
  context,
  room,
}) => {
  await page.setViewportSize(PHONE_VIEWPORT);
  await joinScriptedPlayers(context, room, [{ playerId: 'Silent' }]);
  await host.openRoom(room.getHostUrl());
  await host.questionText.fill('What is the capital of Australia?');
  const choices = ['A. Lincoln', 'B. Obama', '*NSYNC'];
  await host.choiceFields.first().evaluate((input, text) => {
    const event = Object.assign(new Event('paste', { cancelable: true }), { clipboardData: { getData: () => text } });
    input.dispatchEvent(event);
  }, choices.join('\r\n'));
  await page.getByLabel('Choice 2 is correct').check();
  await page.getByLabel('Time limit').press('Control+a');
  await page.keyboard.type('120');
  await checkLayout(page, 'host-phone-form');
  await host.clickButton('Open question');

  const countdown = page.locator('#question-progress');
  await expect(countdown).toBeInViewport({ ratio: 0.99 });
  await expect(host.panel.getByRole('heading', { name: 'Australia' })).toBeInViewport();
  expect((await room.callApi('GET', 'questions/1')).body).toMatchObject({
    prompt: { choices },
    correct_choices: ['B. Obama'],
  });
  await room.callApi('PUT', 'questions/1/void', { reason: 'test' });
  await expect(host.verdict).toBeInViewport({ ratio: 0.99 });

  await page.evaluate(() => scrollTo(0, 0));
  await room.callApi('PUT', 'questions/2', { prompt: 'From another host', answer_window_ms: 120_000 });
  await expect(countdown).toBeInViewport({ ratio: 0.99 });
  await checkLayout(page, 'host-phone-countdown');
});
