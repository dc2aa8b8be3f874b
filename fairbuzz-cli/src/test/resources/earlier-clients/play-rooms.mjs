// @ts-check
// Plays pairs of rooms with a release's SDK and host client, until standard input ends. Fails on a wrong result.
// Arguments: WEB_DIRECTORY API_KEY NODE_URL...
import assert from 'node:assert/strict';
import path from 'node:path';

const REACTION_MS = 250;
const [webDirectory, apiKey, ...urls] = process.argv.slice(2);

Object.assign(globalThis, {
  document: Object.assign(new EventTarget(), { hidden: false }),
  requestAnimationFrame: (/** @type {FrameRequestCallback} */ callback) =>
    queueMicrotask(() => callback(performance.now())),
});
/** @type {typeof import('../../../../../web/sdk/index.js')} */
const { joinRoom } = await import(path.resolve(webDirectory, 'sdk/index.js'));
/** @type {typeof import('../../../../../web/host-client/index.js')} */
const { HostClient } = await import(path.resolve(webDirectory, 'host-client/index.js'));
const host = new HostClient({ urls, apiKey });

/** Creates a room with one player, who answers question 1 only. */
async function createRoom() {
  const { room_id: roomId } = await host.createRoom({ min_allowance_ms: 5000, max_link_delay_ms: 5000 });
  const player = joinRoom((await host.createTokens(roomId, ['ana']))[0]);
  /** @type {Promise<string | null>[]} */
  const winners = [1, 2].map(
    (question) =>
      new Promise((resolve) => player.on('ruling', (ruling) => ruling.question === question && resolve(ruling.winner))),
  );
  player.on('prompt', ({ question }) => {
    if (question !== 1) return;
    // The first timer follows the SDK's animation frame, from which the reaction time counts.
    setTimeout(() => {
      const timeStamp = performance.now() + REACTION_MS;
      setTimeout(() => player.answer({ timeStamp }, 'b'), REACTION_MS + 5);
    });
  });
  await new Promise((resolve) => player.on('welcome', resolve));
  return { roomId, player, winners };
}

async function playRooms() {
  const rooms = [await createRoom(), await createRoom()];
  const results = await host.openQuestions(
    rooms.map(({ roomId }) => ({ room_id: roomId, question: 1 })),
    { prompt: '?', correct_choices: ['b'], answer_window_ms: 5000 },
  );
  for (const result of results) assert.equal(result.code, undefined);
  for (const { roomId, player, winners } of rooms) {
    assert.equal((await host.waitForRuling(roomId, 1)).winner, 'ana');
    assert.equal(await winners[0], 'ana');
    await host.openQuestion(roomId, 2, { prompt: '?', answer_window_ms: 120_000 });
    await host.closeQuestion(roomId, 2);
    assert.equal(await winners[1], null);
    await host.closeRoom(roomId);
    player.close();
  }
}

process.stdin.resume();
while (!process.stdin.readableEnded) {
  await playRooms();
  console.log('Played');
}
process.exit();
