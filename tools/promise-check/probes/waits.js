// The rows of the table of waits in docs/guarantees.md.
import assert from 'node:assert/strict';
import { getReconnectAllowanceMs } from '../checks/model.js';
import { Host } from '../host.js';
import { readClock, sleep } from '../time.js';
import { Game, SHORT_ALLOWANCE } from './game.js';

/** @import {ManualClient} from './game.js' */

const WINDOW_MS = 300;
const DEADLINE_MS = WINDOW_MS + SHORT_ALLOWANCE.max_link_delay_ms;
const RECONNECT_ALLOWANCE_MS = getReconnectAllowanceMs(SHORT_ALLOWANCE);
/** A reloading page need not notice a silence first, but must load. */
const RELOAD_MS = RECONNECT_ALLOWANCE_MS - 900;
/** A new session need neither notice a silence nor load. */
const SESSION_END_MS = RECONNECT_ALLOWANCE_MS - 3600;
const MAX_SERVICE_LAG_MS = 1500;

/**
 * Expects a question that awaits only player `a` to last from `minMs` to `maxMs`.
 * @param {import('../cluster.js').Cluster} cluster @param {number} minMs @param {number} maxMs
 * @param {(client: ManualClient, game: Game, isOpen: () => boolean) => unknown} playQuestion Starts at the prompt.
 */
async function expectDuration(cluster, minMs, maxMs, playQuestion) {
  const game = await Game.create(new Host(cluster.manifest), SHORT_ALLOWANCE);
  const [client, other] = [await game.joinPlayer('a'), await game.joinPlayer('b')];
  const requestedAt = readClock();
  await game.openQuestion({ answer_window_ms: WINDOW_MS });
  await Promise.all([client.readFrame('prompt'), other.readFrame('prompt')]);
  other.sendFrame({ type: 'pass', question: 1 });
  let isOpen = true;
  const playing = playQuestion(client, game, () => isOpen);
  await game.host.pollResource(`${game.getQuestionPath()}/ruling?wait_ms=30000`);
  const durationMs = readClock() - requestedAt;
  isOpen = false;
  await playing;
  const { evidence } = await game.readOutcome('a');
  await game.host.sendRequest('POST', `${game.roomPath}/close`);
  assert.ok(
    durationMs >= minMs && durationMs <= maxMs + MAX_SERVICE_LAG_MS,
    `${durationMs} ms, ${JSON.stringify(evidence)}`,
  );
}

/** @type {import('./game.js').ClusterProbes} */
export const WAIT_PROBES = {
  'an ended session is awaited for one join': (cluster) =>
    expectDuration(cluster, SESSION_END_MS, SESSION_END_MS, (client) => client.closeSocket(4005)),

  'a close that a page or a proxy may have sent is awaited for one reload': (cluster) =>
    expectDuration(cluster, RELOAD_MS, RELOAD_MS, (client) => client.closeSocket(1001)),

  'a lost player is awaited for one reconnect allowance': (cluster) =>
    expectDuration(cluster, RECONNECT_ALLOWANCE_MS, DEADLINE_MS + RECONNECT_ALLOWANCE_MS, (client) =>
      client.socket.terminate(),
    ),

  'a player who keeps rejoining is awaited for at most two reconnect allowances': (cluster) =>
    expectDuration(cluster, DEADLINE_MS, DEADLINE_MS + 2 * RECONNECT_ALLOWANCE_MS, async (client, game, isOpen) => {
      client.socket.terminate();
      for (let nodeIndex = 1; isOpen(); nodeIndex++) {
        await sleep(2000);
        (await game.joinPlayer('a', nodeIndex)).socket.terminate();
      }
    }),
};
