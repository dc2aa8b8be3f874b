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

test('a device keeps its name at another port of the same host', async ({ cluster, room, createPhone }) => {
  const { code } = await room.callApi('PUT', 'join-code', {});
  const [firstUrl, secondUrl] = cluster.nodes.map(({ http_url }) => `${http_url}/play#code=${code}`);
  const ada = await createPhone();
  await ada.page.goto(firstUrl);
  await enterName(ada, 'Ada');
  await expect(ada.connection).toHaveText('Connected');

  await ada.joinRoom(secondUrl);
  await expect(ada.page.locator('#player-id')).toHaveText('Ada');
});

test('valid codes are accepted while wrong codes exhaust the limit', async ({ browserName, cluster }) => {
  test.skip(browserName !== 'chromium', 'The test uses no browser.');
  // The last node creates the codes, so the first one has never served them.
  const rooms = await Promise.all(Array.from({ length: 10 }, () => cluster.callApi('POST', 'rooms', {})));
  const codes = await Promise.all(rooms.map(({ room_id }) => cluster.callApi('PUT', `rooms/${room_id}/join-code`, {})));
  // A scrape returns once the node's replicas have applied every committed entry.
  await fetch(`${cluster.nodes[0].http_url}/metrics`, { headers: { Authorization: `Bearer ${cluster.apiKey}` } });
  async function sendJoin(/** @type {string} */ code) {
    const body = JSON.stringify({ code, name: 'Ada', device_key: 'a'.repeat(16) });
    return (await (await fetch(`${cluster.nodes[0].http_url}/v1/join`, { method: 'POST', body })).json()).code;
  }
  const sendWrongCodes = () =>
    Promise.all(Array.from({ length: 50 }, (_, index) => sendJoin(`0${10_000_000 + index}`)));

  for (const { code } of codes) {
    await expect.poll(sendWrongCodes, { intervals: [0], timeout: 60_000 }).toContain('overloaded');
    expect(await sendJoin(code), 'the error code').toBeUndefined();
  }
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
