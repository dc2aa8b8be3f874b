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

/**
 * Releases the held refresh, if any, and waits until the next one is blocked at its request for the standings.
 * @param {Page} page
 */
function holdNextRefresh(page) {
  return page.evaluate(
    () =>
      new Promise((onHeld) => {
        Reflect.set(window, 'onRefreshHeld', onHeld);
        Reflect.get(window, 'releaseRefresh')?.();
      }),
  );
}

/** @param {Page} page */
function releaseRefresh(page) {
  return page.evaluate(() => {
    Reflect.set(window, 'onRefreshHeld', undefined);
    Reflect.get(window, 'releaseRefresh')();
  });
}

test.beforeEach(({ page }) =>
  page.addInitScript(() => {
    const sendRequest = fetch;
    window.fetch = async (url, options) => {
      const onRefreshHeld = Reflect.get(window, 'onRefreshHeld');
      if (onRefreshHeld && `${url}`.includes('/standings')) {
        await new Promise((resolve) => {
          Reflect.set(window, 'releaseRefresh', resolve);
          onRefreshHeld();
        });
      }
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

test('a refresh that began before a failed write does not hide its error', async ({ host, page, room }) => {
  await host.openRoom(room.getHostUrl());
  await host.clickButton('Open question');
  await expect(host.dialog).toBeVisible();
  await holdNextRefresh(page);
  await page.evaluate(() => {
    const sendRequest = fetch;
    window.fetch = async (url, options) =>
      options?.method === 'PUT' ? new Response('<h1>Error</h1>', { status: 500 }) : sendRequest(url, options);
  });
  await host.clickButton('Open anyway');
  await expect(page.getByRole('alert')).toContainText('did not confirm question 1');

  await holdNextRefresh(page);
  await expect(page.getByRole('alert')).toContainText('did not confirm question 1');
  await releaseRefresh(page);
  await expect(page.getByRole('alert')).toHaveCount(0);
});

test('a button is disabled while it would ignore a click', async ({ host, page, room }) => {
  await host.openRoom(room.getHostUrl());
  await host.clickButton('End quiz');
  await expect(host.dialog).toBeVisible();
  await holdNextRefresh(page);
  await host.clickButton('Cancel');
  await expect(page.locator('#close-room')).toBeDisabled();

  await releaseRefresh(page);
  await host.endQuiz();
  await expect(host.summary).toContainText('all results are final');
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

test('an opening whose reply follows a refresh removes only one of two equal drafts', async ({ host, page, room }) => {
  await host.openRoom(room.getHostUrl());
  await host.importQuestions('Question\nSame\nSame\nSecond last\nLast');
  await expect(host.drafts).toHaveCount(4);
  await page.evaluate(() => {
    const sendRequest = fetch;
    const release = new Promise((resolve) => Reflect.set(window, 'releaseReplies', resolve));
    window.fetch = async (url, options) => {
      const response = await sendRequest(url, options);
      if (options?.method === 'PUT') await release;
      return response;
    };
  });
  await host.clickButton('Open question');
  await host.clickButton('Open anyway');
  await expect(host.drafts).toHaveCount(3);

  await page.evaluate(() => Reflect.get(window, 'releaseReplies')());

  await expect(host.verdict).toContainText('No winner');
  await expect(page.locator('#open-question')).toBeEnabled();
  await expect(host.drafts).toHaveText([/Same/, /Second last/, /Last/]);
});
