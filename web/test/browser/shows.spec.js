import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';
import { CAPITAL_QUESTION } from './support/questions.js';
import { Room } from './support/room.js';
import { joinScriptedPlayers } from './support/scripted-players.js';

test("a phone and a projector get the show's result at its release", async ({
  cluster,
  room,
  context,
  joinPlayer,
  openPhone,
}) => {
  const otherRoom = new Room(cluster, (await cluster.callApi('POST', 'rooms', {})).room_id);
  await joinScriptedPlayers(context, otherRoom, [
    { playerId: 'fastest', reactionMs: 2, choice: 'Canberra' },
    { playerId: 'modified', reactionMs: 1, choice: 'Visit my shop' },
    ...Array.from({ length: 9 }, (_, index) => ({
      playerId: `wrong-${index}`,
      reactionMs: 3,
      choice: ['Sydney', 'Melbourne', 'Perth'][index % 3],
    })),
  ]);
  const ada = await joinPlayer('ada');
  const { tokens } = await room.callApi('POST', 'tokens', { player_ids: ['screen'], role: 'spectator' });
  const projector = await openPhone(`${cluster.nodes[0].http_url}/play#token=${tokens[0].token}`);
  await projector.page.setViewportSize({ width: 1280, height: 720 });
  const { show_id } = await cluster.callApi('POST', 'shows', { room_ids: [room.roomId, otherRoom.roomId] });
  const path = `shows/${show_id}/questions/1`;
  await cluster.callApi('PUT', path, {
    ...CAPITAL_QUESTION,
    answer_window_ms: 60_000,
    min_reaction_ms: 0,
    publish: 'on_release',
  });
  await ada.tapButton('Canberra');

  await cluster.callApi('GET', `${path}/ruling?wait_ms=1000`);
  await ada.reloadPage();
  await expect(ada.outcome).toContainText(/Waiting for the result\s+Your answer: Canberra/);
  await checkLayout(ada.page, 'show-withheld');
  expect([...ada.receivedMessages, ...projector.receivedMessages].filter(({ type }) => type === 'ruling')).toEqual([]);

  await cluster.callApi('POST', `${path}/release`, {});
  for (const reloads of [false, true]) {
    if (reloads) await ada.reloadPage();
    await expect(ada.outcome).toContainText('Correct, but not first');
    await expect(ada.winner).toContainText('fastest');
    await expect(ada.page.locator('#show-ranks span')).toHaveText([
      'Rank 12 of 12',
      '1 of 1 in your room',
      '2 correct',
    ]);
  }
  await expect(projector.page.locator('#show-ranks span')).toHaveText(['12 answers', '2 correct']);
  await expect(projector.page.locator('.choice-count')).toHaveText(['Sydney3', 'Canberra2', 'Melbourne3', 'Perth3']);
  await expect(projector.rankingRows.last()).toBeInViewport({ ratio: 1 });
  await checkLayout(ada.page, 'show-result');
  await checkLayout(projector.page, 'show-projector');
});

for (const hasOwnPoints of [true, false]) {
  test(`the close of a room does not name a show's leader as the winner, hasOwnPoints=${hasOwnPoints}`, async ({
    cluster,
    room,
    context,
    openPhone,
  }) => {
    const otherRoom = new Room(cluster, (await cluster.callApi('POST', 'rooms', {})).room_id);
    await joinScriptedPlayers(context, room, [{ playerId: 'local', reactionMs: 0, choice: 'a' }]);
    await joinScriptedPlayers(context, otherRoom, [{ playerId: 'stranger', reactionMs: 0, choice: 'b' }]);
    const projector = await openPhone(await room.createSpectatorUrl());
    await room.openQuestion(hasOwnPoints ? { points: { win: 50 } } : {});
    await room.waitForRuling();
    await expect(hasOwnPoints ? projector.standings : projector.winner).toContainText('local');
    const { show_id } = await cluster.callApi('POST', 'shows', { room_ids: [room.roomId, otherRoom.roomId] });
    const body = {
      prompt: 'Pick b',
      correct_choices: ['b'],
      answer_window_ms: 60_000,
      min_reaction_ms: 0,
      points: { win: 1 },
    };
    await cluster.callApi('PUT', `shows/${show_id}/questions/1`, body);
    await expect(projector.standings).toContainText(/Show standings after question 1.*stranger/s);

    await room.callApi('POST', 'close');

    await expect(projector.outcome).toContainText('Quiz over');
    await expect(projector.standings).toContainText(hasOwnPoints ? 'local won the quiz' : 'Show standings');
  });
}
