import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';
import { PlayerPage } from './support/player-page.js';
/** @import { BrowserContext } from '@playwright/test' */
/** @import { Cluster } from './support/cluster.js' */

/** The page's limit of 3.5 s, one polling interval and a margin. */
const MAX_WARNING_DELAY_MS = 7000;

test.afterEach(({ cluster }) => cluster.restartKilledNodes());

/**
 * @param {BrowserContext} context
 * @param {Cluster} cluster
 */
async function openClusterPage(context, cluster) {
  const page = await context.newPage();
  await page.goto(`${cluster.nodes[0].http_url}/cluster#api_key=${encodeURIComponent(cluster.apiKey)}`);
  await expect(page.locator('#cluster-summary')).toContainText('Nodes up3 of 3');
  return page;
}

test('the pages move off a killed node with working links, and warn when a second one dies', async ({
  host,
  context,
  cluster,
  room,
  openPhone,
}) => {
  await host.openRoom(room.getHostUrl());
  await host.invitePlayer('Ada');
  expect(await host.getJoinUrl('Ada')).toContain(cluster.nodes[0].http_url);
  const clusterPage = await openClusterPage(context, cluster);
  await checkLayout(clusterPage, 'cluster');
  await host.page.bringToFront();
  await host.clickButton('Create a join code');
  await host.clickButton('Show on the spectator screen');
  await expect(host.page.getByRole('button', { name: 'Hide from the spectator screen' })).toBeVisible();

  cluster.killNode(cluster.nodes[0]);
  await expect(clusterPage.locator('#notices')).toContainText('moved to another node');
  await expect(clusterPage.locator('#cluster-summary')).toContainText('Nodes up2 of 3');
  await expect.poll(() => host.getJoinUrl('Ada')).not.toContain(cluster.nodes[0].http_url);
  await expect(host.notices.getByRole('link')).toHaveAttribute('href', new RegExp(`/host#room_id=${room.roomId}$`));
  const readProjectedAddress = async () => (await room.callApi('GET', 'message')).message.join.address;
  await expect.poll(readProjectedAddress).not.toContain(cluster.nodes[0].http_url);
  const ada = await openPhone(await host.getJoinUrl('Ada'));
  await expect(host.summary).toContainText('1 player connected');
  await Promise.all([ada.tapBuzzer(150), host.clickButton('Open question')]);
  await expect(host.verdict).toContainText('Ada won');
  await checkLayout(host.page, 'host-failover');

  cluster.killNode(cluster.nodes[1]);
  await expect(clusterPage.locator('#cluster-summary')).toContainText('Nodes up1 of 3');
  await expect(clusterPage.getByRole('heading', { level: 1 })).toContainText('Questions cannot run');
  await expect(clusterPage.locator('#cache-note')).toContainText('cached');
  await expect(clusterPage.locator('#health')).not.toContainText(/rounds continue/i);
  await expect(host.notices).toContainText('Questions cannot run');
  await checkLayout(host.page, 'host-no-quorum');
  await checkLayout(clusterPage, 'cluster-no-quorum');
  await clusterPage.setViewportSize({ width: 360, height: 740 });
  await checkLayout(clusterPage, 'cluster-phone');

  await cluster.restartKilledNodes();
  await expect(host.notices).toBeEmpty();
  await expect(clusterPage.locator('#notices')).toBeEmpty();
});

test('the host page does not fail over to addresses that it cannot reach', async ({ host, page, cluster, room }) => {
  /** @type {string[]} */
  const unreachablePaths = [];
  for (const node of cluster.nodes.slice(1)) {
    await page.route(`${node.http_url}/**`, (route) => unreachablePaths.push(new URL(route.request().url()).pathname));
  }
  await host.openRoom(room.getHostUrl());
  await page.route(`${cluster.nodes[0].http_url}/v1/rooms/*/tokens*`, (route) => route.fulfill({ status: 503 }), {
    times: 1,
  });

  await host.invitePlayer('Ada');

  expect(await host.getJoinUrl('Ada')).toContain(cluster.nodes[0].http_url);
  expect(new Set(unreachablePaths)).toEqual(new Set(['/healthz']));
});

test('a frozen node causes a warning within seconds, and then a failover', async ({ host, context, cluster, room }) => {
  await host.openRoom(room.getHostUrl());
  const clusterPage = await openClusterPage(context, cluster);
  const notices = [host.notices, clusterPage.locator('#notices')];
  process.kill(cluster.nodes[0].pid, 'SIGSTOP');
  try {
    await Promise.all(notices.map((notice) => expect(notice).not.toBeEmpty({ timeout: MAX_WARNING_DELAY_MS })));
    await expect(clusterPage.locator('#cluster-summary')).toContainText('Nodes up2 of 3');
    await expect(host.notices).toContainText('moved to another node');
  } finally {
    process.kill(cluster.nodes[0].pid, 'SIGCONT');
  }
  for (const notice of notices) await expect(notice).toBeEmpty();
});

test('a network outage loses no player or draft, and its messages go away afterward', async ({
  host,
  page,
  room,
  joinPlayer,
}) => {
  await joinPlayer('Ada');
  await room.createGrant('Bo');
  await host.openRoom(room.getHostUrl());
  await expect(host.invitedNames).toHaveText(['Bo']);
  await host.questionText.fill('Draft question');
  await page.route('**/v1/**', (route) => route.abort());
  await host.clickButton('Open question');
  await expect(host.notices).toContainText('may be out of date');
  await expect(page.getByRole('alert')).toContainText('The server did not confirm question 1');

  await page.unrouteAll();
  await expect(host.notices).toBeEmpty();
  await expect(page.getByRole('alert')).toHaveCount(0);
  await expect(page.locator('#player-panel bdi')).toHaveText(['Bo', 'Ada']);
  await expect(host.questionText).toHaveValue('Draft question');
});

test('a player page from a node without a primary dials the other nodes', async ({ page, cluster, room }) => {
  const joinUrl = await room.createJoinUrl('ada', cluster.nodes[0].http_url);
  cluster.nodes.slice(1).forEach((node) => cluster.killNode(node));
  const player = await PlayerPage.create(page);

  await page.goto(joinUrl);

  await expect.poll(() => new Set(player.socketUrls).size).toBe(3);
});
