import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';

test.afterEach(({ cluster }) => cluster.restartKilledNodes());

test('a gateway killed with the winning answer unread leaves one answer each and no better time', async ({
  page,
  cluster,
  room,
  joinPlayer,
}) => {
  const { primary } = await room.fetchStatus();
  const gatewayIndex = cluster.nodes.findIndex((node) => node.node_id === primary);
  const [gateway, survivor] = [cluster.nodes[gatewayIndex], cluster.nodes[(gatewayIndex + 1) % 3]];
  await page.goto(`${survivor.http_url}/cluster#api_key=${encodeURIComponent(cluster.apiKey)}`);
  await expect(page.locator('#cluster-summary')).toContainText('Nodes up3 of 3');
  const [ada, bo] = [await joinPlayer('ada', gateway.http_url), await joinPlayer('bo', gateway.http_url)];
  await room.openQuestion();
  await Promise.all([ada.buzzer.hover(), bo.buzzer.hover()]);
  const displayedAtMs = performance.now();

  process.kill(gateway.pid, 'SIGSTOP');
  await ada.tapBuzzer(200).finally(() => cluster.killNode(gateway));
  await expect(ada.outcome).toContainText('Answer saved');
  await expect(bo.connection).toHaveText('Connected');
  const minReactionMs = performance.now() - displayedAtMs;
  await bo.buzzer.tap();

  const { ranking } = await room.waitForRuling();
  await expect(ada.outcome).toContainText('You won!');
  await expect(bo.outcome).toContainText('Rank 2 of 2');
  expect(ranking.map((entry) => entry.reaction_us)).toEqual([...ada.getSentReactionsUs(), ...bo.getSentReactionsUs()]);
  expect(ranking[1].reaction_us).toBeGreaterThan(minReactionMs * 1000);

  await expect(page.locator('#nodes li').first()).toContainText(`${gateway.node_id}down`);
  await expect(page.locator('#risks')).toBeVisible();
  await checkLayout(page, 'cluster');
  await page.setViewportSize({ width: 360, height: 740 });
  await checkLayout(page, 'cluster-phone');
});

test('an answer on a silent connection is delivered through a hedged connection', async ({
  room,
  joinPlayer,
  startLinkProxy,
}) => {
  const link = await startLinkProxy();
  const ada = await joinPlayer('ada', link.origin);
  await room.openQuestion();
  await ada.buzzer.hover();
  link.isDropping = true;
  await ada.buzzer.tap();

  await expect(ada.outcome).toContainText('You won!');
  expect(ada.socketUrls).toHaveLength(2);
  expect((await room.waitForRuling()).ranking.map((entry) => entry.reaction_us)).toEqual(ada.getSentReactionsUs());
});
