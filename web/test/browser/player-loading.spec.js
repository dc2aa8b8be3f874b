import { expect } from '@playwright/test';
import { checkLayout, PHONE_VIEWPORT, test } from './support/fixtures.js';

test('on a 900 ms link, one request precedes the WebSocket, and a reload downloads nothing', async ({
  joinPlayer,
  startLinkProxy,
}) => {
  const link = await startLinkProxy();
  link.oneWayDelayMs = 450;
  const ada = await joinPlayer('ada', link.origin);
  expect(link.httpLog.splice(0).slice(0, 3)).toEqual(['GET /play', '200', 'GET /v1/play']);

  await ada.reloadPage();
  expect(link.httpLog.slice(0, 3)).toEqual(['GET /play', '304', 'GET /v1/play']);
});

test('a damaged join link shows a page, which repairs the link if its token is whole', async ({ page, room }) => {
  await page.setViewportSize(PHONE_VIEWPORT);
  const joinUrl = await room.createJoinUrl('ada');
  for (const damagedPath of ['/play/#', '/Play#', '/play%23']) {
    await page.goto(joinUrl.replace('/play#', damagedPath));
    await checkLayout(page, 'not-found');
    await page.getByRole('link', { name: 'Join the quiz' }).click();
    await expect(page.locator('#connection')).toHaveText('Connected');
  }

  await page.goto(new URL('/pl', joinUrl).href);
  await expect(page.getByRole('heading')).toHaveText('This link does not work');
  await expect(page.getByRole('link')).toHaveCount(0);
  await page.goto(joinUrl.slice(0, -5));
  await expect(page.locator('#outcome')).toContainText('Ask the host for a new one');
});
