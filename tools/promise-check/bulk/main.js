// Plays bulk questions in many rooms, with departures and one killed node. See docs/testing.md.
import { fork } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, rmSync } from 'node:fs';
import { availableParallelism, tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { parseArgs } from 'node:util';
import { parsePositiveInteger } from '../../../bench/arguments.mjs';
import { Cluster, waitUntilReady } from '../cluster.js';
import { sleep } from '../time.js';
import { JavaHost } from './java-host.js';
import { printReport, summarizeRound } from './report.js';
import { ANSWER_WINDOW_MS, CORRECT_CHOICE, readSharedClock, ROUND_INTERVAL_MS, STAYING_PLAYER_ID } from './schedule.js';

/** @import { ChildProcess } from 'node:child_process' */
/** @import { HostClient } from '../../../web/host-client/index.js' */
/** @import { RoomQuestion, Round } from './report.js' */

const MAX_PLAYERS_PER_WORKER = 4000;
const CONCURRENT_CALL_COUNT = 64;
/** Lets the players dial their standbys. */
const SETTLE_MS = 5000;

const { values: flags } = parseArgs({
  options: {
    client: { type: 'string', default: 'javascript' },
    checkout: { type: 'string', default: join(import.meta.dirname, '../../..') },
    rooms: { type: 'string', default: '4000' },
    'room-size': { type: 'string', default: '8' },
    rounds: { type: 'string', default: '10' },
    nodes: { type: 'string', default: '6' },
    'kill-offset-ms': { type: 'string', default: '20' },
    'base-port': { type: 'string', default: process.env.FAIRBUZZ_BASE_PORT ?? '7400' },
  },
});
if (!['javascript', 'java'].includes(flags.client))
  throw new Error(`--client=${flags.client} must be javascript or java`);
const readNumber = (/** @type {keyof typeof flags} */ name) => parsePositiveInteger(name, flags[name]);
const checkout = resolve(flags.checkout);

/** @template T, R @param {T[]} items @param {(item: T) => Promise<R>} callItem */
async function mapConcurrently(items, callItem) {
  /** @type {R[]} */
  const results = [];
  const entries = items.entries();
  const runLane = async () => {
    for (const [index, item] of entries) results[index] = await callItem(item);
  };
  await Promise.all(Array.from({ length: CONCURRENT_CALL_COUNT }, runLane));
  return results;
}

/** @param {ChildProcess} worker @param {object} command @returns {Promise<RoomQuestion[]>} */
async function callWorker(worker, command) {
  worker.send(command);
  return (await once(worker, 'message'))[0];
}

/** @param {HostClient} host @param {string[]} roomIds */
async function startPlayers(host, roomIds) {
  const playerIds = Array.from({ length: readNumber('room-size') }, (_, index) => `player-${index}`);
  const rooms = await mapConcurrently(roomIds, async (room_id) =>
    (await host.createTokens(room_id, playerIds)).map((grant) => ({ ...grant, room_id })),
  );
  const length = Math.ceil(
    Math.max(availableParallelism() / 2, (roomIds.length * playerIds.length) / MAX_PLAYERS_PER_WORKER),
  );
  const workers = Array.from({ length }, () => fork(join(import.meta.dirname, 'player-worker.js')));
  workers.forEach((worker) => worker.on('exit', () => process.exit(2)));
  await Promise.all(
    workers.map((worker, seed) =>
      callWorker(worker, { seed, grants: rooms.filter((_, index) => index % length === seed).flat() }),
    ),
  );
  return workers;
}

/**
 * Keeps the schedule even if an earlier call has not returned. A room that refuses a question skips that round.
 * @param {HostClient | JavaHost} opener @param {string[]} roomIds @param {ChildProcess[]} workers @param {Cluster} cluster
 */
async function playRounds(opener, roomIds, workers, cluster) {
  const lastQuestions = new Map(roomIds.map((roomId) => [roomId, 0]));
  const startAt = readSharedClock();
  /** @param {number} round @returns {Promise<Round>} */
  const playRound = async (round) => {
    await sleep(startAt + (round - 1) * ROUND_INTERVAL_MS - readSharedClock());
    const rooms = [...lastQuestions].map(([room_id, question]) => ({ room_id, question: question + 1 }));
    const body = { prompt: `Round ${round}`, correct_choices: [CORRECT_CHOICE], answer_window_ms: ANSWER_WINDOW_MS };
    const hasKill = round === Math.ceil(readNumber('rounds') / 2);
    const calledAt = readSharedClock();
    if (hasKill) setTimeout(() => cluster.stopNode(cluster.manifest.nodes[1]), readNumber('kill-offset-ms'));
    setTimeout(() => workers.forEach((worker) => worker.send({ round })), 1000);
    const results = await opener.openQuestions(rooms, body);
    results.forEach(({ room_id, question, status }) => status < 300 && lastQuestions.set(room_id, question));
    await sleep(calledAt + ROUND_INTERVAL_MS - readSharedClock());
    return { calledAt, hasKill, results };
  };
  return Promise.all(Array.from({ length: readNumber('rounds') }, (_, index) => playRound(index + 1)));
}

/** @param {HostClient} host @param {RoomQuestion} record */
async function readVerdicts(host, record) {
  const ruling = await host.getRuling(record.room_id, record.question, { limit: 1 });
  const { evidence } = await host.getAnswer(record.room_id, record.question, STAYING_PLAYER_ID);
  const winnerVerified = ruling?.winner ? ruling.winner_verified === true : undefined;
  return { ...record, winnerVerified, mayFollowReveal: evidence.may_follow_reveal === true };
}

/** @param {Cluster} cluster */
async function checkCluster(cluster) {
  await cluster.startLauncher();
  await waitUntilReady(cluster.manifest);
  /** @type {typeof import('../../../web/host-client/index.js')} */
  const library = await import(join(checkout, 'web/host-client/index.js'));
  const [urls, apiKey] = [cluster.manifest.nodes.map((node) => node.http_url), cluster.manifest.api_key];
  const host = new library.HostClient({ urls, apiKey });
  const opener = flags.client === 'java' ? new JavaHost(checkout, urls, apiKey) : host;
  const rooms = await mapConcurrently(Array(readNumber('rooms')).fill(0), () => host.createRoom());
  const roomIds = rooms.map(({ room_id }) => room_id);
  const workers = await startPlayers(host, roomIds);
  await sleep(SETTLE_MS);
  const rounds = await playRounds(opener, roomIds, workers, cluster);
  const records = (await Promise.all(workers.map((worker) => callWorker(worker, {})))).flat();
  const questions = await mapConcurrently(records, (record) => readVerdicts(host, record));
  const questionsById = new Map(questions.map((record) => [`${record.room_id}/${record.question}`, record]));
  const summaries = rounds.map((round) =>
    summarizeRound(round, (roomId, question) => questionsById.get(`${roomId}/${question}`)),
  );
  return printReport(`${flags.client}, ${roomIds.length} rooms of ${flags['room-size']}`, summaries);
}

const outputDirectory = mkdtempSync(join(tmpdir(), 'fairbuzz-bulk-'));
const executable = join(checkout, 'bin/fairbuzz');
const cluster = new Cluster(
  { executable, outputDirectory, nodeCount: readNumber('nodes'), basePort: readNumber('base-port') },
  { recordEvent() {}, drainedAt: 0 },
);
process.on('exit', () => cluster.launcher?.kill('SIGTERM'));
const hasPassed = await checkCluster(cluster);
await cluster.stopLauncher();
if (hasPassed) rmSync(outputDirectory, { recursive: true });
else console.error(`The nodes' logs are in ${outputDirectory}`);
process.exit(hasPassed ? 0 : 1);
