// Puppeteer drives these tests, because Playwright has no swipes, and no touch at all in an unpatched Firefox.
import { setTimeout as sleep } from 'node:timers/promises';
import { expect } from '@playwright/test';
import puppeteer from 'puppeteer-core';
import { CHROMIUM_ARGUMENTS, findBrowser, FIREFOX_PREFERENCES } from './support/browsers.js';
import { PHONE_VIEWPORT, test } from './support/fixtures.js';
import { LONG_QUESTION } from './support/questions.js';
/** @import { Browser, Page } from 'puppeteer-core' */

/** @type {Browser} */
let browser;
/** @type {Page} */
let phone;

test.beforeAll(async ({ browserName }) => {
  browser = await puppeteer.launch({
    executablePath: findBrowser(browserName),
    ...(browserName === 'firefox'
      ? { browser: 'firefox', extraPrefsFirefox: FIREFOX_PREFERENCES }
      : { pipe: true, args: ['--no-sandbox', ...CHROMIUM_ARGUMENTS] }),
  });
});

test.afterAll(() => browser.close());

test.beforeEach(async ({ room }) => {
  phone = await browser.newPage();
  await phone.setViewport({ ...PHONE_VIEWPORT, hasTouch: true });
  await phone.goto(await room.createJoinUrl('ada'));
  await expect.poll(() => phone.$eval('#connection', (element) => element.textContent)).toBe('Connected');
});

test.afterEach(() => phone.close());

/** Returns the center of the first choice, once the SDK has started its stopwatch. */
async function waitForFirstChoice() {
  await phone.waitForSelector('.choice');
  return phone.$eval('.choice', async (element) => {
    await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve, 50)));
    const { x, y, width, height } = element.getBoundingClientRect();
    return { x: Math.round(x + width / 2), y: Math.round(y + height / 2) };
  });
}

async function tapLastChoice() {
  await sleep(600); // Outlasts the SDK's limit for a stationary touch, and a fling.
  expect(await phone.$$('.choice:disabled')).toHaveLength(0);
  await phone.tap('.choice:last-child');
}

test('a swipe that starts on a choice does not answer', async ({ room }) => {
  await room.openQuestion(LONG_QUESTION);
  const { x, y } = await waitForFirstChoice();
  await phone.touchscreen.touchStart(x, y);
  for (const distancePx of [40, 80, 120]) await phone.touchscreen.touchMove(x, y - distancePx);
  await sleep(200);
  await phone.touchscreen.touchEnd();
  await tapLastChoice();

  expect((await room.waitForRuling()).ranking).toMatchObject([{ choice: 'Eight' }]);
});

test('neither a touch that began before the question nor a right click answers', async ({ room }) => {
  await room.openQuestion(LONG_QUESTION);
  const { x, y } = await waitForFirstChoice();
  await phone.touchscreen.tap(x, y);
  expect((await room.waitForRuling()).ranking).toMatchObject([{ choice: 'One' }]);
  await phone.waitForSelector('.choice', { hidden: true });

  await phone.touchscreen.touchStart(x, y);
  await room.openQuestion(LONG_QUESTION);
  await waitForFirstChoice();
  await phone.touchscreen.touchEnd();
  await phone.evaluate(() => addEventListener('contextmenu', (event) => event.preventDefault()));
  await phone.mouse.click(x, y, { button: 'right' });
  await tapLastChoice();

  expect((await room.waitForRuling()).ranking).toMatchObject([{ choice: 'Eight' }]);
});

test('the buzzer answers before the finger lifts', async ({ room }) => {
  await room.openQuestion();
  const buzzer = await phone.waitForSelector('.buzzer');
  await phone.evaluate(() => new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve, 50))));
  await buzzer?.touchStart();

  expect((await room.waitForRuling()).winner).toBe('ada');
  await phone.touchscreen.touchEnd();
});
