import assert from 'node:assert/strict';
import { createAnswer } from './game.js';

/** No link explains more delay than this. */
const MAX_EXPLAINED_DELAY_MS = 1000;

/** Opens a question in which one more player honestly answers at once. @param {import('./game.js').Game} game */
export async function openContestedQuestion(game) {
  const runnerUp = await game.joinPlayer('runner-up');
  await game.openQuestion();
  const prompt = await runnerUp.readFrame('prompt');
  assert.equal(await runnerUp.requestReply(createAnswer(prompt, 10)), 'receipt');
  await runnerUp.closeSocket(1000);
  return prompt;
}

/**
 * Lets each client report 5 us for a prompt that is over `minAgeMs` old, and then ends the question. Each answer must
 * be refused, or be flagged with that whole time in its evidence. The honest runner-up of `openContestedQuestion`
 * leaves no win verified.
 * @param {import('./game.js').Game} game @param {Record<string, import('./game.js').ManualClient>} clients By player ID.
 * @param {import('./game.js').ManualClient} silentClient The only other awaited player. @param {number} minAgeMs
 */
export async function expectRefusalOrFlag(game, clients, silentClient, minAgeMs) {
  const acceptedPlayerIds = [];
  for (const [playerId, client] of Object.entries(clients)) {
    const reply = await client.requestReply(createAnswer(await client.readFrame('prompt'), 5));
    if (reply === 'receipt') acceptedPlayerIds.push(playerId);
    else assert.equal(reply, 'excessive_delay');
  }
  silentClient.sendFrame({ type: 'pass', question: game.question });
  assert.equal((await game.readRuling()).winner_verified, false);
  for (const playerId of acceptedPlayerIds) {
    const { evidence } = await game.readOutcome(playerId);
    assert.ok(
      evidence.flags.includes('unexplained_delay') &&
        evidence.round_trip_us >= minAgeMs * 1000 &&
        evidence.unexplained_delay_ms >= minAgeMs - MAX_EXPLAINED_DELAY_MS,
      `${playerId}: ${JSON.stringify(evidence)}`,
    );
  }
}
