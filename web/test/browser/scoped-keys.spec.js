import { expect } from '@playwright/test';
import { test } from './support/fixtures.js';

test('a key with a namespace signs in, and creates a room there', async ({ host, page, cluster }) => {
  const url = cluster.nodes[0].http_url;
  const secret = await cluster.addKey(`team-${Date.now()}`, '--scopes=host', '--namespace=team');
  const headers = { Authorization: `Bearer ${secret}` };
  for (const node of cluster.nodes) {
    const readStatus = async () => (await fetch(`${node.http_url}/v1/feeds`, { headers })).status;
    await expect.poll(readStatus, { timeout: 30_000 }).toBe(200);
  }

  await page.goto(`${url}/#api_key=${secret}`);
  await host.clickButton('New room');
  await page.getByLabel('Room name').fill('Team quiz');
  await host.clickButton('Create room');

  await expect(page.getByRole('heading', { level: 1 })).toHaveText('Team quiz');
  expect(page.url()).toContain('-team-');
});

test('a read-only key gets no write control in a room', async ({ host, page, cluster, room }) => {
  const secret = await cluster.addKey(`reader-${Date.now()}`, '--scopes=read,metrics');
  const headers = { Authorization: `Bearer ${secret}` };
  for (const node of cluster.nodes) {
    const readStatus = async () => (await fetch(`${node.http_url}/v1/feeds`, { headers })).status;
    await expect.poll(readStatus, { timeout: 30_000 }).toBe(200);
  }
  await room.createGrant('Ada');
  await room.openQuestion();

  await host.openRoom(
    `${cluster.nodes[0].http_url}/host#${new URLSearchParams({ api_key: secret, room_id: room.roomId })}`,
  );

  await expect(host.panel).toContainText('Prompt 1');
  await expect(page.locator('#players')).toContainText('Ada');
  await expect(page.getByRole('button', { name: /Open question|Void|Remove|End quiz|Invite/ })).toHaveCount(0);
});
