import { test as baseTest, expect } from '@playwright/test';
import { Cluster } from './cluster.js';
import { HostPage } from './host-page.js';
import { LinkProxy } from './link-proxy.js';
import { PlayerPage } from './player-page.js';
import { Room } from './room.js';
/** @import * as Playwright from '@playwright/test' */

/** A 375x667 screen without the browser's bars. */
export const PHONE_VIEWPORT = { width: 375, height: 553 };

const CLUSTER_START_TIMEOUT_MS = 180_000;

/**
 * @typedef {object} TestFixtures
 * @property {Error[]} pageErrors Uncaught exceptions of all pages; any of them fails the test.
 * @property {boolean} isStorageBlocked Whether every access to Web Storage throws, as with cookies blocked.
 * @property {Room} room
 * @property {HostPage} host The host page in `page`, not yet opened.
 * @property {() => Promise<PlayerPage>} createPhone Opens a blank page in a new browser profile.
 * @property {(joinUrl: string) => Promise<PlayerPage>} openPhone Joins from a new browser profile.
 * @property {(playerId: string, origin?: string) => Promise<PlayerPage>} joinPlayer Joins `room` from a new profile.
 * @property {() => Promise<LinkProxy>} startLinkProxy Starts a proxy to the first node.
 */

/**
 * @type {Playwright.Fixtures<TestFixtures, {cluster: Cluster}, Playwright.PlaywrightTestArgs,
 *   Playwright.PlaywrightWorkerArgs & Playwright.PlaywrightWorkerOptions>}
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
  isStorageBlocked: [false, { option: true }],
  pageErrors: [
    async ({ context, isStorageBlocked }, use) => {
      if (isStorageBlocked) await context.addInitScript(blockStorage);
      /** @type {Error[]} */
      const errors = [];
      context.on('weberror', (event) => errors.push(event.error()));
      await use(errors);
      // Firefox also reports its own diagnostics, such as a lost connection, under other names.
      expect(errors.filter((error) => error.name.endsWith('Error'))).toEqual([]);
    },
    { auto: true },
  ],
  room: async ({ cluster }, use) => {
    await use(new Room(cluster, (await cluster.callApi('POST', 'rooms', {})).room_id));
  },
  host: ({ page }, use) => use(new HostPage(page)),
  createPhone: async ({ browser, browserName, pageErrors, isStorageBlocked }, use) => {
    /** @type {Playwright.BrowserContext[]} */
    const contexts = [];
    await use(async () => {
      const context = await browser.newContext({
        viewport: PHONE_VIEWPORT,
        hasTouch: true,
        isMobile: browserName === 'chromium',
      });
      contexts.push(context);
      if (isStorageBlocked) await context.addInitScript(blockStorage);
      context.on('weberror', (event) => pageErrors.push(event.error()));
      return PlayerPage.create(await context.newPage());
    });
    await Promise.all(contexts.map((context) => context.close()));
  },
  openPhone: ({ createPhone }, use) => use(async (joinUrl) => (await createPhone()).joinRoom(joinUrl)),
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

function blockStorage() {
  for (const name of ['localStorage', 'sessionStorage']) {
    Object.defineProperty(window, name, {
      get() {
        throw new DOMException('The operation is insecure.', 'SecurityError');
      },
    });
  }
}

/**
 * Asserts that `page` does not scroll horizontally, and saves `test-results/screenshots/<browser>/<name>.png`.
 * @param {Playwright.Page} page
 * @param {string} name
 */
export async function checkLayout(page, name) {
  const { project } = test.info();
  await page.screenshot({ path: `${project.outputDir}/screenshots/${project.name}/${name}.png`, fullPage: true });
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBeLessThanOrEqual(
    page.viewportSize()?.width ?? 0,
  );
}
