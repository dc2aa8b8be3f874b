#!/usr/bin/env -S node --experimental-websocket --no-warnings
// @ts-check
// Times openings with allowlists and erasures of a player through the host API, and prints a Markdown table.
// Usage: bench/allowlists-and-erasure.mjs CLUSTER_JSON
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { HostClient } from '../web/host-client/index.js';

const WARM_UP_COUNT = 5;
const SAMPLE_COUNT = 15;
/** Keeps each player below the frame rate limit. */
const QUESTION_INTERVAL_MS = 50;
const CLOSE_POLICY_VIOLATION = 4004;

const [manifestFile] = process.argv.slice(2);
assert(manifestFile, 'usage: allowlists-and-erasure.mjs CLUSTER_JSON');
/** @type {{api_key: string, nodes: {http_url: string}[]}} */
const manifest = JSON.parse(readFileSync(manifestFile, 'utf8'));
const host = new HostClient({ urls: manifest.nodes.map((node) => node.http_url), apiKey: manifest.api_key });

const createPlayerIds = (/** @type {number} */ length) => Array.from({ length }, () => crypto.randomUUID());
const createRoom = async () => (await host.createRoom()).room_id;

/**
 * @param {string} name
 * @param {(index: number) => Promise<unknown>} runCall
 * @param {(index: number) => Promise<unknown>} checkResult Is not timed.
 */
async function measureCall(name, runCall, checkResult) {
  const durations = [];
  for (let index = 0; index < WARM_UP_COUNT + SAMPLE_COUNT; index++) {
    const startedAt = performance.now();
    await runCall(index);
    if (index >= WARM_UP_COUNT) durations.push(performance.now() - startedAt);
    await checkResult(index);
  }
  durations.sort((first, second) => first - second);
  console.log(`| ${name} | ${durations[SAMPLE_COUNT >> 1].toFixed(0)} | ${Math.max(...durations).toFixed(0)} |`);
}

/** @param {number} roomCount @param {number} [listedCount] */
async function measureOpening(roomCount, listedCount) {
  const roomIds = await Promise.all(Array.from({ length: roomCount }, createRoom));
  const allowed_players = listedCount === undefined ? undefined : createPlayerIds(listedCount);
  await measureCall(
    `Open ${roomCount} rooms, ${listedCount ?? 'no'} listed players each`,
    (index) =>
      host.openQuestions(
        roomIds.map((room_id) => ({ room_id, question: index + 1, allowed_players })),
        { prompt: '?' },
      ),
    async (index) => {
      await Promise.all(roomIds.map((roomId) => host.waitForRuling(roomId, index + 1)));
      assert.deepEqual((await host.getQuestion(roomIds[0], index + 1)).body?.allowed_players, allowed_players);
    },
  );
}

/** Resolves to a seated player, who answers every prompt at once. @param {{token: string, endpoints: string[]}} grant */
function joinRoom({ token, endpoints }) {
  const socket = new WebSocket(endpoints[0]);
  const sendFrame = (/** @type {object} */ frame) => socket.send(JSON.stringify(frame));
  return new Promise((resolve, reject) => {
    socket.onerror = reject;
    socket.onclose = ({ code, reason }) => assert(code !== CLOSE_POLICY_VIOLATION, reason);
    socket.onopen = () => sendFrame({ type: 'join', token, session_id: 'benchmark' });
    socket.onmessage = ({ data }) => {
      const { type, id, question, stamp } = JSON.parse(data);
      if (type === 'welcome') resolve(socket);
      if (type === 'ping') sendFrame({ type: 'pong', id });
      if (type === 'prompt') sendFrame({ type: 'answer', question, stamp, reaction_us: (Math.random() * 1e4) | 0 });
    };
  });
}

/** @param {number} questionCount @param {number} playerCount @param {number} listedCount At least `playerCount`. */
async function measureErasure(questionCount, playerCount, listedCount) {
  const roomId = await createRoom();
  const playerIds = createPlayerIds(listedCount);
  const grants = await host.createTokens(roomId, playerIds.slice(0, playerCount));
  const sockets = [];
  while (grants.length > 0) sockets.push(...(await Promise.all(grants.splice(0, 100).map(joinRoom))));
  for (let question = 1; question <= questionCount; question++) {
    await host.openQuestion(roomId, question, { prompt: '?', min_reaction_ms: 0, allowed_players: playerIds });
    await host.waitForRuling(roomId, question, { limit: 1 });
    await sleep(QUESTION_INTERVAL_MS);
  }
  for (const socket of sockets) socket.close(1000);
  await measureCall(
    `Erase from ${questionCount} questions, ${playerCount} answers and ${listedCount} listed players each`,
    (index) => host.erasePlayer(roomId, playerIds[index]),
    async (index) => assert((await host.getAnswer(roomId, questionCount, playerIds[index])).evidence.erased),
  );
}

console.log('| Call | Median (ms) | Maximum (ms) |\n|---|---|---|');
await measureOpening(1);
await measureOpening(1, 10);
await measureOpening(1, 10_000);
await measureOpening(1000);
await measureOpening(1000, 20);
await measureOpening(1000, 250);
await measureErasure(10, 20, 20);
await measureErasure(100, 3000, 10_000);
await measureErasure(1000, 20, 20);
