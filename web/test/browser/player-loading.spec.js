import { once } from 'node:events';
import { request } from 'node:http';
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
  // The old page may be dialing its standby during the reload.
  expect(link.httpLog.filter((entry) => !['GET /v1/play', '101'].includes(entry))).toEqual(['GET /play', '304']);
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

test('a page serves HEAD and lists it in Allow, and the probe ignores an upgrade to h2c', async ({ cluster }) => {
  /** @type {(path: string, options: import('node:http').RequestOptions) => Promise<import('node:http').IncomingMessage>} */
  const sendRequest = async (path, options) => {
    const [response] = await once(
      request(cluster.nodes[0].http_url + path, { ...options, agent: false }).end(),
      'response',
    );
    return response.resume();
  };
  const [get, head, post] = await Promise.all(
    ['GET', 'HEAD', 'POST'].map((method) => sendRequest('/play', { method })),
  );
  expect({ ...head.headers, date: '' }).toEqual({ ...get.headers, date: '' });
  expect([post.statusCode, post.headers.allow]).toEqual([405, 'GET, HEAD']);

  const probe = await sendRequest('/v1/play', { headers: { connection: 'upgrade', upgrade: 'h2c' } });
  expect(probe.statusCode).toBe(200);
  const refusal = await sendRequest('/v1/play', { headers: { connection: 'upgrade', upgrade: 'h2c, WebSocket' } });
  expect(refusal.statusCode).toBe(400);
  expect(refusal.headers).toMatchObject({ 'sec-websocket-version': '13', date: expect.stringMatching(/ GMT$/) });
});
