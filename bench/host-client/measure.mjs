// Times the host client on small and large inputs. Usage: node measure.mjs CLUSTER_JSON
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { HostClient } from '../../web/host-client/index.js';
import { computeDigest } from '../../web/host-client/ruling-digest.js';

/** @type {{api_key: string, nodes: {http_url: string}[]}} */
const { api_key, nodes } = JSON.parse(readFileSync(process.argv[2], 'utf8'));
const host = new HostClient({ urls: nodes.map((node) => node.http_url), apiKey: api_key });

/**
 * @template T
 * @param {string} label
 * @param {() => Promise<T>} operation
 */
async function measureDuration(label, operation) {
  const startMs = performance.now();
  const result = await operation();
  console.log(`${label}: ${(performance.now() - startMs).toFixed(1)} ms`);
  return result;
}

await host.createRoom();
for (const length of [1, 200, 4000]) {
  const rooms = await measureDuration(`createRoom x ${length}`, () =>
    Promise.all(Array.from({ length }, () => host.createRoom())),
  );
  const questionIds = rooms.map(({ room_id }) => ({ room_id, question: 1 }));
  const results = await measureDuration(`openQuestions of ${length}`, () =>
    host.openQuestions(questionIds, { prompt: 'Go' }),
  );
  assert.ok(results.every(({ status }) => status === 200 || status === 201));
  await measureDuration(`waitForRuling x ${length}`, () =>
    Promise.all(rooms.map(({ room_id }) => host.waitForRuling(room_id, 1))),
  );
}
for (const length of [10, 10_000, 100_000]) {
  const { room_id } = await host.createRoom();
  const playerIds = Array.from({ length }, (_, index) => `player-${index}`);
  await measureDuration(`createTokens of ${length}`, () => host.createTokens(room_id, playerIds));
  const ranking = playerIds.map((player_id, index) => ({
    rank: index + 1,
    player_id,
    reaction_us: index,
    choice: 'b',
    correct: true,
    flags: [],
  }));
  const ruling = { room_id, question: 1, cutoff_us: length, winner: null, ranked_count: length, digest: '', ranking };
  await measureDuration(`computeDigest of ${length}`, () => computeDigest(ruling));
}
