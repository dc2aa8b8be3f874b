import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';
import { CAPITAL_QUESTION, LONG_QUESTION } from './support/questions.js';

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
