import { expect } from '@playwright/test';
import { checkLayout, PHONE_VIEWPORT, test } from './support/fixtures.js';
import { joinScriptedPlayers } from './support/scripted-players.js';

test('the countdown continues after the tap', async ({ context, room, joinPlayer }) => {
  await joinScriptedPlayers(context, room, [{ playerId: 'silent' }]);
  const ada = await joinPlayer('ada');
  await room.openQuestion();
  await ada.tapBuzzer(100);
  await expect(ada.outcome).toContainText('Answer saved. Waiting for the other players.');

  const getRemainingMs = () => ada.page.locator('#countdown').evaluate((bar) => Reflect.get(bar, 'value'));
  const remainingMs = await getRemainingMs();
  await expect.poll(getRemainingMs).toBeLessThan(remainingMs - 500);
  await expect(ada.page.locator('#seconds-left')).toHaveText(/\d\d s/);
});

test('a page whose WebSockets fail says so, and joins once they work', async ({ page, room }) => {
  await page.setViewportSize(PHONE_VIEWPORT);
  await page.addInitScript(() => {
    globalThis.WebSocket = class extends WebSocket {
      /** @param {string | URL} url */
      constructor(url) {
        super(document.title === 'unblocked' ? url : `${url}`.replace('/v1/play', '/healthz'));
      }
    };
  });
  await page.goto(await room.createJoinUrl('ada'));
  await expect(page.locator('#prompt')).toHaveText('Joining the room');
  await expect(page.locator('#outcome')).toContainText('may block WebSockets');
  await expect(page.locator('#question')).toBeHidden();
  await checkLayout(page, 'player-unreachable');

  await page.evaluate(() => (document.title = 'unblocked'));
  await expect(page.getByText('Waiting for the next question')).toBeVisible({ timeout: 60_000 });
  await expect(page.locator('#outcome')).not.toContainText('WebSockets');
});
