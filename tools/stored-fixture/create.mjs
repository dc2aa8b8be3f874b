#!/usr/bin/env -S node --experimental-websocket --no-warnings
// @ts-check
// Writes a fixture for StoredFormatIT: data.tar.gz, backup.zip, archive.tar.gz and responses.json.
// It uses the API of this release; run the version of an earlier release's commit for that release.
// Usage: tools/stored-fixture/create.mjs FAIRBUZZ_BIN OUTPUT_DIRECTORY [BASE_PORT]
// One game ends up in a snapshot and a second one only in the log. Each has an open question when the node is killed.
import assert from 'node:assert/strict';
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import fs from 'node:fs';
import os from 'node:os';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { playQuizzes } from './quiz.mjs';

const PLAYER_IDS = ['zoë 🎉', '<b>"x"', 'tied', 'understated', 'refused', 'late'];
/** A ranking with this many more players fills two stored pages. */
const EXTRA_PLAYER_COUNT = 130;
const OPEN_QUESTION = 6;
const FEED_ROUTE = '/v1/feeds/0/events?limit=1000';

const [fairbuzz, outputDirectory, basePort = '0'] = process.argv.slice(2);
assert(outputDirectory, 'usage: create.mjs FAIRBUZZ_BIN OUTPUT_DIRECTORY [BASE_PORT]');
const clusterDirectory = fs.mkdtempSync(path.join(os.tmpdir(), 'stored-fixture-'));
const manifestFile = path.join(clusterDirectory, 'cluster.json');
const nodeDirectory = path.join(clusterDirectory, 'n1');
const archiveDirectory = path.join(clusterDirectory, 'archive');
const readManifest = () => JSON.parse(fs.readFileSync(manifestFile, 'utf8'));

/** @template T @param {() => T} findValue @returns {Promise<NonNullable<T>>} */
async function waitUntil(findValue) {
  for (const deadline = performance.now() + 60_000; performance.now() < deadline; await sleep(5)) {
    const value = findValue();
    if (value) return value;
  }
  throw new Error(`timeout waiting for ${findValue}`);
}

/** Returns the response's text. @param {string} method @param {string} route @param {object} [body] */
async function callApi(method, route, body) {
  const { api_key: apiKey, nodes } = readManifest();
  const headers = { authorization: `Bearer ${apiKey}` };
  const response = await fetch(nodes[0].http_url + route, { method, headers, body: JSON.stringify(body) });
  const text = await response.text();
  assert(response.ok && response.status !== 202, `${method} ${route}: ${response.status} ${text}`);
  return text;
}

async function createRoom() {
  const settings = { name: 'Fixture', idempotency_key: crypto.randomUUID(), retention_s: 86_400 };
  return `/v1/rooms/${JSON.parse(await callApi('POST', '/v1/rooms', settings)).room_id}`;
}

/** @param {{token: string, endpoints: string[]}} grant */
async function joinRoom({ token, endpoints }) {
  const socket = new WebSocket(endpoints[0]);
  /** @type {{type: string, question?: number, stamp?: string}[]} */
  const frames = [];
  const sendFrame = (/** @type {object} */ frame) => socket.send(JSON.stringify(frame));
  /** @param {RegExp} type @param {number} [question] */
  const waitForFrame = (type, question) =>
    waitUntil(() => frames.find((frame) => type.test(frame.type) && frame.question === question));
  socket.onopen = () => sendFrame({ type: 'join', token, session_id: 'fixture-session' });
  socket.onmessage = ({ data }) => {
    const frame = JSON.parse(data);
    frames.push(frame);
    if (frame.type === 'ping') sendFrame({ type: 'pong', id: frame.id });
  };
  await waitForFrame(/welcome/);
  return {
    leaveRoom: () => socket.close(1000),
    /** @param {number} question */
    async sendPass(question) {
      await waitForFrame(/prompt/, question);
      sendFrame({ type: 'pass', question });
    },
    /** Reports `reactionMs`, but answers after `delayMs`. @param {number} question @param {number} reactionMs */
    async sendAnswer(question, reactionMs, { choice = 'ä', delayMs = reactionMs } = {}) {
      const { stamp } = await waitForFrame(/prompt/, question);
      await sleep(delayMs);
      sendFrame({ type: 'answer', question, stamp, reaction_us: reactionMs * 1000, choice });
      await waitForFrame(/receipt|refusal/, question);
    },
  };
}

/** Returns the routes of the closed questions' rulings, evidence and judgements. */
async function playGame() {
  const room = await createRoom();
  const extraIds = Array.from({ length: EXTRA_PLAYER_COUNT }, (_, index) => `extra-${index}`);
  const { tokens } = JSON.parse(await callApi('POST', `${room}/tokens`, { player_ids: [...PLAYER_IDS, ...extraIds] }));
  const [fastest, wrong, tied, understated, refused, late, ...extraPlayers] = await Promise.all(tokens.map(joinRoom));
  const routes = [];
  for (let question = 1; question <= OPEN_QUESTION; question++) {
    const route = `${room}/questions/${question}`;
    await callApi('PUT', route, {
      prompt: { text: `Question ${question}` },
      correct_choices: ['ä'],
      answer_window_ms: question === OPEN_QUESTION ? 120_000 : 1500,
      ...(question === 3 && { close_after: { answer_count: 1, trailing_ms: 10 }, excluded_players: ['refused'] }),
      ...(question === 4 && { allowed_players: [...PLAYER_IDS, extraIds[0]] }),
      ...(question === OPEN_QUESTION && { allowed_players: PLAYER_IDS }),
    });
    await Promise.all([
      fastest.sendAnswer(question, 120),
      wrong.sendAnswer(question, 200, { choice: 'b' }),
      tied.sendAnswer(question, 200),
      understated.sendAnswer(question, 125, { delayMs: 1100 }),
      refused.sendAnswer(question, 20),
      question === 2
        ? late.sendAnswer(question, 110, { delayMs: 5500 })
        : question < OPEN_QUESTION && late.sendPass(question),
      ...extraPlayers.map((player, index) => player.sendAnswer(question, index === 0 ? 20 : 300 + index)),
    ]);
    if (question === OPEN_QUESTION) break;
    await callApi('GET', `${route}/ruling?wait_ms=30000`);
    const playerIds = [...PLAYER_IDS, extraIds[EXTRA_PLAYER_COUNT - 1]];
    routes.push(`${route}/ruling`, ...playerIds.map((playerId) => `${route}/answers/${encodeURIComponent(playerId)}`));
    for (const player of extraPlayers.splice(0)) player.leaveRoom();
    await sleep(200);
  }
  const reason = { reason: 'fixture' };
  await callApi('PUT', `${room}/questions/4/disqualifications/${encodeURIComponent(PLAYER_IDS[0])}`, reason);
  await callApi('PUT', `${room}/questions/5/void`, reason);
  await callApi('PUT', `${room}/questions/${OPEN_QUESTION}/disqualifications/tied`, reason);
  await callApi('PUT', `${room}/bans/0-banned`, reason);
  await callApi('PUT', `${room}/media`, { urls: ['https://cdn.example/a.bin'] });
  // The first has a refused answer, and the last a ranked one.
  for (const playerId of [extraIds[0], extraIds.at(-1)]) await callApi('POST', `${room}/players/${playerId}/erase`);
  routes.push(`${room}/questions/1/answers?after=${EXTRA_PLAYER_COUNT}`);
  return [...routes, `${room}/questions/4`, `${room}/questions/5/outcome`, `${room}/players?limit=1`];
}

/** Returns the routes of a bulk opening with withheld rulings. The host closes one room's question, and deletes another room. */
async function playBulkOpening() {
  const rooms = [await createRoom(), await createRoom(), await createRoom()];
  const players = await Promise.all(
    rooms.map(async (room) => {
      const { tokens } = JSON.parse(await callApi('POST', `${room}/tokens`, { player_ids: ['ann'] }));
      return joinRoom(tokens[0]);
    }),
  );
  /** @param {string[]} routes @param {number} question @param {number} windowMs */
  const openQuestions = (routes, question, windowMs) =>
    callApi('POST', '/v1/questions', {
      rooms: routes.map((room) => ({ room_id: room.split('/').at(-1), question })),
      body: { prompt: 'Bulk', correct_choices: ['ä'], answer_window_ms: windowMs },
      other_rooms: rooms
        .filter((room) => !routes.includes(room))
        .map((room) => ({ room_id: room.split('/').at(-1), question })),
    });
  await openQuestions(rooms.slice(0, 2), 1, 1500);
  await players[0].sendAnswer(1, 120);
  await callApi('POST', `${rooms[1]}/questions/1/close`);
  await callApi('DELETE', rooms[0]);
  // This answer may follow the reveal of the deleted room.
  await openQuestions(rooms.slice(2), 1, 1500);
  await players[2].sendAnswer(1, 120);
  await callApi('GET', `${rooms[2]}/questions/1/ruling?wait_ms=30000`);
  // This ruling is still withheld when the node is killed.
  await openQuestions(rooms.slice(1, 2), 2, 120_000);
  await players[1].sendAnswer(2, 120);
  await callApi('GET', `${rooms[1]}/questions/2/ruling?wait_ms=30000`);
  return [`${rooms[1]}/questions/1`, `${rooms[1]}/questions/2`, `${rooms[2]}/questions/1`].flatMap((route) => [
    `${route}/ruling`,
    `${route}/answers/ann`,
  ]);
}

async function fillLogUntilSnapshot() {
  const room = await createRoom();
  const snapshots = path.join(nodeDirectory, 'data/shards/shard-0/raft/snapshots');
  for (let question = 1; !fs.readdirSync(snapshots).some((name) => name.startsWith('snapshot_')); question++) {
    await callApi('PUT', `${room}/questions/${question}`, { prompt: 'a'.repeat(16_000) });
    await callApi('GET', `${room}/questions/${question}/ruling?wait_ms=30000`);
  }
}

/** Resolves once the archive holds a copy, so that later writes are archived as changes. */
async function startFollower() {
  const follower = spawn(fairbuzz, ['backup', '--cluster', manifestFile, '--follow', archiveDirectory]);
  process.once('exit', () => follower.kill());
  let log = '';
  follower.stderr.on('data', (data) => (log += data));
  await waitUntil(() => log.includes('the archive is current'));
  return follower;
}

/** Writes a last feed event, and waits until the archive holds it. */
async function waitForArchive() {
  await callApi('DELETE', await createRoom());
  for (const deadline = performance.now() + 60_000; performance.now() < deadline; await sleep(100)) {
    const page = JSON.parse(await callApi('GET', FEED_ROUTE));
    if (page.archived_position === page.events.at(-1).position) return;
  }
  throw new Error('timeout waiting for the archive');
}

const launcherArguments = ['--nodes', '1', '--data-dir', clusterDirectory, '--base-port', basePort];
const launcher = spawn(fairbuzz, ['cluster', 'start', ...launcherArguments, '--set', 'node.warm_up_ms=0'], {
  stdio: 'inherit',
});
const launcherExit = once(launcher, 'exit');
try {
  await waitUntil(() => fs.existsSync(manifestFile));
  const routes = await playGame();
  await callApi('DELETE', await createRoom());
  routes.push(...(await playQuizzes({ callApi, createRoom, joinRoom })));
  // The events so far, with their times and actors.
  routes.push(`/v1/feeds/0/events?limit=${JSON.parse(await callApi('GET', FEED_ROUTE)).events.length}`);
  routes.push(...(await playBulkOpening()));
  await fillLogUntilSnapshot();
  const follower = await startFollower();
  routes.push(
    ...(await playQuizzes({ callApi, createRoom, joinRoom })),
    ...(await playGame()),
    ...(await playBulkOpening()),
  );
  await waitForArchive();
  follower.kill();
  await once(follower, 'exit');
  const responses = await Promise.all(routes.map(async (route) => [route, await callApi('GET', route)]));
  const backupFile = path.join(clusterDirectory, 'backup.zip');
  execFileSync(fairbuzz, ['backup', '--cluster', manifestFile, '--output', backupFile]);
  process.kill(readManifest().nodes[0].pid, 'SIGKILL');

  fs.mkdirSync(outputDirectory, { recursive: true });
  fs.copyFileSync(backupFile, path.join(outputDirectory, 'backup.zip'));
  fs.writeFileSync(
    path.join(outputDirectory, 'responses.json'),
    `${JSON.stringify(Object.fromEntries(responses), null, 1)}\n`,
  );
  execFileSync('tar', ['-czf', path.join(outputDirectory, 'archive.tar.gz'), '-C', clusterDirectory, 'archive']);
  execFileSync('tar', [
    '-czf',
    path.join(outputDirectory, 'data.tar.gz'),
    '--exclude=store',
    '-C',
    nodeDirectory,
    'data',
  ]);
} finally {
  launcher.kill();
  await launcherExit;
  fs.rmSync(clusterDirectory, { recursive: true });
}
