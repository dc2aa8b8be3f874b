import { expect } from '@playwright/test';
import { checkLayout, PHONE_VIEWPORT, test } from './support/fixtures.js';
import { FALSE_START_MS } from './support/player-page.js';
import { CAPITAL_QUESTION } from './support/questions.js';
import { joinScriptedPlayers } from './support/scripted-players.js';

test('a player on a slow link with the faster tap wins a round run from the host page', async ({
  host,
  page,
  cluster,
  openPhone,
  startLinkProxy,
}) => {
  await page.goto(`${cluster.nodes[0].http_url}/host#api_key=${encodeURIComponent(cluster.apiKey)}`);
  await host.clickButton('New room');
  await host.clickButton('Create room');
  const link = await startLinkProxy();
  await host.invitePlayer('Mina');
  await host.invitePlayer('Finn');
  await expect(page.getByRole('img', { name: 'QR code' })).toHaveCount(2);
  await checkLayout(page, 'host-new-room');
  const mina = await openPhone((await host.getJoinUrl('Mina')).replace(cluster.nodes[0].http_url, link.origin));
  const finn = await openPhone(await host.getJoinUrl('Finn'));
  link.oneWayDelayMs = 450;
  expect(page.url()).not.toContain('api_key');
  await expect(host.summary).toContainText('2 players connected');

  await host.questionText.fill('What is the capital of Australia?');
  await host.fillChoices(['Sydney', 'Canberra'], 'Canberra');
  await page.getByLabel('Time limit').press('Control+a'); // In Firefox, fill() appends to a number field.
  await page.keyboard.type('60');
  await host.clickButton('Open question');
  await expect(mina.prompt).toContainText('Australia');
  await mina.waitForReactionTime(1, FALSE_START_MS);
  await mina.tapButton('Canberra');
  await expect(host.panel).toContainText(/capital of Australia.*Answered1Waiting for1Time left\d\d s/s);
  await expect(page.locator('#players li')).toHaveText([/Finnjoined/, /Minajoined/]);
  await checkLayout(page, 'host-open-question');
  await finn.waitUntilSlowerThan(mina);
  await finn.tapButton('Canberra');

  await expect(mina.outcome).toContainText('You won!');
  await expect(host.verdict).toContainText('Mina won in');
  expect(finn.receivedMessages.find(({ type }) => type === 'prompt')?.prompt).toEqual({
    text: 'What is the capital of Australia?',
    choices: ['Sydney', 'Canberra'],
  });
});

test('the chart contrasts arrival order with the ranking, and earlier questions stay available', async ({
  host,
  page,
  context,
  room,
}) => {
  await joinScriptedPlayers(context, room, [
    { playerId: 'Mina (mobile)', reactionMs: 612, delayMs: 1490, choice: 'Canberra' },
    { playerId: 'Finn (fiber)', reactionMs: 845, delayMs: 860, choice: 'Canberra' },
    { playerId: 'Wei (wifi)', reactionMs: 1130, delayMs: 1250, choice: 'Sydney' },
  ]);
  await room.openQuestion(CAPITAL_QUESTION);
  await room.waitForRuling();
  await room.openQuestion({ prompt: 'Which city hosted the 2000 Olympics?', correct_choices: ['Sydney'] });
  await host.openRoom(room.getHostUrl());
  await expect(host.verdict).toContainText('Wei (wifi) won');
  await expect(page.locator('#questions li')).toHaveText([/2\. Which city.*Wei \(wifi\) won/, /1\. What is.*Mina/]);

  await page.getByRole('button', { name: '1. What is' }).click();
  await expect(host.panel).toContainText(/capital of Australia.*Mina \(mobile\) won in 612\.0 ms/s);
  await expect(page.getByRole('list', { name: 'Arrival order' }).locator('bdi').first()).toHaveText('Finn (fiber)');
  await expect(host.panel).toContainText('By arrival order, Finn (fiber) would have won.');
  await page.setViewportSize({ width: 360, height: 740 });
  await checkLayout(page, 'host-phone');
});

test('refused, silent and excluded players, ties, flags and evidence are explained', async ({
  host,
  page,
  context,
  room,
}) => {
  await joinScriptedPlayers(context, room, [
    { playerId: 'Cheat', reactionMs: 150, delayMs: 800, choice: 'Canberra' },
    { playerId: 'Tia', reactionMs: 400, choice: 'Canberra' },
    { playerId: 'Tom', reactionMs: 400, choice: 'Perth' },
    { playerId: 'Early', reactionMs: 20, choice: 'Canberra' },
    { playerId: 'Silent' },
    { playerId: 'Excluded' },
  ]);
  await host.openRoom(room.getHostUrl());
  await room.openQuestion({
    ...CAPITAL_QUESTION,
    answer_window_ms: 2000,
    min_reaction_ms: 100,
    excluded_players: ['Excluded'],
  });

  await expect(host.verdict).toContainText(/Cheat won.*flagged.*understates its time/s);
  await expect(host.getAnswerRow('Early')).toContainText('refusedFalse start');
  await expect(host.getAnswerRow('Silent')).toContainText('No response');
  await expect(host.getAnswerRow('Excluded')).toContainText('Not in this question');
  await expect(host.getAnswerRow('Tom')).toContainText(/✗ Perth.*tie/);
  await expect(host.panel).toContainText('Equal times are ordered by a fixed draw');
  await checkLayout(page, 'host-explanations');
  await host.getAnswerRow('Cheat').click();
  await expect(host.dialog).toContainText(/a press 150\.0 ms after.*“Canberra”, which is correct.*for the network/s);
  await checkLayout(page, 'host-evidence');
});

test('the whole ranking is available, and a winner past its first page is visible', async ({
  host,
  page,
  context,
  room,
}) => {
  const scripts = Array.from({ length: 105 }, (_, index) => ({
    playerId: `Guest ${index + 1}`,
    reactionMs: 100 + 10 * index,
    choice: index === 103 ? 'Canberra' : 'Sydney',
  }));
  await joinScriptedPlayers(context, room, scripts);
  await room.openQuestion(CAPITAL_QUESTION);
  await host.openRoom(room.getHostUrl());

  await expect(page.locator('#chart li.winner .answer')).toContainText('104. Guest 104');
  await page.getByLabel('Find a player').fill('Guest 105');
  await host.clickButton('Find');
  await expect(host.dialog).toContainText('Ranked 105 of 105');
  await host.clickButton('Close');
  await checkLayout(page, 'host-large-room');
  await host.clickButton('Show more answers');
  await expect(page.locator('.answer')).toHaveCount(105);
});

test('markup and emoji in a prompt, choice or player ID stay text on every page', async ({
  host,
  page,
  room,
  openPhone,
}) => {
  const playerId = '<i id="injected">🎉</i> a/b?c#d%2F+"';
  const text = '<script>throw new Error("executed")</script><b id="injected">&amp; 👩‍👩‍👧</b>';
  const choice = '"><u id="injected">שלום</u>';
  await page.setViewportSize(PHONE_VIEWPORT);
  await host.openRoom(room.getHostUrl());
  await host.invitePlayer(playerId);
  const player = await openPhone(await host.getJoinUrl(playerId));
  await room.openQuestion({ prompt: { text, choices: [choice] }, correct_choices: [choice] });
  await expect(player.prompt).toHaveText(text);
  await player.tapButton(choice);

  await expect(player.page.locator('#player-id, #ranking bdi')).toHaveText([playerId, playerId]);
  await expect(host.panel.getByRole('heading', { level: 2 })).toHaveText(text);
  await host.getAnswerRow(playerId).click();
  await expect(host.dialog).toContainText(choice);
  for (const [name, checkedPage] of Object.entries({ 'host-markup': page, 'player-markup': player.page })) {
    await expect(checkedPage.locator('#injected')).toHaveCount(0);
    await checkLayout(checkedPage, name);
  }
});
