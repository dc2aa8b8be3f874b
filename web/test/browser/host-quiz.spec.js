import { expect } from '@playwright/test';
import { checkLayout, PHONE_VIEWPORT, test } from './support/fixtures.js';
import { joinScriptedPlayers } from './support/scripted-players.js';
/** @import { Room } from './support/room.js' */

/** Each answers with its own name. */
const PLAYERS = ['Ada', 'Bo', 'Christopher Montgomery-Smith'].map((playerId) => ({
  playerId,
  reactionMs: 0,
  choice: playerId,
}));

/**
 * @param {Room} room
 * @param {string[]} winnerIds
 */
async function playQuestions(room, winnerIds) {
  for (const winnerId of winnerIds) {
    await room.openQuestion({ correct_choices: [winnerId], points: { win: 1 } });
    await room.waitForRuling();
  }
}

test('the standings follow rulings and judgements, and name the winner of the quiz', async ({
  host,
  page,
  context,
  room,
}) => {
  await joinScriptedPlayers(context, room, PLAYERS);
  await host.openRoom(room.getHostUrl());
  await playQuestions(room, ['Bo', 'Ada', 'Bo']);
  await expect(page.locator('#standings li')).toHaveText([
    /^1\.Bo.*2 points/,
    /^2\.Ada.*1 point/,
    /^3\.Chris.*0 points/,
  ]);
  await checkLayout(page, 'host-standings');
  // With the clock stopped, no periodic reread can update the list of questions.
  await page.evaluate((timeMs) => void (performance.now = () => timeMs), await page.evaluate(() => performance.now()));
  await room.callApi('PUT', 'questions/3/disqualifications/Bo', { reason: 'test' });
  await expect(page.locator('#lead')).toHaveText('The lead is shared, with 1 point each.');

  await room.callApi('PUT', 'questions/1/void', { reason: 'test' });
  await expect(page.locator('#questions li').last()).toContainText('Voided');
  await room.callApi('POST', 'close');
  await expect(page.locator('#lead')).toHaveText('Ada won the quiz with 1 point.');
  await expect(host.panel).not.toContainText('or to disqualify');
  await page.setViewportSize(PHONE_VIEWPORT);
  await expect(page.locator('#lead')).toBeInViewport();
  await checkLayout(page, 'host-standings-phone');
});

test('the standings count questions that are too old to be listed', async ({ host, page, context, room }) => {
  await joinScriptedPlayers(context, room, PLAYERS);
  await playQuestions(room, ['Bo']);
  for (const { playerId } of PLAYERS) await room.callApi('DELETE', `players/${playerId}`);
  await playQuestions(room, Array(100).fill('nobody'));

  await host.openRoom(room.getHostUrl());
  await expect(page.locator('#questions li')).toHaveCount(100);
  await expect(page.locator('#lead')).toHaveText('Bo leads with 1 point.');
  await host.clickButton('Show earlier questions');
  await expect(page.locator('#questions li').last()).toContainText('Bo won');
});

test('rooms are listed by date after the running ones, and each page leads back to the quiz', async ({
  host,
  page,
  cluster,
  room,
  joinPlayer,
}) => {
  await joinPlayer('Ada');
  const names = [...'ABCDEFGH'].map((letter) => `${letter} after ${room.roomId}`);
  for (const name of names) {
    const { room_id } = await cluster.callApi('POST', 'rooms', { name });
    if (name.startsWith('C')) await cluster.callApi('POST', `rooms/${room_id}/close`);
    await page.waitForTimeout(2); // created_at counts milliseconds.
  }
  await host.openRoom(room.getHostUrl());
  await page.getByRole('link', { name: 'All rooms' }).click();
  await page.getByLabel('Filter rooms').fill(room.roomId);
  await expect(page.locator('#rooms strong')).toHaveText([room.roomId, ...names.toReversed()]);
  await checkLayout(page, 'host-rooms-by-date');
  await page.setViewportSize(PHONE_VIEWPORT);
  await checkLayout(page, 'host-rooms-phone');

  await page.getByRole('link', { name: names[2] }).click();
  await expect(host.summary).toContainText('Ended');
  await page.getByRole('link', { name: 'All rooms' }).click();
  await page.getByRole('link', { name: 'Return to' }).click();
  await expect(host.summary).toContainText(room.roomId);
  await page.getByRole('link', { name: 'Cluster' }).click();
  await expect(page.locator('#cluster-summary')).toBeVisible();
  await page.getByRole('link', { name: 'Host' }).click();
  await expect(host.summary).toContainText(room.roomId);
});
