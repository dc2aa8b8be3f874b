// All nodes have one client.url, and the browsers reach them only through it, over TLS.
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { expect } from '@playwright/test';
import { stopProcess } from './support/cluster.js';
import { test as baseTest } from './support/fixtures.js';
import { LinkProxy } from './support/link-proxy.js';
import { PlayerPage } from './support/player-page.js';
import { ACCEPT_CERTIFICATE_OPTIONS, findFreeAddress, startHaproxy, startNginx } from './support/proxies.js';
/** @import * as Playwright from '@playwright/test' */
/** @import { Cluster } from './support/cluster.js' */

/** @typedef {{link: LinkProxy, address: string, url: string}} PublicSite `link` leads from `url` to `address`. */

/** @type {Playwright.Fixtures<{}, {site: PublicSite}, {}, {cluster: Cluster}>} */
const fixtures = {
  site: [
    async ({ cluster }, use) => {
      const address = await findFreeAddress();
      const link = new LinkProxy();
      await link.start(`https://${address}`);
      const url = link.origin.replace('http:', 'https:');
      for (const node of cluster.nodes) {
        node.command.push('--set', `client.url=${url}`);
        cluster.killNode(node);
      }
      await expect
        .poll(() => Promise.allSettled(cluster.nodes.map((node) => fetch(`${node.http_url}/healthz`))))
        .toMatchObject(cluster.nodes.map(() => ({ status: 'rejected' })));
      await cluster.restartKilledNodes();
      await use({ link, address, url });
      link.stop();
    },
    { scope: 'worker', timeout: 120_000, auto: true },
  ],
};
const test = baseTest.extend(fixtures);
test.use(ACCEPT_CERTIFICATE_OPTIONS);

/** The size of the prompt shows which TLS connection is the main one. */
const BUZZER_QUESTION = {
  prompt: 'Ready?'.padEnd(2000),
  answer_window_ms: 10_000,
  close_after: { answer_count: 1, trailing_ms: 0 },
};

/** A stall of both connections of one player counts as their departure, so a test of the reconnect needs a page without a standby. */
function dropStandbyJoins() {
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function (data) {
    if (!JSON.parse(String(data)).standby) send.call(this, data);
  };
}

for (const [proxyName, startProxy] of Object.entries({ nginx: startNginx, HAProxy: startHaproxy })) {
  test.describe(`behind ${proxyName}`, () => {
    let stopProxy = async () => {};

    test.beforeEach(async ({ cluster, site, page }) => {
      const directory = mkdtempSync(join(tmpdir(), 'fairbuzz-proxy-'));
      const nodeAddresses = cluster.nodes.map((node) => new URL(node.http_url).host);
      const proxy = startProxy(directory, site.address, nodeAddresses);
      stopProxy = () => stopProcess(proxy).then(() => rmSync(directory, { recursive: true }));
      site.link.oneWayDelayMs = 0;
      site.link.acceptNewConnections();
      await expect(async () => expect((await page.goto(`${site.url}/readyz`))?.status()).toBe(200)).toPass();
    });

    test.afterEach(() => stopProxy());

    for (const fault of [
      'a pause of their node',
      'a stall of their only connection',
      'a stall of all but their standby',
    ]) {
      test(`the faster player wins on a 900 ms link after ${fault}`, async ({
        page,
        cluster,
        site,
        room,
        openPhone,
      }) => {
        if (fault.includes('only')) await page.addInitScript(dropStandbyJoins);
        const fast = await (await PlayerPage.create(page)).joinRoom(await room.createJoinUrl('fast', site.url));
        const nodeId = fast.receivedMessages.find(({ type }) => type === 'welcome')?.node;
        const [mainNode] = cluster.nodes.filter((node) => node.node_id === nodeId);
        const slow = await openPhone(await room.createJoinUrl('slow', `https://${site.address}`));
        if (fault.includes('standby')) {
          await expect.poll(() => fast.receivedMessages.filter(({ type }) => type === 'welcome').length).toBe(2);
        }
        const stallMainConnection = site.link.watchBusiestConnection();
        await room.openQuestion(BUZZER_QUESTION);
        await fast.buzzer.hover();

        site.link.oneWayDelayMs = 450;
        if (fault.includes('pause')) process.kill(mainNode.pid, 'SIGSTOP');
        else if (fault.includes('only')) site.link.stallOpenConnections();
        else stallMainConnection();
        try {
          await page.waitForTimeout(300);
          await fast.buzzer.click();
          await slow.page.waitForTimeout(1200);
          await slow.page.keyboard.press(' '); // The buzzer is gone if the faster answer has arrived by now.

          await expect(slow.winner).toContainText('fast', { timeout: 30_000 });
          await expect(fast.outcome).toContainText('You won!', { timeout: 30_000 });
          const answers = fast.sentMessages.filter(({ type }) => type === 'answer');
          expect(answers.length, 'the answer was sent again').toBeGreaterThan(1);
          expect(fast.socketUrls).toContainEqual(expect.stringContaining('/v1/play?node='));
        } finally {
          process.kill(mainNode.pid, 'SIGCONT');
        }
      });
    }

    test('the host page and its links keep their address while a node is down', async ({
      host,
      cluster,
      site,
      room,
      openPhone,
    }) => {
      await host.openRoom(room.getHostUrl(site.url));
      cluster.killNode(cluster.nodes[0]);
      try {
        await host.invitePlayer('Ada');
        expect(await host.getJoinUrl('Ada')).toContain(`${site.url}/play#`);
        const ada = await openPhone(await host.getJoinUrl('Ada'));
        await expect(host.summary).toContainText('1 player connected');
        await Promise.all([ada.tapBuzzer(150), host.clickButton('Open question')]);

        await expect(host.verdict).toContainText('Ada won');
        await expect(host.notices).not.toContainText('moved to another node');
      } finally {
        await cluster.restartKilledNodes();
      }
    });
  });
}
