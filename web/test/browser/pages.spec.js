import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';

const PHONE_VIEWPORT = { width: 360, height: 740 };

test('a delayed player with the faster tap wins a round run from the host page', async ({
  page,
  cluster,
  openPhone,
  startLinkProxy,
}) => {
  await page.goto(`${cluster.nodes[0].http_url}/host#api_key=${encodeURIComponent(cluster.apiKey)}`);
  await page.getByRole('button', { name: 'New room' }).click();
  const players = [];
  for (const profile of [
    { playerId: 'Mina (mobile)', roundTripMs: 1100, reactionMs: 150 },
    { playerId: 'Finn (fiber)', roundTripMs: 15, reactionMs: 650 },
    { playerId: 'Wei (wifi)', roundTripMs: 120, reactionMs: 1100 },
    { playerId: 'Sam (satellite)', roundTripMs: 600, reactionMs: 850 },
  ]) {
    await page.getByLabel('Player name').fill(profile.playerId);
    await page.getByRole('button', { name: 'Create join link' }).click();
    const joinUrl = new URL(String(await page.getByRole('link', { name: profile.playerId }).getAttribute('href')));
    const link = await startLinkProxy();
    players.push({ ...profile, phone: await openPhone(link.origin + joinUrl.pathname + joinUrl.hash) });
    link.oneWayDelayMs = profile.roundTripMs / 2;
  }
  expect(page.url()).not.toContain('api_key');
  await expect(page.getByRole('img', { name: 'QR code' })).toHaveCount(4);

  const taps = players.map(({ phone, reactionMs }) => phone.tapBuzzer(reactionMs));
  await page.getByRole('button', { name: 'Open question' }).click();
  await Promise.all(taps);

  await expect(players[0].phone.outcome).toContainText('You won!');
  await expect(players[1].phone.outcome).toContainText(/Rank [2-4] of 4/);
  await expect(page.getByRole('heading', { level: 1 })).toContainText('Mina (mobile) won');
  await expect(page.getByRole('list', { name: 'Ranking' }).locator('bdi').first()).toHaveText('Mina (mobile)');
  await expect(page.getByRole('list', { name: 'Arrival order' }).locator('bdi').first()).toHaveText('Finn (fiber)');
  await checkLayout(page, 'host-page');
  await checkLayout(players[0].phone.page, 'player-ruling');

  await page.setViewportSize(PHONE_VIEWPORT);
  await page.reload();
  await expect(page.getByText('By arrival order, Finn (fiber) would have won.')).toBeVisible();
  await expect(page.getByRole('img', { name: 'QR code' })).toHaveCount(4);
  await checkLayout(page, 'host-phone');
});

test('the fastest correct choice wins, and no frame reveals a solution or choice before the ruling', async ({
  page,
  room,
  joinPlayer,
}) => {
  const [ada, bo] = [await joinPlayer('ada'), await joinPlayer('bo')];
  await page.goto(room.getHostUrl());
  await page.getByRole('textbox', { name: 'Question' }).fill('What is the capital of Australia?');
  await page.getByLabel('Choices').fill('Sydney\n*Canberra\nPerth');
  await page.getByLabel('Time limit').fill('60');
  await page.getByRole('button', { name: 'Open question' }).click();
  await expect(ada.prompt).toContainText('Australia');
  await page.waitForTimeout(150);
  await ada.page.getByRole('button', { name: 'Sydney' }).tap();
  await expect(ada.outcome).toContainText('Answer saved');
  await checkLayout(ada.page, 'player-choices');

  const prompt = bo.receivedMessages.find(({ type }) => type === 'prompt')?.prompt;
  expect(prompt).toEqual({ text: 'What is the capital of Australia?', choices: ['Sydney', 'Canberra', 'Perth'] });
  expect(JSON.stringify(bo.receivedMessages.map((message) => ({ ...message, prompt: null })))).not.toMatch(
    /Canberra|Sydney/,
  );
  await bo.page.keyboard.press('2');

  expect(await room.waitForRuling(1)).toMatchObject({
    winner: 'bo',
    ranking: [{ choice: 'Sydney' }, { choice: 'Canberra' }],
  });
  await expect(page.getByRole('heading', { level: 1 })).toContainText('bo won');
});

test('markup and emoji in a prompt, choice or player ID stay text on every page', async ({
  page,
  room,
  joinPlayer,
}) => {
  const playerId = '<i id="injected">🎉</i> a/b?c#d%2F+"';
  const text = '<script>throw new Error("executed")</script><b id="injected">&amp; 👩‍👩‍👧</b>';
  const choice = '"><u id="injected">שלום</u>';
  const player = await joinPlayer(playerId);
  await page.setViewportSize(PHONE_VIEWPORT);
  await page.goto(room.getHostUrl());
  await page.getByLabel('Player name').fill(playerId);
  await page.getByRole('button', { name: 'Create join link' }).click();
  await room.openQuestion({ prompt: { text, choices: [choice] }, correct_choices: [choice] });

  await expect(player.prompt).toHaveText(text);
  await player.page.getByRole('button', { name: choice }).tap();

  await expect(player.page.locator('#player-id, #ranking bdi')).toHaveText([playerId, playerId]);
  await expect(page.locator('bdi')).toHaveText([playerId, playerId, playerId, playerId]);
  await expect(page.getByRole('list', { name: 'Ranking' })).toContainText(choice);
  expect((await room.waitForRuling()).ranking).toMatchObject([{ player_id: playerId, choice }]);
  for (const [name, checkedPage] of Object.entries({ 'host-markup': page, 'player-markup': player.page })) {
    await expect(checkedPage.locator('#injected')).toHaveCount(0);
    await checkLayout(checkedPage, name);
  }
});

test('the player page explains a false start, an exclusion and an invalid link', async ({ page, room, joinPlayer }) => {
  const [ada, bo] = [await joinPlayer('ada'), await joinPlayer('bo')];
  await room.openQuestion({ min_reaction_ms: 50_000, excluded_players: ['bo'] });
  await expect(bo.outcome).toContainText('You cannot answer this question');
  await expect(bo.buzzer).toBeDisabled();
  await checkLayout(ada.page, 'player-buzzer');
  await ada.tapBuzzer(0);
  await expect(ada.outcome).toContainText('False start');

  await page.goto(`${await room.createJoinUrl('cy')}invalid`);
  await expect(page.locator('#outcome')).toContainText('Ask the host for a new one');
});

test('a fallen cutoff makes the SDK pass for a player who does not answer', async ({ room, joinPlayer }) => {
  const [ada, bo] = [await joinPlayer('ada'), await joinPlayer('bo')];
  await room.openQuestion({ close_after: { answer_count: 1, trailing_ms: 500 } });
  await ada.tapBuzzer(100);
  expect((await room.waitForRuling()).cutoff_us).toBe(ada.getSentReactionsUs()[0] + 500_000);
  await expect.poll(() => bo.sentMessages).toContainEqual({ type: 'pass', question: 1 });
});

test('two host pages that submit together open one question', async ({ context, room, joinPlayer }) => {
  const player = await joinPlayer('ada');
  /** @type {import('@playwright/test').Route[]} */
  const heldRoutes = [];
  await context.route('**/questions/*', (route) => heldRoutes.push(route));
  for (const text of ['First host', 'Second host']) {
    const hostPage = await context.newPage();
    await hostPage.goto(room.getHostUrl());
    await hostPage.getByRole('textbox', { name: 'Question' }).fill(text);
    await hostPage.getByRole('button', { name: 'Open question' }).dblclick();
  }
  await expect.poll(() => heldRoutes.length).toBe(2);
  await Promise.all(heldRoutes.map((route) => route.continue()));

  const statuses = await Promise.all(heldRoutes.map(async (route) => (await route.request().response())?.status()));
  expect(statuses.toSorted()).toEqual([201, 409]);
  await expect(player.prompt).toHaveText(statuses[0] === 201 ? 'First host' : 'Second host');
  await expect(heldRoutes[statuses.indexOf(409)].request().frame().getByRole('alert')).toBeVisible();
  expect((await room.fetchStatus()).last_question).toBe(1);
});

test('the host page asks for the API key and names the cause of an error', async ({ page, cluster }) => {
  await page.goto(cluster.nodes[0].http_url);
  await page.getByLabel('API key').fill('wrong');
  await page.keyboard.press('Enter');
  await page.getByRole('button', { name: 'New room' }).click();
  await expect(page.getByRole('alert')).toContainText('rejected the API key');
  await page.getByLabel('API key').fill(cluster.apiKey);
  await page.keyboard.press('Enter');

  await page.getByLabel('Player name').fill('x'.repeat(65));
  await page.keyboard.press('Enter');
  await expect(page.getByRole('alert')).toContainText('64');
});
