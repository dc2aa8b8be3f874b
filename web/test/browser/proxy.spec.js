// A browser runs one WebSocket handshake at a time for each address, and deploy/nginx.conf gives all nodes one address.
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { expect } from '@playwright/test';
import { stopProcess } from './support/cluster.js';
import { test } from './support/fixtures.js';
import { LinkProxy } from './support/link-proxy.js';
import { PlayerPage } from './support/player-page.js';
import { ACCEPT_CERTIFICATE_OPTIONS, findFreeAddress, startNginx } from './support/proxies.js';

test.use(ACCEPT_CERTIFICATE_OPTIONS);

const RECONNECT_ALLOWANCE_MS = 8200;

for (const { signal, roundTripMs } of [
  { signal: 'SIGSTOP', roundTripMs: 0 },
  { signal: 'SIGSTOP', roundTripMs: 900 },
  { signal: 'SIGKILL', roundTripMs: 900 },
]) {
  test(`the faster player wins on a ${roundTripMs} ms link after ${signal} of their node behind nginx`, async ({
    browserName,
    page,
    cluster,
    room,
    joinPlayer,
  }) => {
    test.skip(browserName !== 'chromium', 'Playwright cannot make Firefox accept the certificate.');
    const { primary } = await room.fetchStatus();
    const [failedNode] = cluster.nodes.filter((node) => node.node_id === primary);
    const [healthyNode] = cluster.nodes.filter((node) => node !== failedNode);
    const nginxAddress = await findFreeAddress();
    const directory = mkdtempSync(join(tmpdir(), 'fairbuzz-nginx-'));
    const nodeAddresses = cluster.nodes.map((node) => new URL(node.http_url).host);
    const nginx = startNginx(directory, nginxAddress, nodeAddresses);
    const link = new LinkProxy();
    await link.start(`https://${nginxAddress}`);
    const address = new URL(link.origin).host;
    try {
      // Has the effect of a client.url with a path prefix for each node.
      await page.addInitScript(
        ({ address, nodeAddresses }) => {
          /** @type {(url: unknown) => string} */
          const mapUrl = (url) =>
            nodeAddresses.reduce(
              (text, host, index) => text.replace(`://${host}/`, `s://${address}/n${index + 1}/`),
              String(url),
            );
          const directFetch = fetch;
          globalThis.fetch = (url, options) => directFetch(mapUrl(url), options);
          globalThis.WebSocket = class extends WebSocket {
            /** @param {string | URL} url */
            constructor(url) {
              super(mapUrl(url));
            }
          };
        },
        { address, nodeAddresses },
      );
      const fast = await PlayerPage.create(page);
      const joinUrl = await room.createJoinUrl('fast', `https://${address}/${primary}`);
      await expect(() => fast.joinRoom(joinUrl)).toPass();
      expect(fast.socketUrls[0]).toBe(`wss://${address}/${primary}/v1/play`);
      expect(fast.countMainConnections()).toBe(1);
      const slow = await joinPlayer('slow', healthyNode.http_url);
      await room.openQuestion({ answer_window_ms: 10_000, close_after: { answer_count: 1, trailing_ms: 0 } });
      await fast.buzzer.hover();

      link.oneWayDelayMs = roundTripMs / 2;
      const failedAtMs = performance.now();
      if (signal === 'SIGKILL') cluster.killNode(failedNode);
      else process.kill(failedNode.pid, signal);
      await page.waitForTimeout(300);
      await fast.buzzer.click();
      await slow.page.waitForTimeout(1200);
      await slow.page.keyboard.press(' '); // The buzzer is gone if the faster answer has arrived by now.

      await expect(slow.winner).toContainText('fast', { timeout: 30_000 });
      const waitMs = performance.now() - failedAtMs;
      expect(waitMs).toBeLessThan(RECONNECT_ALLOWANCE_MS);
      await expect(fast.outcome).toContainText('You won!', { timeout: 30_000 });
      await expect(fast.connection).toHaveText('Connected');
      // The ruling can arrive on the standby, before the page has noticed the silence of its main connection.
      await expect.poll(() => fast.countMainConnections()).toBeGreaterThan(1);
      expect(slow.sentMessages.some(({ type }) => type === 'answer' || type === 'pass')).toBe(true);
    } finally {
      link.stop();
      if (signal === 'SIGKILL') await cluster.restartKilledNodes();
      else process.kill(failedNode.pid, 'SIGCONT');
      await stopProcess(nginx);
      rmSync(directory, { recursive: true });
    }
  });
}

test('a host request with an Upgrade header fails while its node is down', async ({ playwright, cluster }) => {
  const directory = mkdtempSync(join(tmpdir(), 'fairbuzz-nginx-'));
  const address = await findFreeAddress();
  const [, ...runningAddresses] = cluster.nodes.map((node) => new URL(node.http_url).host);
  const nginx = startNginx(directory, address, [await findFreeAddress(), ...runningAddresses]);
  const client = await playwright.request.newContext({ baseURL: `https://${address}`, ignoreHTTPSErrors: true });
  try {
    await expect(async () => expect((await client.get('/n2/healthz')).status()).toBe(200)).toPass();
    for (const upgrade of ['h2c', 'websocket']) {
      const response = await client.put('/n1/v1/rooms/r/bans/ana', { headers: { upgrade } });
      expect(response.status()).toBe(503);
    }
  } finally {
    await client.dispose();
    await stopProcess(nginx);
    rmSync(directory, { recursive: true });
  }
});

test('nginx refuses a large body with the error code of the API', async ({ playwright, cluster }) => {
  const directory = mkdtempSync(join(tmpdir(), 'fairbuzz-nginx-'));
  const address = await findFreeAddress();
  const nginx = startNginx(
    directory,
    address,
    cluster.nodes.map((node) => new URL(node.http_url).host),
  );
  const client = await playwright.request.newContext({ baseURL: `https://${address}`, ignoreHTTPSErrors: true });
  try {
    await expect(async () => expect((await client.get('/n2/healthz')).status()).toBe(200)).toPass();
    for (const path of ['/v1/questions', '/n1/v1/questions']) {
      const response = await client.post(path, { data: ' '.repeat(2 ** 20 + 1) });
      expect([response.status(), (await response.json()).code]).toEqual([413, 'too_large']);
    }
  } finally {
    await client.dispose();
    await stopProcess(nginx);
    rmSync(directory, { recursive: true });
  }
});
