import { expect } from '@playwright/test';
import { checkLayout, PHONE_VIEWPORT, test } from './support/fixtures.js';
import { CAPITAL_QUESTION } from './support/questions.js';
import { Room } from './support/room.js';
import { joinScriptedPlayers } from './support/scripted-players.js';

test('the countdown continues after the tap', async ({ context, room, joinPlayer }) => {
  await joinScriptedPlayers(context, room, [{ playerId: 'silent' }]);
  const ada = await joinPlayer('ada');
  await room.openQuestion();
  await ada.tapBuzzer(100);
  await expect(ada.outcome).toContainText('Answer saved. Waiting for the result.');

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

test('after the cutoff, players and the projector see what the room waits for', async ({
  cluster,
  context,
  openPhone,
}) => {
  const { room_id } = await cluster.callApi('POST', 'rooms', { min_allowance_ms: 5000, max_link_delay_ms: 5000 });
  const room = new Room(cluster, room_id);
  await joinScriptedPlayers(context, room, [{ playerId: 'silent' }]);
  const ada = await openPhone(await room.createJoinUrl('ada'));
  const { tokens } = await room.callApi('POST', 'tokens', { player_ids: ['screen'], role: 'spectator' });
  const screen = await openPhone(new URL(`#token=${tokens[0].token}`, ada.page.url()).href);
  await screen.page.setViewportSize({ width: 1280, height: 720 });
  await room.openQuestion({ ...CAPITAL_QUESTION, answer_window_ms: 5000 });
  await ada.tapButton('Canberra');

  await Promise.all(
    Object.entries({ player: ada, spectator: screen }).map(async ([name, { page }]) => {
      // The wait is too short for the growing intervals of an assertion.
      await page.waitForFunction(() =>
        /· \d s.*Waiting for 1 of 2 players/s.test(document.querySelector('main')?.textContent ?? ''),
      );
      await checkLayout(page, `${name}-waiting`);
    }),
  );
  await expect(ada.outcome).toContainText('You won!');
  await expect(screen.outcome).not.toContainText('Waiting');
});
