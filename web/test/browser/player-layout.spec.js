import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';
import { CAPITAL_QUESTION, LONG_QUESTION } from './support/questions.js';
import { joinScriptedPlayers } from './support/scripted-players.js';

const SEASONS_PROMPT = {
  text: 'Which of these statements gives the main reason why summers are warmer than winters outside the tropics?',
  choices: [
    'The orbit brings the Earth nearer to the Sun in summer',
    'The output of the Sun rises and falls once each year',
    'Warm ocean currents change their direction in spring',
    'The tilt of the axis changes the angle of the sunlight',
  ],
};

test('an ordinary question fits a small phone, a long one shrinks, and each starts at the top', async ({
  room,
  joinPlayer,
}) => {
  const ada = await joinPlayer('ada');
  const getFontSizePx = () => ada.prompt.evaluate((element) => parseFloat(getComputedStyle(element).fontSize));
  const prompts = {
    long: LONG_QUESTION.prompt,
    next: LONG_QUESTION.prompt,
    short: CAPITAL_QUESTION.prompt,
    medium: SEASONS_PROMPT,
  };
  for (const [index, [name, prompt]] of Object.entries(prompts).entries()) {
    await room.openQuestion({ prompt });
    await expect(ada.page.locator('#question-number')).toHaveText(`Question ${index + 1}`);
    expect(await ada.page.evaluate(() => scrollY)).toBe(0);
    await checkLayout(ada.page, `player-${name}-question`);
    if (prompt === LONG_QUESTION.prompt) {
      expect(await getFontSizePx()).toBe(16);
      await expect(ada.page.locator('#pass')).not.toBeInViewport();
    } else {
      if (name === 'short') expect(await getFontSizePx()).toBeGreaterThan(24);
      await expect(ada.page.locator('.choice').last()).toBeInViewport({ ratio: 1 });
    }
    await ada.tapButton('Pass'); // Scrolls to the bottom.
    await room.waitForRuling();
  }
});

test('a choice that is too long for an answer leaves the others usable', async ({ room, joinPlayer }) => {
  const ada = await joinPlayer('ada');
  await room.openQuestion({ prompt: { text: 'Which?', choices: ['x'.repeat(129), 'Short'] } });
  await expect(ada.page.locator('.choice').first()).toBeDisabled();
  await checkLayout(ada.page, 'player-long-choice');
  await ada.tapButton('Short');
  await expect(ada.outcome).toContainText('You won!');
});

test('a phone in landscape orientation shows every control without scrolling', async ({ room, joinPlayer }) => {
  const ada = await joinPlayer('ada');
  await ada.page.setViewportSize({ width: 844, height: 320 });
  const prompts = {
    buzzer: 'Buzz now!',
    short: CAPITAL_QUESTION.prompt,
    medium: SEASONS_PROMPT,
    eight: { ...LONG_QUESTION.prompt, text: 'How many?' },
  };
  for (const [index, [name, prompt]] of Object.entries(prompts).entries()) {
    await room.openQuestion({ prompt });
    await expect(ada.page.locator('#question-number')).toHaveText(`Question ${index + 1}`);
    await checkLayout(ada.page, `player-landscape-${name}`);
    await expect(ada.page.locator('body')).not.toHaveClass(/scrollable/);
    for (const button of await ada.page.getByRole('button').all()) await expect(button).toBeInViewport({ ratio: 0.99 });
    await ada.tapButton('Pass');
    await room.waitForRuling();
  }
});

test('a projector shows no buzzer, and fits a long question with a full ranking', async ({
  context,
  room,
  openPhone,
}) => {
  const scripts = Array.from({ length: 12 }, (_, index) => ({
    playerId: `The Quizzard of Oz and friends ${index}`,
    reactionMs: index,
  }));
  await joinScriptedPlayers(context, room, [...scripts, { playerId: 'Silent' }]);
  const screen = await openPhone(await room.createSpectatorUrl());
  await screen.page.setViewportSize({ width: 1280, height: 720 });
  await room.openQuestion({ prompt: LONG_QUESTION.prompt.text });
  await expect(screen.prompt).toBeInViewport({ ratio: 0.99 });
  await expect(screen.prompt).toContainText('A train');
  await expect(screen.buzzer).toHaveCount(0);
  await checkLayout(screen.page, 'spectator-buzzer');

  await expect.poll(async () => (await room.callApi('GET', 'questions/1')).answer_count).toBe(12);
  await room.callApi('POST', 'questions/1/close');
  await expect(screen.rankingRows).toHaveCount(10);
  await expect(screen.page.locator('#ranking')).toHaveAttribute('data-heading', /10 OF 12$/);
  for (const size of [
    { width: 1280, height: 720 },
    { width: 1024, height: 768 },
  ]) {
    await screen.page.setViewportSize(size);
    await expect
      .poll(() => screen.page.evaluate(() => document.body.offsetHeight - innerHeight))
      .toBeLessThanOrEqual(1);
    await checkLayout(screen.page, `spectator-full-${size.width}`);
  }
});

test('at most three notices about earlier questions are shown, and each expires', async ({ room, joinPlayer }) => {
  const ada = await joinPlayer('ada');
  const rows = ada.page.locator('#corrections p');
  // No row expires while the page is hidden.
  await ada.page.evaluate(() => void Object.defineProperty(document, 'hidden', { value: true, configurable: true }));
  for (let question = 1; question <= 6; question++) {
    await room.openQuestion();
    await expect.poll(() => ada.sentMessages).toContainEqual({ type: 'displayed', question });
    await ada.buzzer.dispatchEvent('click'); // A tap would count as a double press of the previous buzzer.
    await expect(ada.outcome).toContainText('You won!');
  }
  await expect(rows).toHaveCount(5);
  await expect(rows.filter({ visible: true })).toHaveCount(3);
  await checkLayout(ada.page, 'player-notices');

  await ada.page.evaluate(() => {
    Reflect.deleteProperty(document, 'hidden');
    document.dispatchEvent(new Event('visibilitychange'));
    for (const animation of document.getAnimations()) animation.playbackRate = 100;
  });
  await expect(ada.page.locator('#corrections')).toBeHidden();
});

test('a rotation refits the question, and the result shows the winner in landscape orientation', async ({
  room,
  joinPlayer,
}) => {
  const ada = await joinPlayer('ada');
  await ada.page.setViewportSize({ width: 412, height: 800 });
  await room.openQuestion({ prompt: SEASONS_PROMPT, correct_choices: [SEASONS_PROMPT.choices[3]], reveal: true });
  await expect(ada.page.locator('body')).toHaveAttribute('data-text-size', 'large');
  await expect(ada.prompt).toContainText('summers');

  await ada.page.setViewportSize({ width: 658, height: 320 });
  for (const button of await ada.page.getByRole('button').all()) await expect(button).toBeInViewport({ ratio: 0.99 });
  await ada.tapButton(SEASONS_PROMPT.choices[3]);
  await expect(ada.outcome).toContainText('You won!');
  await checkLayout(ada.page, 'player-landscape-result');
  for (const element of [ada.winner, ada.page.locator('#outcome-title')])
    await expect(element).toBeInViewport({ ratio: 0.99 });
});

test('a notice with a long name is not clipped during a question on a narrow phone', async ({
  context,
  room,
  joinPlayer,
}) => {
  const names = ['First', 'The Quizzard of Oz and all of his many friends from the pub'];
  await joinScriptedPlayers(
    context,
    room,
    names.map((playerId, reactionMs) => ({ playerId, reactionMs })),
  );
  const ada = await joinPlayer('ada');
  await ada.page.setViewportSize({ width: 320, height: 480 });
  // No row expires while the page is hidden.
  await ada.page.evaluate(() => void Object.defineProperty(document, 'hidden', { value: true }));
  await room.openQuestion({ answer_window_ms: 100 });
  await room.waitForRuling();
  await room.openQuestion();
  await room.callApi('PUT', 'questions/1/disqualifications/First', { reason: 'test' });

  const notice = ada.page.locator('#corrections p', { hasText: 'a player was disqualified' });
  await expect(notice).toBeInViewport({ ratio: 0.99 });
  await checkLayout(ada.page, 'player-narrow-notice');
});

test('the standings on a projector count the players that they omit, and nobody who never joined', async ({
  context,
  room,
  openPhone,
}) => {
  await joinScriptedPlayers(
    context,
    room,
    Array.from({ length: 12 }, (_, index) => ({ playerId: `p${index}`, reactionMs: index })),
  );
  await room.createGrant('mistyped');
  const screen = await openPhone(await room.createSpectatorUrl());
  await room.openQuestion({ points: { win: 1 } });

  await expect(screen.standings).toContainText('Standings after question 1 · 10 of 12');
});
