import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';
/** @import { PlayerPage } from './support/player-page.js' */

/**
 * @param {PlayerPage} player
 * @param {string} name
 */
async function enterName(player, name) {
  await player.page.getByLabel('Your name').fill(name);
  await player.page.getByRole('button', { name: 'Join' }).click();
}

test('players join with the room’s link or code, until the host locks it or removes them', async ({
  host,
  page,
  room,
  createPhone,
  openPhone,
}) => {
  await host.openRoom(room.getHostUrl());
  await host.clickButton('Create a join code');
  const url = await host.getJoinUrl('the room');
  const [ada, bo] = [await createPhone(), await createPhone()];
  await ada.page.goto(url);
  await expect(ada.page.getByLabel('Your name')).toBeVisible();
  await expect(ada.page.getByLabel('Join code')).toBeHidden();
  await checkLayout(ada.page, 'player-join');
  await enterName(ada, 'Ada');
  await expect(ada.connection).toHaveText('Connected');
  expect(ada.page.url()).toBe(url);

  const screen = await openPhone(await room.createSpectatorUrl());
  await screen.page.setViewportSize({ width: 1280, height: 720 });
  await host.clickButton('Show on the spectator screen');
  const qrCode = screen.page.getByRole('img', { name: 'QR code for the room' });
  await expect(qrCode).toBeInViewport({ ratio: 0.99 });
  await checkLayout(screen.page, 'spectator-join');
  await checkLayout(page, 'host-join-code');
  await bo.page.goto(url.split('#')[0]);
  await bo.page
    .getByLabel('Join code')
    .fill((await screen.page.locator('#join-details strong').innerText()).toLowerCase());
  await enterName(bo, 'ADA');
  await expect(bo.page.getByRole('alert')).toContainText('is taken');

  await host.clickButton('Lock');
  await expect(qrCode).toBeHidden();
  await enterName(bo, 'Bo');
  await expect(bo.page.getByRole('alert')).toContainText('locked this room');
  await ada.page.goto('about:blank');
  await ada.joinRoom(url);
  await expect(ada.page.locator('#player-id')).toHaveText('Ada');
  await host.clickButton('Unlock');
  await expect(page.getByRole('button', { name: 'Lock', exact: true })).toBeVisible();
  await enterName(bo, 'Bo');
  await expect(page.locator('#players li')).toHaveText([/Adajoined/, /Bojoined/]);

  await host.clickButton('Remove: Bo');
  await host.clickButton('Remove');
  await expect(bo.outcome).toContainText('The host removed you');
  await host.clickButton('Delete the code');
  await host.dialog.getByRole('button', { name: 'Delete' }).click();
  await expect(page.getByRole('button', { name: 'Create a join code' })).toBeVisible();
  await ada.reloadPage();
});

test('a message reaches phones between questions, as text, until it is cleared', async ({
  host,
  page,
  room,
  joinPlayer,
}) => {
  const ada = await joinPlayer('Ada');
  const message = ada.page.locator('#message');
  await host.openRoom(room.getHostUrl());
  await page.getByLabel('Message to all screens').fill('<b>Break</b> until 9');
  await host.clickButton('Send');
  await expect(message).toHaveText('<b>Break</b> until 9');
  await room.openQuestion();
  await expect(message).toBeHidden();
  await ada.tapButton('Pass');
  await room.waitForRuling();
  await ada.reloadPage();
  await expect(message).toBeVisible();
  await host.clickButton('Clear');
  await expect(message).toBeHidden();
});
