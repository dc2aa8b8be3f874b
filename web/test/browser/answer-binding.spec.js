// Sends real input to Player.bindAnswer. The page and the server are mocks, so no cluster is needed.
import { join } from 'node:path';
import { expect, test } from '@playwright/test';
/** @import { Page, WebSocketRoute } from '@playwright/test' */

const PAGE_HTML = `<!doctype html>
<body style="margin: 0; height: 3000px">
<style>button { display: block; width: 300px; height: 150px; user-select: none }</style>
<button id="buzzer" style="touch-action: none">Buzz</button><button id="choice">A</button><input />
<script type="module">
  import { joinRoom } from '/sdk/index.js';
  const player = joinRoom({ token: 'token', endpoints: ['ws://quiz.test/v1/play'] });
  window.player = player;
  player.bindAnswer(document.querySelector('#buzzer'));
  player.bindAnswer(document.querySelector('#choice'), { choice: 'a', keys: ['a'] });
</script>`;
const BUZZER_Y = 75;
const CHOICE_Y = 280;

test.use({ hasTouch: true });
test.skip(({ browserName }) => browserName !== 'chromium', 'Touch gestures need the DevTools protocol');

/** @param {Page} page */
async function openPlayer(page) {
  /** @type {Record<string, any>[]} */
  const frames = [];
  /** @type {WebSocketRoute} */
  let socket;
  const sendFrame = (/** @type {object} */ frame) => socket.send(JSON.stringify(frame));
  const findFrame = (/** @type {string} */ type) => frames.find((frame) => frame.type === type);
  const waitForFrame = async (/** @type {string} */ type) => {
    await expect.poll(() => findFrame(type), { intervals: [5] }).toBeDefined();
    return findFrame(type) ?? {};
  };
  await page.route('**/*', (route) => route.fulfill({ contentType: 'text/html', body: PAGE_HTML }));
  await page.route('**/sdk/*', (route, request) =>
    route.fulfill({ path: join(import.meta.dirname, '../..', new URL(request.url()).pathname) }),
  );
  await page.routeWebSocket(/./, (route) => (socket = route).onMessage((text) => frames.push(JSON.parse(`${text}`))));
  await page.goto('http://quiz.test/');
  await waitForFrame('join');
  sendFrame({ type: 'welcome', room_id: 'room', player_id: 'ada', endpoints: [] });
  sendFrame({ type: 'ping', id: 1, next_ms: 600_000 });
  const devTools = await page.context().newCDPSession(page);
  return {
    waitForFrame,
    async showPrompt(answerWindowMs = 60_000) {
      sendFrame({ type: 'prompt', question: 1, stamp: 'stamp', prompt: 'Go', answer_window_ms: answerWindowMs });
      await waitForFrame('displayed');
    },
    /**
     * @param {'touchStart' | 'touchMove' | 'touchEnd'} type
     * @param {number} [y]
     */
    sendTouch: (type, y) => devTools.send('Input.dispatchTouchEvent', { type, touchPoints: y ? [{ x: 100, y }] : [] }),
    async expectNoAnswer() {
      await page.waitForTimeout(700);
      expect(findFrame('answer')).toBeUndefined();
    },
  };
}

test('a swipe and secondary clicks do not answer, and a tap does', async ({ page }) => {
  const player = await openPlayer(page);
  await player.showPrompt();
  await page.click('#choice', { button: 'right' });
  await page.click('#choice', { button: 'middle' });
  const scroll = await page.evaluateHandle(() => ({
    end: new Promise((resolve) => addEventListener('scrollend', resolve)),
  }));
  await Promise.all([
    player.sendTouch('touchStart', CHOICE_Y),
    ...[20, 40, 60].map((distance) => player.sendTouch('touchMove', CHOICE_Y - distance)),
  ]);
  await player.sendTouch('touchEnd');
  await player.expectNoAnswer();
  expect(await page.evaluate(() => scrollY)).toBeGreaterThan(0);

  // The swipe can become a fling, and a tap that stops one must not answer.
  await scroll.evaluate(({ end }) => end.then(() => scrollTo(0, 0)));
  await player.expectNoAnswer();
  await page.tap('#choice');
  expect((await player.waitForFrame('answer')).choice).toBe('a');
});

for (const input of ['touch', 'mouse', 'Space', 'Enter', 'a']) {
  test(`input "${input}" that began before the prompt does not answer, and the next one does`, async ({ page }) => {
    const player = await openPlayer(page);
    await page.focus('#choice');
    await page.mouse.move(100, CHOICE_Y);
    const [press, release] = {
      touch: [() => player.sendTouch('touchStart', CHOICE_Y), () => player.sendTouch('touchEnd')],
      mouse: [() => page.mouse.down(), () => page.mouse.up()],
    }[input] ?? [() => page.keyboard.down(input), () => page.keyboard.press(input)]; // press() auto-repeats a held key.

    await press();
    await player.showPrompt();
    await release();
    await player.expectNoAnswer();

    await press();
    if (input === 'touch') await release();
    expect((await player.waitForFrame('answer')).choice).toBe('a');
  });
}

test('a touch that ends after the cutoff answers with the time of its start', async ({ page }) => {
  const player = await openPlayer(page);
  await player.showPrompt(490);
  await page.waitForTimeout(200);
  await player.sendTouch('touchStart', CHOICE_Y);
  await page.waitForTimeout(330);
  await player.sendTouch('touchEnd');
  expect((await player.waitForFrame('answer')).reaction_us).toBeLessThan(490_000);
});

test('a resting touch answers only when it ends, and is timed from 500 ms before that', async ({ page }) => {
  const player = await openPlayer(page);
  await player.showPrompt();
  await player.sendTouch('touchStart', CHOICE_Y);
  await page.waitForTimeout(800);
  await player.expectNoAnswer();
  await player.sendTouch('touchEnd');
  expect((await player.waitForFrame('answer')).reaction_us).toBeGreaterThan(1_000_000);
});

test('a resting touch does not prevent the pass at the cutoff', async ({ page }) => {
  const player = await openPlayer(page);
  await player.showPrompt(490);
  await player.sendTouch('touchStart', CHOICE_Y);
  await player.waitForFrame('pass');
  await player.sendTouch('touchEnd');
  await player.expectNoAnswer();
});

test('an element that cannot start a scroll answers although the touch moves', async ({ page }) => {
  const player = await openPlayer(page);
  await player.showPrompt();
  await player.sendTouch('touchStart', BUZZER_Y);
  await player.sendTouch('touchMove', BUZZER_Y - 50);
  expect((await player.waitForFrame('answer')).choice).toBeUndefined();
});

test('a shortcut is ignored in a text field, and an assistive click answers', async ({ page }) => {
  const player = await openPlayer(page);
  await player.showPrompt();
  await page.press('input', 'a');
  await player.expectNoAnswer();
  await expect(page.locator('input')).toHaveValue('a');

  await page.dispatchEvent('#choice', 'click');
  expect((await player.waitForFrame('answer')).choice).toBe('a');
});

for (const input of ['touch', 'key']) {
  test(`a button that was bound inside a template accepts a ${input}`, async ({ page }) => {
    const player = await openPlayer(page);
    await page.evaluate(`{
      const template = Object.assign(document.createElement('template'), { innerHTML: '<button>B</button>' });
      const button = template.content.firstChild.cloneNode(true);
      player.bindAnswer(button, { choice: 'b', keys: ['b'] });
      document.querySelector('#choice').replaceWith(button);
    }`);
    await player.showPrompt();
    if (input === 'key') await page.keyboard.press('b');
    else await page.touchscreen.tap(100, CHOICE_Y);
    expect(await player.waitForFrame('answer')).toMatchObject({ choice: 'b' });
  });
}

for (const { scroller, isAncestor } of [
  { scroller: 'visualViewport', isAncestor: true },
  { scroller: 'slot.parentNode', isAncestor: true },
  { scroller: "document.querySelector('input')", isAncestor: false },
]) {
  test(`a touch without a click ${isAncestor ? 'stops' : 'ignores'} a scroll of ${scroller}`, async ({ page }) => {
    const player = await openPlayer(page);
    await page.evaluate(`
      var [host, button, slot] = ['div', 'button', 'slot'].map((name) => document.createElement(name));
      host.attachShadow({ mode: 'open' }).appendChild(document.createElement('div')).append(slot);
      player.bindAnswer(button, { choice: 'b' });
      document.body.appendChild(host).append(button);`);
    await player.showPrompt();
    await page.evaluate(`
      ${scroller}.dispatchEvent(new Event('scroll'));
      for (const type of ['pointerdown', 'pointerup'])
        button.dispatchEvent(new PointerEvent(type, { pointerType: 'touch', bubbles: true }));`);
    if (isAncestor) await player.expectNoAnswer();
    else expect(await player.waitForFrame('answer')).toMatchObject({ choice: 'b' });
  });
}

for (const { name, settleScroll, isAnswer } of [
  { name: 'while no frame is drawn does not answer', settleScroll: '', isAnswer: false },
  { name: 'after scrollend answers', settleScroll: "document.dispatchEvent(new Event('scrollend'))", isAnswer: true },
  {
    name: 'after frames without a scroll event answers',
    settleScroll: 'for (let count = 0; count < 20; count++) await new Promise(requestAnimationFrame)',
    isAnswer: true,
  },
]) {
  test(`a touch without a click, 200 ms after a scroll event, ${name}`, async ({ page }) => {
    const player = await openPlayer(page);
    await player.showPrompt();
    await page.evaluate(`(async () => {
      document.dispatchEvent(new Event('scroll'));
      ${settleScroll};
      for (const endMs = performance.now() + 200; performance.now() < endMs; ); // Blocks all frames.
      for (const type of ['pointerdown', 'pointerup'])
        document.querySelector('#choice').dispatchEvent(new PointerEvent(type, { pointerType: 'touch', bubbles: true }));
    })()`);
    if (isAnswer) expect(await player.waitForFrame('answer')).toMatchObject({ choice: 'a' });
    else await player.expectNoAnswer();
  });
}
