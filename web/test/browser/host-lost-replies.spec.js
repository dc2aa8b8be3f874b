import { expect } from '@playwright/test';
import { test } from './support/fixtures.js';
/** @import { Page } from '@playwright/test' */

/**
 * From the next request with `method` on, every response is replaced by a proxy's error page, until `restoreReplies` or
 * a reload. The client does not retry its status, so no test waits for a timeout.
 * @param {Page} page
 * @param {string} method
 * @param {boolean} [isDelivered] Whether the requests reach the server.
 */
function loseReplies(page, method, isDelivered = true) {
  return page.evaluate((fault) => Reflect.set(window, 'fault', fault), { method, isDelivered });
}

/** @param {Page} page */
function restoreReplies(page) {
  return page.evaluate(() => Reflect.set(window, 'fault', undefined));
}

test.beforeEach(({ page }) =>
  page.addInitScript(() => {
    const sendRequest = fetch;
    window.fetch = async (url, options) => {
      const fault = Reflect.get(window, 'fault');
      if (!fault || !(fault.isActive ||= options?.method === fault.method)) {
        const response = await sendRequest(url, options);
        if (!Reflect.get(window, 'fault')?.isActive) return response;
      } else if (fault.isDelivered) {
        await sendRequest(url, options);
      }
      return new Response('<h1>Error</h1>', { status: 500 });
    };
  }),
);

for (const recovery of ['reconnect', 'reload']) {
  test(`a question whose reply was lost leaves the form after a ${recovery}`, async ({ host, page, room }) => {
    await host.openRoom(room.getHostUrl());
    await host.questionText.fill('Asked once');
    await loseReplies(page, 'PUT');
    await host.clickButton('Open question');
    await host.clickButton('Open anyway');
    await expect(page.getByRole('alert')).toContainText('did not confirm question 1, but it may have opened');
    await room.waitForRuling(1);

    await (recovery === 'reload' ? page.reload() : restoreReplies(page));
    await expect(host.panel).toContainText('Asked once');
    await expect(host.questionText).toHaveValue('Buzz now!');
    await expect(page.getByRole('alert')).toHaveCount(0);
    expect((await room.fetchStatus()).last_question).toBe(1);
  });
}

test('a question that never arrived stays in the form, and opens only when the host repeats it', async ({
  host,
  page,
  room,
}) => {
  await host.openRoom(room.getHostUrl());
  await host.questionText.fill('Not sent');
  await loseReplies(page, 'PUT', false);
  await host.clickButton('Open question');
  await host.clickButton('Open anyway');
  await expect(page.getByRole('alert')).toContainText('did not confirm question 1');
  await room.openQuestion();
  await room.waitForRuling();

  await restoreReplies(page);
  await expect(host.panel).toContainText('Prompt 1');
  await expect(page.getByRole('alert')).toHaveCount(0);
  await expect(host.questionText).toHaveValue('Not sent');
  expect((await room.fetchStatus()).last_question).toBe(1);
  await host.clickButton('Open question');
  await host.clickButton('Open anyway');
  await expect(host.panel).toContainText(/Question 2.*Not sent/s);
});

test('repeating "Create room" after a lost reply creates one room', async ({ host, page, room }) => {
  const name = `Created once after ${room.roomId}`;
  await host.openRoom(room.getHostUrl());
  await host.clickButton('New room');
  await page.getByLabel('Room name').fill(name);
  await loseReplies(page, 'POST');
  await host.clickButton('Create room');
  await expect(host.dialog.getByRole('alert')).toBeVisible();

  await restoreReplies(page);
  await host.clickButton('Create room');
  await expect(page.getByRole('heading', { level: 1 })).toHaveText(name);
  await page.getByRole('link', { name: 'All rooms' }).click();
  await expect(page.locator('#rooms').getByRole('link', { name })).toHaveCount(1);
});
