import { setTimeout as sleep } from 'node:timers/promises';
import { expect } from '@playwright/test';
import { test } from './support/fixtures.js';
import { PlayerPage } from './support/player-page.js';
import { UnmanagedTab } from './support/unmanaged-tab.js';

test('a reload at every stage and a double click leave one answer and no better time', async ({ room, joinPlayer }) => {
  const [ada, bo] = [await joinPlayer('ada'), await joinPlayer('bo')];
  await ada.reloadPage();
  await room.openQuestion();
  await ada.buzzer.hover();
  const displayedAtMs = performance.now();
  await sleep(1000);
  await ada.reloadPage();
  const minReactionMs = performance.now() - displayedAtMs;
  await ada.buzzer.dblclick();
  await expect(ada.outcome).toContainText('Answer saved');

  await ada.reloadPage();
  await expect(ada.outcome).toContainText('Answer saved');
  await expect(ada.buzzer).toBeDisabled();
  await bo.tapButton('Pass');
  const { ranking } = await room.waitForRuling();
  await ada.reloadPage();

  await expect(ada.outcome).toContainText('You won!');
  expect(ranking.map((entry) => entry.reaction_us)).toEqual(ada.getSentReactionsUs());
  expect(ranking[0].reaction_us).toBeGreaterThan(minReactionMs * 1000);
});

test('a reload on a link that became slower gives no better time', async ({ room, joinPlayer, startLinkProxy }) => {
  const link = await startLinkProxy();
  const ada = await joinPlayer('ada', link.origin);
  const bo = await joinPlayer('bo');
  await room.openQuestion();
  await ada.buzzer.hover();
  const displayedAtMs = performance.now();
  link.oneWayDelayMs = 400;
  await ada.reloadPage();
  await ada.buzzer.hover();
  const minReactionMs = performance.now() - displayedAtMs;
  await ada.tapButton('Buzz');
  await expect(ada.outcome).toContainText('Answer saved');
  await bo.tapButton('Pass');

  expect((await room.waitForRuling()).ranking[0].reaction_us).toBeGreaterThan(minReactionMs * 1000);
});

test('an answer that was lost in transit is delivered after a reload', async ({ room, joinPlayer, startLinkProxy }) => {
  const link = await startLinkProxy();
  const ada = await joinPlayer('ada', link.origin);
  await room.openQuestion();
  await ada.buzzer.hover();
  link.isDropping = true;
  await ada.tapButton('Buzz');
  await expect(ada.outcome).toContainText('Sending');
  await sleep(100);
  link.isDropping = false;
  await ada.reloadPage();

  await expect(ada.outcome).toContainText('You won!');
  expect((await room.waitForRuling()).ranking.map((entry) => entry.reaction_us)).toEqual(ada.getSentReactionsUs());
});

for (const scope of ['tab', 'device']) {
  test(`a second ${scope} takes the seat, stops the first and gets no better time`, async ({
    cluster,
    room,
    joinPlayer,
  }) => {
    const first = await joinPlayer('ada');
    await room.openQuestion();
    await first.buzzer.hover();
    const displayedAtMs = performance.now();
    await sleep(1000);
    const second =
      scope === 'tab'
        ? await (await PlayerPage.create(await first.page.context().newPage())).joinRoom(first.page.url())
        : await joinPlayer('ada', cluster.nodes[1].http_url);

    await expect(first.connection).toHaveText('Playing elsewhere');
    await expect(first.buzzer).toBeHidden();
    const minReactionMs = performance.now() - displayedAtMs;
    await second.tapBuzzer(100);

    const { ranking } = await room.waitForRuling();
    expect(ranking).toHaveLength(1);
    expect(ranking[0].reaction_us).toBeGreaterThan(minReactionMs * 1000);
    expect(first.countMainConnections()).toBe(1);
    expect(first.getSentReactionsUs()).toEqual([]);
  });
}

test('a hidden tab is timed from the receipt of the prompt', async ({ browser, browserName, room }) => {
  test.skip(browserName !== 'chromium', 'UnmanagedTab needs the DevTools protocol');
  const tab = await UnmanagedTab.open(browser, await room.createJoinUrl('ada'));
  await expect.poll(() => tab.getText('connection')).toBe('Connected');
  await tab.hide();
  await expect.poll(() => tab.evaluate('document.visibilityState')).toBe('hidden');
  await room.openQuestion();
  await expect.poll(() => tab.getText('prompt')).toBe('Prompt 1');
  const receivedAtMs = performance.now();
  await sleep(500);
  await tab.show();
  await tab.evaluate('new Promise(requestAnimationFrame)');
  const minReactionMs = performance.now() - receivedAtMs;
  await tab.pressSpace();

  const { ranking } = await room.waitForRuling();
  expect(ranking).toHaveLength(1);
  expect(ranking[0].reaction_us).toBeGreaterThan(minReactionMs * 1000);
  await tab.close();
});

test('a frozen tab does not delay the room past its deadline, and catches up', async ({
  browser,
  browserName,
  room,
  joinPlayer,
}) => {
  test.skip(browserName !== 'chromium', 'UnmanagedTab needs the DevTools protocol');
  // A node that hears no player at all suspects its own outage, and waits longer.
  const bo = await joinPlayer('bo');
  const tab = await UnmanagedTab.open(browser, await room.createJoinUrl('ada'));
  await expect.poll(() => tab.getText('connection')).toBe('Connected');
  await sleep(8000); // After a period without clients, the shard's clock stays stopped for up to 7 s.
  await tab.hide();
  await tab.setLifecycleState('frozen');
  await room.openQuestion({ answer_window_ms: 1000 });
  const openedAtMs = performance.now();
  expect((await room.waitForRuling()).ranking).toEqual([]);
  expect(performance.now() - openedAtMs, 'answer_window_ms + max_link_delay_ms').toBeLessThan(4000);
  await sleep(4000); // The server marks the player as away.

  await tab.setLifecycleState('active');
  await tab.show();
  await expect.poll(() => tab.getText('outcome-detail')).toContain('closed without an answer');
  await room.openQuestion();
  await expect.poll(() => tab.getText('prompt')).toBe('Prompt 2');
  await tab.evaluate('new Promise(requestAnimationFrame)');
  await tab.pressSpace();
  await bo.tapButton('Pass');
  expect((await room.waitForRuling()).winner).toBe('ada');
  await tab.close();
});

test('wall-clock steps of one hour during a question change no ranking', async ({ room, joinPlayer }) => {
  const [ada, bo] = [await joinPlayer('ada'), await joinPlayer('bo')];
  await room.openQuestion();
  for (const { player, stepMs } of [
    { player: ada, stepMs: 3_600_000 },
    { player: bo, stepMs: -3_600_000 },
  ]) {
    await player.buzzer.hover();
    await player.page.evaluate((offsetMs) => {
      const getEpochMs = Date.now;
      Date.now = () => getEpochMs() + offsetMs;
    }, stepMs);
    if (player === bo) await bo.waitUntilSlowerThan(ada);
    await player.tapBuzzer(500);
  }
  expect((await room.waitForRuling()).ranking.map((entry) => entry.player_id)).toEqual(['ada', 'bo']);
});

test('a closed page is awaited only for the time of a reload', async ({ cluster, room, joinPlayer }) => {
  const countUnloadTimeouts = async () => {
    const headers = { Authorization: `Bearer ${cluster.apiKey}` };
    const texts = await Promise.all(
      cluster.nodes.map(async ({ http_url }) => (await fetch(`${http_url}/metrics`, { headers })).text()),
    );
    return texts.reduce(
      (sum, text) => sum + Number(/^fairbuzz_player_timeouts_total\{.*cause="closed".*\} (.+)$/m.exec(text)?.[1]),
      0,
    );
  };
  const initialCount = await countUnloadTimeouts();
  const [ada] = [await joinPlayer('ada'), await joinPlayer('bo')];
  await ada.waitForStandby();
  await room.openQuestion({ answer_window_ms: 1500 });
  const openedAtMs = performance.now();
  await ada.page.goto('about:blank');
  const ruling = await room.waitForRuling();
  expect(ada.sentMessages.map(({ type }) => type)).not.toContain('pass');
  expect(ruling).toMatchObject({ close_reason: 'players_away', missing_count: 1 });
  // A reload gets 7.3 s. A silent player without a standby would get 11.2 s.
  expect(performance.now() - openedAtMs).toBeGreaterThan(7000);
  expect(performance.now() - openedAtMs).toBeLessThan(11_200);
  // A reset would get 8.2 s, with the cause `lost`.
  expect(await countUnloadTimeouts()).toBeGreaterThan(initialCount);
});

for (const action of ['navigate', 'close']) {
  test(`pages that ${action} together leave a winner`, async ({ room, joinPlayer }) => {
    const [ada, bo] = [await joinPlayer('ada'), await joinPlayer('bo')];
    await room.openQuestion({ answer_window_ms: 10_000 });
    await ada.tapButton('Buzz');
    await expect(ada.outcome).toContainText('Answer saved');
    await Promise.all(
      [ada, bo].map(({ page }) =>
        action === 'close' ? page.close({ runBeforeUnload: true }) : page.goto('about:blank'),
      ),
    );

    expect((await room.waitForRuling()).winner).toBe('ada');
  });
}
