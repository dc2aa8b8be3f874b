import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';
import { PlayerPage } from './support/player-page.js';
import { CAPITAL_QUESTION } from './support/questions.js';
import { joinScriptedPlayers } from './support/scripted-players.js';

// Whatever a reloaded page shows must then have come from the server.
test.use({ isStorageBlocked: true });

/**
 * @param {PlayerPage} player
 * @param {() => Promise<void>} checkPage
 */
async function checkAcrossReload(player, checkPage) {
  await checkPage();
  await player.reloadPage();
  await checkPage();
}

test('a wrong first answer is shown as wrong, with the choice, the question and the whole winner name', async ({
  room,
  joinPlayer,
}) => {
  const winnerId = 'Christopher Montgomery-Smith';
  const [ada, winner] = [await joinPlayer('ada'), await joinPlayer(winnerId)];
  await ada.page.setViewportSize({ width: 360, height: 553 });
  await checkLayout(ada.page, 'player-waiting');
  await room.openQuestion(CAPITAL_QUESTION);
  await ada.tapButton('Sydney');
  await checkAcrossReload(ada, async () => {
    await expect(ada.outcome).toContainText('Answer saved');
    await expect(ada.page.getByRole('button', { pressed: true })).toHaveText(/Sydney/);
  });
  await checkLayout(ada.page, 'player-answered');
  const frames = winner.receivedMessages.map((message) => ({ ...message, prompt: null }));
  expect(frames).toContainEqual(expect.objectContaining({ type: 'prompt' }));
  expect(JSON.stringify(frames)).not.toMatch(/Canberra|Sydney/);
  await winner.page.keyboard.press('2');

  await expect(winner.outcome).toContainText('You won!');
  await checkAcrossReload(ada, async () => {
    await expect(ada.outcome).toContainText(/Wrong answer.*Your answer: Sydney/s);
    await expect(ada.prompt).toHaveText(CAPITAL_QUESTION.prompt.text);
    await expect(ada.rankingRows).toHaveText([/1ada wrong/, new RegExp(`2${winnerId} winner`)]);
  });
  await expect(ada.page.getByText(winnerId)).toHaveCount(2);
  for (const name of await ada.page.getByText(winnerId).all()) await expect(name).toBeInViewport({ ratio: 1 });
  await checkLayout(ada.page, 'player-wrong');
});

test('the winner is visible behind eleven faster wrong answers', async ({ context, room, joinPlayer, openPhone }) => {
  const wrongPlayers = Array.from({ length: 11 }, (_, index) => ({
    playerId: `Guest ${index + 1}`,
    reactionMs: 1 + index,
    choice: 'Perth',
  }));
  await joinScriptedPlayers(context, room, [...wrongPlayers, { playerId: 'Wei', reactionMs: 20, choice: 'Canberra' }]);
  const ada = await joinPlayer('ada');
  const { tokens } = await room.callApi('POST', 'tokens', { player_ids: ['screen'], role: 'spectator' });
  const screen = await openPhone(new URL(`#token=${tokens[0].token}`, ada.page.url()).href);
  await screen.page.setViewportSize({ width: 1280, height: 720 });
  await room.openQuestion(CAPITAL_QUESTION);
  await expect(ada.prompt).toContainText('Australia');
  await ada.page.waitForTimeout(100);
  await ada.tapButton('Canberra');

  await expect(ada.outcome).toContainText('Correct, but not first');
  await expect(ada.winner.getByText('Wei')).toBeInViewport();
  await expect(ada.rankingRows.nth(10)).toContainText('12Wei winner');
  await expect(ada.rankingRows.nth(11)).toContainText('13ada');
  await checkLayout(ada.page, 'player-long-ranking');
  for (const index of [5, 10]) await expect(screen.rankingRows.nth(index)).toBeInViewport({ ratio: 0.99 });
  await checkLayout(screen.page, 'spectator-long-ranking');
});

test('an excluded player and one whom a faster buzz cut off see the real reason', async ({ room, joinPlayer }) => {
  const [ada, slow, excluded] = [await joinPlayer('ada'), await joinPlayer('bo'), await joinPlayer('cy')];
  await room.openQuestion({ close_after: { answer_count: 1, trailing_ms: 500 }, excluded_players: ['cy'] });
  await expect(excluded.buzzer).toBeDisabled();
  await checkLayout(ada.page, 'player-buzzer');
  await ada.tapBuzzer(100);

  const { cutoff_us } = await room.waitForRuling();
  await expect.poll(() => slow.sentMessages).toContainEqual({ type: 'pass', question: 1 });
  expect(cutoff_us).toBe(ada.getSentReactionsUs()[0] + 500_000);
  for (const [reason, player] of Object.entries({ 'Someone was faster': slow, 'The host left you out': excluded })) {
    await checkAcrossReload(player, async () => {
      await expect(player.winner).toContainText('ada');
      await expect(player.outcome).toContainText(reason);
    });
  }
});

test('a player who joins during a question waits for the next one', async ({ room, joinPlayer }) => {
  const ada = await joinPlayer('ada');
  await room.openQuestion();
  const bo = await joinPlayer('bo');
  await ada.tapBuzzer(0);
  await expect(ada.outcome).toContainText('You won!');
  await expect(bo.prompt).toHaveText('Waiting for the next question');
  await room.openQuestion();
  await expect(bo.buzzer).toBeEnabled();
});

test('a late answer is reported as late', async ({ room, joinPlayer }) => {
  const ada = await joinPlayer('ada');
  // Holds the answer back until the ruling arrives.
  await ada.page.evaluate(() => {
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (data) {
      if (JSON.parse(`${data}`).type !== 'answer') return send.call(this, data);
      this.addEventListener('message', (event) => JSON.parse(event.data).type === 'ruling' && send.call(this, data));
    };
  });
  await Promise.all([ada.tapBuzzer(0), room.openQuestion({ answer_window_ms: 3000 })]);

  await expect.poll(() => ada.receivedMessages).toContainEqual(expect.objectContaining({ reason: 'late' }));
  await checkAcrossReload(ada, () => expect(ada.outcome).toContainText('after the question had closed'));
});

test('a false start, a pass and an expired time limit are told apart', async ({ room, joinPlayer }) => {
  const ada = await joinPlayer('ada');
  await room.openQuestion({ min_reaction_ms: 50_000 });
  await ada.tapBuzzer(0);
  await room.waitForRuling();
  await expect(ada.outcome).toContainText(/False start.*Nobody won/);
  await room.openQuestion();
  await ada.tapButton('Pass');
  await room.waitForRuling();
  await expect(ada.outcome).toContainText(/You passed.*Nobody won/s);
  await room.openQuestion({ answer_window_ms: 200 });
  await room.waitForRuling();
  await expect(ada.outcome).toContainText(/Time ran out.*Nobody won/s);
});

test('another device shows a pass before the ruling', async ({ room, joinPlayer }) => {
  const first = await joinPlayer('ada');
  await joinPlayer('rival');
  await room.openQuestion({ answer_window_ms: 60_000 });
  await expect(async () => {
    if (await first.page.locator('#pass').isVisible()) await first.page.click('#pass');
    await expect(first.outcome).toContainText('You passed', { timeout: 1000 });
  }).toPass();

  const second = await joinPlayer('ada');

  await expect(second.outcome).toContainText('Already passed');
  await expect(second.page.locator('#controls:not([hidden]) .buzzer:enabled')).toHaveCount(0);
});

test('a player takes the seat back from another device', async ({ room, joinPlayer }) => {
  const [first, second] = [await joinPlayer('ada'), await joinPlayer('ada')];
  await room.openQuestion();
  await expect(first.connection).toHaveText('Playing elsewhere');
  await checkLayout(first.page, 'player-replaced');
  await first.tapButton('Play here');

  await expect(second.connection).toHaveText('Playing elsewhere');
  await first.tapBuzzer(500);
  await expect(first.outcome).toContainText('You won!');
});

for (const input of ['pointer', 'Space']) {
  test(`a double press of "Play here" by ${input} does not answer`, async ({ browserName, room, joinPlayer }) => {
    const first = await joinPlayer('ada');
    await joinPlayer('ada');
    await room.openQuestion();
    const { page } = first;
    await expect(first.connection).toHaveText('Playing elsewhere');
    await page.bringToFront();
    await page.focus('#rejoin');
    const { x = 0, y = 0, width = 0 } = (await page.locator('#rejoin').boundingBox()) ?? {};
    const point = /** @type {const} */ ([x + width / 2, y + 10]);
    const pressPointer = () =>
      browserName === 'chromium' ? page.touchscreen.tap(...point) : page.mouse.click(...point);
    const press = input === 'Space' ? () => page.keyboard.press(input) : pressPointer;
    first.sentMessages.length = 0;
    await press();
    await expect.poll(() => first.sentMessages, { intervals: [5] }).toContainEqual({ type: 'displayed', question: 1 });
    await press();
    await page.waitForTimeout(600);
    await expect(first.buzzer).toBeEnabled();

    await press();
    await expect(first.outcome).toContainText('You won!');
  });
}

test('with twelve choices, typing "12" does not answer, and the shown key does', async ({ room, joinPlayer }) => {
  const ada = await joinPlayer('ada');
  await room.openQuestion({
    prompt: { text: 'Month?', choices: Array.from({ length: 12 }, (_, index) => `Month ${index + 1}`) },
  });
  await expect.poll(() => ada.sentMessages).toContainEqual({ type: 'displayed', question: 1 });
  await ada.page.keyboard.type('12');
  await ada.page.keyboard.type(await ada.page.locator('.choice kbd').last().innerText());

  expect((await room.waitForRuling()).ranking).toMatchObject([{ choice: 'Month 12' }]);
});

test('players are told of a judgement of an earlier question, and no control moves', async ({ room, joinPlayer }) => {
  const [ada, bo] = [await joinPlayer('ada'), await joinPlayer('bo')];
  const [adaCorrections, boCorrections] = [ada, bo].map(({ page }) => page.getByRole('log'));
  await room.openQuestion();
  await ada.tapBuzzer(0);
  await bo.waitUntilSlowerThan(ada);
  await bo.tapBuzzer(500);
  await expect(ada.outcome).toContainText('You won!');
  await room.openQuestion();
  await expect(ada.buzzer).toBeEnabled();
  const buzzerBounds = await ada.buzzer.boundingBox();

  await room.callApi('PUT', 'questions/1/disqualifications/ada', { reason: 'test' });
  await expect(adaCorrections).toHaveText('Question 1: the host disqualified you.');
  await expect(boCorrections).toHaveText('Question 1: a player was disqualified. You win it!');
  await expect(boCorrections).toBeInViewport({ ratio: 0.99 });
  expect(await ada.buzzer.boundingBox()).toEqual(buzzerBounds);
  await checkLayout(bo.page, 'player-correction-open');

  for (const player of [ada, bo]) await player.tapBuzzer(0);
  await room.waitForRuling();
  await room.callApi('PUT', 'questions/1/void', { reason: 'test' });
  await checkAcrossReload(bo, () => expect(boCorrections).toHaveText('Question 1 was voided. Nobody wins it.'));
  await checkLayout(bo.page, 'player-correction-ruled');
});

test('an unread result or judgement stays listed after the next prompt, until a removal', async ({ room, page }) => {
  const player = await (await PlayerPage.create(page)).joinRoom(await room.createJoinUrl('ada'));
  const corrections = page.locator('#corrections');
  // A hidden page counts every result as unread, however slow the machine is.
  await page.evaluate(() => void Object.defineProperty(document, 'hidden', { value: true }));
  await room.openQuestion();
  await expect.poll(() => player.sentMessages.some(({ type }) => type === 'displayed')).toBe(true);
  await player.buzzer.click();
  await expect(player.outcome).toContainText('You won!');
  await room.openQuestion({ answer_window_ms: 100 });
  await expect(corrections).toContainText('Question 1: You won!');

  await room.waitForRuling();
  await room.callApi('PUT', 'questions/2/void', { reason: 'review' });
  await expect(player.outcome).toContainText('Question voided');
  await room.openQuestion();
  await expect(corrections).toContainText('Question 2 was voided');

  for (const question of [3, 4]) {
    await room.callApi('PUT', `questions/${question}/void`, { reason: 'review' });
    await room.openQuestion();
    await expect(corrections).toContainText(new RegExp(`Question ${question}.*voided`));
  }
  await expect(corrections).toContainText('Question 1: You won!');

  await room.callApi('DELETE', 'players/ada');
  await expect(corrections).toBeHidden();
});

test('a visible page lists a win that the next prompt follows at once', async ({ room, page }) => {
  const player = await (await PlayerPage.create(page)).joinRoom(await room.createJoinUrl('ada'));
  await room.openQuestion();
  await expect.poll(() => player.sentMessages.some(({ type }) => type === 'displayed')).toBe(true);
  const pressTimeMs = await page.evaluate(() => performance.now());
  await player.buzzer.click();
  await expect(player.outcome).toContainText('You won!');
  // The result has then been shown for at most 1 s, however slow the machine is.
  await page.evaluate((timeMs) => void (performance.now = () => timeMs), pressTimeMs + 1000);
  await room.openQuestion();
  await expect(page.locator('#corrections')).toContainText('Question 1: You won!');
});

test('a projector names the winner of a result that it had no time to show', async ({ context, room, page }) => {
  await joinScriptedPlayers(context, room, [{ playerId: '<b>Bo</b>', reactionMs: 1 }]);
  const screen = await (await PlayerPage.create(page)).joinRoom(await room.createSpectatorUrl());
  // A hidden page counts every result as unread, however slow the machine is.
  await page.evaluate(() => void Object.defineProperty(document, 'hidden', { value: true }));
  for (const question of [1, 2]) {
    await room.openQuestion();
    await room.waitForRuling(question);
  }
  await room.callApi('POST', 'close');

  await expect(screen.outcome).toContainText('Quiz over');
  await expect(page.locator('#corrections p')).toHaveText(['Question 2: <b>Bo</b> won.']);
});

test('an unread win stays listed after the room closes', async ({ room, page }) => {
  const player = await (await PlayerPage.create(page)).joinRoom(await room.createJoinUrl('ada'));
  await page.evaluate(() => void Object.defineProperty(document, 'hidden', { value: true }));
  await room.openQuestion();
  await expect.poll(() => player.sentMessages.some(({ type }) => type === 'displayed')).toBe(true);
  await player.buzzer.click();
  await expect(player.outcome).toContainText('You won!');
  await room.callApi('POST', 'close');
  await expect(player.outcome).toContainText('Quiz over');
  await expect(page.locator('#corrections')).toContainText('Question 1: You won!');
  await expect(page.locator('#corrections')).toBeVisible();
});

test('a page whose connections are silent at the close names no winner of the quiz', async ({ room, page }) => {
  await page.addInitScript(() => {
    globalThis.WebSocket = class extends WebSocket {
      /** @param {string | URL} url */
      constructor(url) {
        super(url);
        const dropEvent = (/** @type {Event} */ event) => isSilent && event.stopImmediatePropagation();
        let isSilent = false;
        addEventListener('silence', () => (isSilent = true));
        for (const type of ['message', 'close']) this.addEventListener(type, dropEvent);
      }
    };
  });
  const player = await (await PlayerPage.create(page)).joinRoom(await room.createJoinUrl('ada'));
  await player.waitForStandby();
  await room.openQuestion({ points: { win: 1 } });
  await player.waitForReactionTime(1, 0);
  await player.buzzer.click();
  await expect(player.standings).toContainText('1 point');

  await page.evaluate(() => dispatchEvent(new Event('silence')));
  await room.callApi('PUT', 'questions/1/disqualifications/ada', { reason: 'test' });
  await room.callApi('POST', 'close');

  await expect(player.outcome).toContainText('Quiz over', { timeout: 60_000 });
  await expect(player.standings).toBeHidden();
});

test('a page that reconnects to a closed room lists no win', async ({ room, page }) => {
  const player = await (await PlayerPage.create(page)).joinRoom(await room.createJoinUrl('ada'));
  await room.openQuestion();
  await expect.poll(() => player.sentMessages.some(({ type }) => type === 'displayed')).toBe(true);
  await player.buzzer.click();
  await expect(player.outcome).toContainText('You won!');
  await page.evaluate(() => {
    Object.defineProperty(document, 'hidden', { value: true });
    globalThis.WebSocket = class extends WebSocket {
      /** @param {string | URL} url */
      constructor(url) {
        super(`${url}-missing`);
      }
    };
    dispatchEvent(new Event('online'));
  });
  await expect(player.connection).toContainText('Reconnecting');
  await room.callApi('POST', 'close');

  await page.evaluate(() => void (globalThis.WebSocket = Object.getPrototypeOf(WebSocket)));

  await expect(player.outcome).toContainText('Quiz over');
  await expect(page.locator('#corrections')).toBeHidden();
});
