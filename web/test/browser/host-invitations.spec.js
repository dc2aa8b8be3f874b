import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';

test('a pasted list invites each line, and a refused name does not merge with the next', async ({
  host,
  page,
  room,
}) => {
  await host.openRoom(room.getHostUrl());
  await host.invitePlayer('Sam\r\nAda\tLovelace\n\n Bo \nSAM\nSmith, John\n');
  await expect(host.invitedNames).toHaveText(['Ada Lovelace', 'Bo', 'Sam', 'Smith, John']);
  await host.playerName.pressSequentially('Sam\nTara\n');
  await expect(host.invitedNames.last()).toHaveText('Tara');
  await expect(page.getByRole('alert')).toHaveText([/“SAM” was not invited/, /“Sam” was not invited/]);
  await checkLayout(page, 'host-refused-names');
  await host.clickButton('Dismiss');
  await expect(page.getByRole('alert')).toHaveCount(1);
});

test('the host decides whether a line with commas is one name', async ({ host, room }) => {
  await host.openRoom(room.getHostUrl());
  await host.invitePlayer('Ada, Bo; Cy');
  await expect(host.dialog).toContainText('Are these 3 players?');
  await host.dialog.getByRole('button', { name: 'Invite' }).click();
  await expect(host.invitedNames).toHaveText(['Ada', 'Bo', 'Cy']);
  await host.invitePlayer('Eats, Shoots');
  await host.dialog.getByLabel('this is one name').check();
  await host.dialog.getByRole('button', { name: 'Invite' }).click();
  await expect(host.invitedNames).toHaveText(['Ada', 'Bo', 'Cy', 'Eats, Shoots']);
});

test('no QR code moves when a player joins or is invited', async ({ host, page, room, openPhone }) => {
  await host.openRoom(room.getHostUrl());
  await host.invitePlayer('Bo\nCy\nDi\nEd');
  const getOffset = () =>
    page.getByRole('img', { name: 'QR code for Ed' }).evaluate((code) => {
      const [bounds, listBounds] = [code, code.closest('ul')].map((element) => element?.getBoundingClientRect());
      return [Number(bounds?.x) - Number(listBounds?.x), Number(bounds?.y) - Number(listBounds?.y)].map(Math.round);
    });
  const expectedOffset = await getOffset();
  for (const name of ['Bo', 'Cy', 'Di']) await openPhone(await host.getJoinUrl(name));
  await host.invitePlayer('Ada');
  await expect(page.locator('#invitations svg')).toHaveCount(2);
  await expect(host.invitedNames).toHaveText(['Bo', 'Cy', 'Di', 'Ed', 'Ada']);
  expect(await getOffset()).toEqual(expectedOffset);
  await checkLayout(page, 'host-invitations');
});
