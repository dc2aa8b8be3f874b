import { test as baseTest, devices, expect } from '@playwright/test';
import { Cluster } from './cluster.js';
import { LinkProxy } from './link-proxy.js';
import { PlayerPage } from './player-page.js';
import { Room } from './room.js';
/** @import * as Playwright from '@playwright/test' */

/** Includes the first build. */
const CLUSTER_START_TIMEOUT_MS = 600_000;

/**
 * @typedef {object} TestFixtures
 * @property {Error[]} pageErrors Uncaught exceptions of all pages; any of them fails the test.
 * @property {Room} room
 * @property {(joinUrl: string) => Promise<PlayerPage>} openPhone Joins from a new browser profile.
 * @property {(playerId: string, origin?: string) => Promise<PlayerPage>} joinPlayer Joins `room` from a new profile.
 * @property {() => Promise<LinkProxy>} startLinkProxy Starts a proxy to the first node.
 */

/**
 * @type {Playwright.Fixtures<TestFixtures, {cluster: Cluster}, Playwright.PlaywrightTestArgs,
 *   Playwright.PlaywrightWorkerArgs>}
 */
const fixtures = {
  cluster: [
    // eslint-disable-next-line no-empty-pattern -- Playwright reads the dependencies from this pattern.
    async ({}, use) => {
      const cluster = new Cluster();
      try {
        await cluster.start();
        await use(cluster);
      } finally {
        await cluster.stop();
      }
    },
    { scope: 'worker', timeout: CLUSTER_START_TIMEOUT_MS },
  ],
  pageErrors: [
    async ({ context }, use) => {
      /** @type {Error[]} */
      const errors = [];
      context.on('weberror', (event) => errors.push(event.error()));
      await use(errors);
      expect(errors).toEqual([]);
    },
    { auto: true },
  ],
  room: async ({ cluster }, use) => {
    await use(new Room(cluster, (await cluster.callApi('POST', 'rooms', {})).room_id));
  },
  openPhone: async ({ browser, pageErrors }, use) => {
    /** @type {Playwright.BrowserContext[]} */
    const contexts = [];
    await use(async (joinUrl) => {
      const context = await browser.newContext({ ...devices['Pixel 5'], deviceScaleFactor: 1 });
      contexts.push(context);
      context.on('weberror', (event) => pageErrors.push(event.error()));
      return new PlayerPage(await context.newPage()).joinRoom(joinUrl);
    });
    await Promise.all(contexts.map((context) => context.close()));
  },
  joinPlayer: async ({ room, openPhone }, use) => {
    await use(async (playerId, origin) => openPhone(await room.createJoinUrl(playerId, origin)));
  },
  startLinkProxy: async ({ cluster }, use) => {
    /** @type {LinkProxy[]} */
    const proxies = [];
    await use(async () => {
      const proxy = new LinkProxy();
      proxies.push(proxy);
      await proxy.start(cluster.nodes[0].http_url);
      return proxy;
    });
    for (const proxy of proxies) proxy.stop();
  },
};

export const test = baseTest.extend(fixtures);

/**
 * Asserts that `page` does not scroll horizontally, and saves `test-results/screenshots/<name>.png`.
 * @param {Playwright.Page} page
 * @param {string} name
 */
export async function checkLayout(page, name) {
  await page.screenshot({ path: `${test.info().project.outputDir}/screenshots/${name}.png`, fullPage: true });
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(page.viewportSize()?.width);
}
