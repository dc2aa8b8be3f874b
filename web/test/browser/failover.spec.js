import { expect } from '@playwright/test';
import { test } from './support/fixtures.js';
import { PlayerPage } from './support/player-page.js';

test.afterEach(({ cluster }) => cluster.restartKilledNodes());

test('a gateway killed with the winning answer unread leaves one answer each and no better time', async ({
  cluster,
  room,
  joinPlayer,
}) => {
  const { primary } = await room.fetchStatus();
  const [gateway] = cluster.nodes.filter((node) => node.node_id === primary);
  const [ada, bo] = [await joinPlayer('ada', gateway.http_url), await joinPlayer('bo', gateway.http_url)];
  await room.openQuestion();
  await Promise.all([ada.buzzer.hover(), bo.buzzer.hover()]);
  const displayedAtMs = performance.now();

  process.kill(gateway.pid, 'SIGSTOP');
  await ada.tapBuzzer(200).finally(() => cluster.killNode(gateway));
  await expect(ada.outcome).toContainText('Answer saved');
  await expect(bo.connection).toHaveText('Connected');
  const minReactionMs = performance.now() - displayedAtMs;
  await bo.tapButton('Buzz');

  const { ranking } = await room.waitForRuling();
  await expect(ada.outcome).toContainText('You won!');
  await expect(bo.outcome).toContainText('Rank 2 of 2');
  expect(ranking.map((entry) => entry.reaction_us)).toEqual([...ada.getSentReactionsUs(), ...bo.getSentReactionsUs()]);
  expect(ranking[1].reaction_us).toBeGreaterThan(minReactionMs * 1000);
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
  await ada.tapButton('Buzz');

  await expect(ada.outcome).toContainText('You won!');
  await expect.poll(() => ada.countMainConnections()).toBe(2);
  expect((await room.waitForRuling()).ranking.map((entry) => entry.reaction_us)).toEqual(ada.getSentReactionsUs());
});

test('two tabs with one spectator link both outlast their node', async ({ cluster, room, openPhone }) => {
  const { tokens } = await room.callApi('POST', 'tokens', { player_ids: ['screen'], role: 'spectator' });
  const joinUrl = `${cluster.nodes[0].http_url}/play#token=${tokens[0].token}`;
  const first = await openPhone(joinUrl);
  const second = await (await PlayerPage.create(await first.page.context().newPage())).joinRoom(joinUrl);

  cluster.killNode(cluster.nodes[0]);
  for (const screen of [first, second]) {
    await expect.poll(() => screen.receivedMessages.filter(({ type }) => type === 'welcome').length).toBeGreaterThan(1);
  }
  await room.openQuestion();
  for (const screen of [first, second]) await expect(screen.outcome).toContainText('Nobody won this question');
});

test('a page whose node is killed continues on its standby', async ({ cluster, room, joinPlayer }) => {
  const ada = await joinPlayer('ada');
  await ada.waitForStandby();
  await room.openQuestion();
  await ada.buzzer.hover();

  cluster.killNode(cluster.nodes[0]);
  await ada.tapButton('Buzz');

  await expect(ada.outcome).toContainText('You won!');
  expect(ada.sentMessages).toContainEqual({ type: 'promote' });
  const [, standbyNode, nextMainNode] = ada.listWelcomedNodes();
  expect(nextMainNode).toBe(standbyNode);
  expect((await room.waitForRuling()).ranking.map((entry) => entry.reaction_us)).toEqual(ada.getSentReactionsUs());
});
