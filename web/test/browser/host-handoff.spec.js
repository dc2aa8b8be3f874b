import { once } from 'node:events';
import { createServer } from 'node:http';
import { expect } from '@playwright/test';
import { test } from './support/fixtures.js';
import { HostPage } from './support/host-page.js';
/** @import { Locator } from '@playwright/test' */

// The page's own address fails, as if its node had died.
test.beforeEach(async ({ host, room, startLinkProxy }) => {
  const link = await startLinkProxy();
  await host.openRoom(room.getHostUrl(link.origin));
  await host.questionText.fill('Draft question');
  link.stop();
  await expect(host.notices).toContainText('moved to another node');
});

/** @param {Locator} link */
async function openInNewTab(link) {
  const [page] = await Promise.all([link.page().context().waitForEvent('page'), link.click()]);
  return page;
}

for (const isStorageBlocked of [false, true]) {
  test.describe(`isStorageBlocked=${isStorageBlocked}`, () => {
    test.use({ isStorageBlocked });

    test('after a failover, the pages on another node are signed in, and keep the draft', async ({
      host,
      page,
      cluster,
    }) => {
      const link = host.notices.getByRole('link');
      expect(decodeURIComponent(`${await link.getAttribute('href')}`)).not.toContain(cluster.apiKey);
      const moved = new HostPage(await openInNewTab(link));
      await expect(moved.questionText).toHaveValue('Draft question');
      await moved.page.reload();
      await expect(moved.questionText).toHaveValue('Draft question');
      if (!isStorageBlocked) {
        expect(await moved.page.evaluate(() => [localStorage.length, document.cookie, window.name])).toEqual([
          0,
          '',
          '',
        ]);
      }
      await moved.clickButton('Sign out');
      await expect(moved.page.getByLabel('API key')).toBeVisible();

      await page.bringToFront();
      const clusterPage = await openInNewTab(page.getByRole('link', { name: 'Cluster' }));
      await expect(clusterPage.locator('#cluster-summary')).toContainText('Nodes up');
      await expect(moved.page.getByLabel('API key')).toBeVisible();
    });
  });
}

test('a signed-out tab keeps no copy of the key for the first address', async ({ host, page }) => {
  const moved = new HostPage(await openInNewTab(host.notices.getByRole('link')));
  await moved.clickButton('Sign out');
  await expect(moved.page.getByLabel('API key')).toBeVisible();

  const { origin, port } = new URL(page.url());
  const server = createServer((_, response) => response.setHeader('content-type', 'text/html').end('<p>Restarted'));
  await once(server.listen(Number(port), '127.0.0.1'), 'listening');
  try {
    await moved.page.goto(origin);
    expect(await moved.page.evaluate(() => JSON.stringify(sessionStorage))).not.toContain('apiKey');
  } finally {
    server.close().closeAllConnections();
  }
});

test('the key goes only to the tab that the link opened, at the origin of the link', async ({ host, page }) => {
  const link = host.notices.getByRole('link');
  const targetOrigins = await link.evaluate((/** @type {HTMLAnchorElement} */ anchor) => {
    /** @type {string[]} */
    const origins = [];
    const [openedTab, otherTab] = [0, 1].map(() => ({
      postMessage: (/** @type {unknown} */ _, /** @type {any} */ options) => origins.push(options.targetOrigin),
    }));
    Reflect.set(window, 'open', () => openedTab);
    anchor.click();
    const data = { type: 'fairbuzz:handoff-request:v1' };
    return [
      { source: otherTab, origin: anchor.origin },
      { source: openedTab, origin: 'https://redirected.test' },
      { source: openedTab, origin: anchor.origin },
      { source: openedTab, origin: anchor.origin },
    ].map((sender) => {
      dispatchEvent(Object.assign(new Event('message'), sender, { data }));
      return origins.splice(0).map((origin) => origin.replace(anchor.origin, 'link origin'));
    });
  });
  expect(targetOrigins).toEqual([[], [], ['link origin'], []]);
  expect(page.url()).not.toContain('api_key');
});

test('the old tab drops the draft that the new tab has asked', async ({ host }) => {
  const moved = new HostPage(await openInNewTab(host.notices.getByRole('link')));
  await expect(moved.summary).toContainText('connected');
  await moved.clickButton('Open question');
  await moved.clickButton('Open anyway');
  await expect(host.panel).toContainText('Draft question');
  await expect(host.questionText).toHaveValue('Buzz now!');
});

test('the failover link is not offered while no node responds', async ({ host, page }) => {
  await page.route('**/v1/**', (route) => route.abort());
  await expect(host.notices).toContainText('may be out of date');
  await expect(host.notices).not.toContainText('carry on');
});
