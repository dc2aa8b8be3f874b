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

/** Returns the center of the first match of `selector`, once the SDK has started its stopwatch. */
async function waitForControl(selector = '.choice') {
  await phone.waitForSelector(selector, { visible: true });
  return phone.$eval(selector, async (element) => {
    element.scrollIntoView({ block: 'nearest' });
    await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve, 50)));
    const { x, y, width, height } = element.getBoundingClientRect();
    return { x: Math.round(x + width / 2), y: Math.round(y + height / 2) };
  });
}

async function tapLastChoice() {
  await sleep(600); // Outlasts a fling.
  expect(await phone.$$('.choice:disabled')).toHaveLength(0);
  await phone.tap('.choice:last-child');
}

/**
 * @param {{x: number, y: number}} start
 * @param {number} restMs
 */
async function swipeUp({ x, y }, restMs) {
  await phone.touchscreen.touchStart(x, y);
  await sleep(restMs);
  for (const distancePx of [40, 80, 120]) await phone.touchscreen.touchMove(x, y - distancePx);
  await sleep(200);
  await phone.touchscreen.touchEnd();
}

for (const restMs of [0, 700]) {
  test(`a swipe that starts after ${restMs} ms on a choice does not answer`, async ({ room }) => {
    await room.openQuestion(LONG_QUESTION);
    await swipeUp(await waitForControl(), restMs);
    await tapLastChoice();

    expect((await room.waitForRuling()).ranking).toMatchObject([{ choice: 'Eight' }]);
  });
}

test('on a page that overflows, a swipe from the buzzer does not answer, and a tap does', async ({ room }) => {
  await room.openQuestion({ prompt: LONG_QUESTION.prompt.text.repeat(2) });
  await swipeUp(await waitForControl('.buzzer'), 0);
  await sleep(600);
  expect(await phone.$$('.buzzer:enabled')).toHaveLength(1);
  await phone.tap('.buzzer');

  expect((await room.waitForRuling()).winner).toBe('ada');
});

test('a thumb that rests where Pass appears does not pass, and a tap does', async ({ room }) => {
  await phone.setViewport({ width: 390, height: 720, hasTouch: true });
  await room.openQuestion();
  const { x, y } = await waitForControl('#pass');
  await phone.touchscreen.tap(x, y);
  expect((await room.waitForRuling()).winner).toBeNull();

  await phone.touchscreen.touchStart(x, y);
  await room.openQuestion();
  await waitForControl('#pass');
  await phone.touchscreen.touchEnd();
  await sleep(400);
  await phone.tap('.buzzer');

  expect((await room.waitForRuling()).winner).toBe('ada');
});

test('neither a touch that began before the question nor a right click answers', async ({ room }) => {
  await room.openQuestion(LONG_QUESTION);
  const { x, y } = await waitForControl();
  await phone.touchscreen.tap(x, y);
  expect((await room.waitForRuling()).ranking).toMatchObject([{ choice: 'One' }]);
  await phone.waitForSelector('.choice', { hidden: true });

  await phone.touchscreen.touchStart(x, y);
  await room.openQuestion(LONG_QUESTION);
  await waitForControl();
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

// /play forbids panning while it fits the screen. On a page that allows it, only the SDK can save the tap.
for (const allowsPanning of [false, true]) {
  test(`a tap on the buzzer counts while a resting thumb has slipped, allowsPanning=${allowsPanning}`, async ({
    room,
    browserName,
  }) => {
    test.skip(browserName !== 'chromium', 'Only Chromium turns scripted touches into gestures.');
    if (allowsPanning) await phone.evaluate(() => void (document.body.style.touchAction = 'auto'));
    const thumb = await phone.touchscreen.touchStart(5, 400);
    for (const y of [390, 380, 370]) await thumb.move(5, y);
    await room.openQuestion({ answer_window_ms: 10_000 });
    const { x, y } = await waitForControl('.buzzer');
    await (await phone.touchscreen.touchStart(x, y)).end();

    expect((await room.waitForRuling()).winner).toBe('ada');
  });
}

test('a touch during a scroll answers only if the browser generates a click', async ({ room }) => {
  await room.openQuestion(LONG_QUESTION);
  await waitForControl();
  // These are the events of a touch that stops a fling. A real fling depends on the machine's load.
  await phone.$eval('.choice', (element) => {
    document.dispatchEvent(new Event('scroll'));
    for (const type of ['pointerdown', 'pointerup']) {
      element.dispatchEvent(new PointerEvent(type, { pointerType: 'touch', bubbles: true }));
    }
  });
  await phone.evaluate(() => addEventListener('pointerdown', () => document.dispatchEvent(new Event('scroll'))));
  await tapLastChoice();

  expect((await room.waitForRuling()).ranking).toMatchObject([{ choice: 'Eight' }]);
});

test('a touch that stops a fling does not answer, and the next tap does', async ({ room, browserName }) => {
  test.skip(browserName !== 'chromium', 'Only Chromium turns scripted touches into gestures.');
  await phone.setViewport({ ...PHONE_VIEWPORT, hasTouch: true, isMobile: true });
  await expect.poll(() => phone.$eval('#connection', (element) => element.textContent)).toBe('Connected');
  await room.openQuestion({ ...LONG_QUESTION, answer_window_ms: 30_000 });
  await waitForControl();
  // The whole fling stays inside the first choice.
  await phone.$eval('button.choice', (element) => void (element.style.height = '20000px'));
  await phone.waitForSelector('body.scrollable');
  await phone.evaluate(() => scrollTo(0, 1000));
  const session = await phone.createCDPSession();
  /** @type {(type: 'touchStart' | 'touchMove' | 'touchEnd', y?: number, timestamp?: number) => Promise<unknown>} */
  const sendTouch = (type, y, timestamp) =>
    session.send('Input.dispatchTouchEvent', { type, touchPoints: y ? [{ x: 180, y }] : [], timestamp });

  // Explicit timestamps make the fling's velocity, and so its duration, independent of the machine's speed.
  const startSeconds = Date.now() / 1000;
  await sendTouch('touchStart', 500, startSeconds);
  for (let step = 1; step <= 5; step++) await sendTouch('touchMove', 500 - 80 * step, startSeconds + 0.005 * step);
  await sendTouch('touchEnd', undefined, startSeconds + 0.03);
  await phone.waitForFunction(() => scrollY > 1600);
  await sendTouch('touchStart', 300);
  await sleep(80);
  await sendTouch('touchEnd');
  await sleep(600); // Outlasts the SDK's wait for a click.
  expect(await phone.$$('.choice:enabled')).toHaveLength(8);
  const { x, y } = await waitForControl('.choice:last-child');
  await phone.touchscreen.tap(x, y);

  expect((await room.waitForRuling()).ranking).toMatchObject([{ choice: 'Eight' }]);
});

test('with nothing to scroll, a touch that slips inside a choice answers, and one that leaves it does not', async ({
  room,
}) => {
  await room.openQuestion({ prompt: { text: 'Which?', choices: ['One', 'Two'] }, answer_window_ms: 30_000 });
  await swipeUp(await waitForControl(), 0);
  const { x, y } = await waitForControl('.choice:last-child');
  await phone.touchscreen.touchStart(x, y);
  for (const distancePx of [16, 40]) await phone.touchscreen.touchMove(x + distancePx, y);
  await phone.touchscreen.touchEnd();

  expect((await room.waitForRuling()).ranking).toMatchObject([{ choice: 'Two' }]);
});

/**
 * Touches the first control, and slips inside it.
 * @param {number} distanceXPx
 * @param {number} distanceYPx
 */
async function slipOnFirstControl(distanceXPx, distanceYPx) {
  const { x, y } = await waitForControl('#controls button');
  await phone.touchscreen.touchStart(x, y);
  for (const share of [0.3, 0.6, 1])
    await phone.touchscreen.touchMove(x + share * distanceXPx, y + share * distanceYPx);
  await phone.touchscreen.touchEnd();
}

for (const [width, height, choiceCount] of [
  [658, 320, 0],
  [658, 320, 4],
  [375, 553, 4],
  [320, 568, 4],
]) {
  test(`a slip answers a picture question with ${choiceCount} choices at ${width}x${height}`, async ({ room }) => {
    await phone.setViewport({ width, height, hasTouch: true });
    const prompt = {
      text: 'Which of these four cities was the capital of Brazil before Brasilia was built in 1960?',
      choices: ['Rio de Janeiro', 'Salvador', 'São Paulo', 'Recife'].slice(0, choiceCount),
      // The picture's area is reserved although it fails to load.
      sealed_media: { url: 'none', key: '' },
    };
    await room.openQuestion({ prompt, answer_window_ms: 15_000 });
    await slipOnFirstControl(0, -20);

    expect((await room.waitForRuling()).winner).toBe('ada');
  });
}

test('on a page that scrolls, a sideways slip inside a choice answers', async ({ room }) => {
  await room.openQuestion({ prompt: LONG_QUESTION.prompt, answer_window_ms: 15_000 });
  await phone.waitForSelector('body.scrollable');
  await slipOnFirstControl(20, 0);

  expect((await room.waitForRuling()).ranking).toMatchObject([{ choice: 'One' }]);
});
