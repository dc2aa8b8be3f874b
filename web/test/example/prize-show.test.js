// Runs examples/prize-show on a real cluster, with both packages installed from a git URL.
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { appendFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { createRequire } from 'node:module';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { readTransactions } from '../../../examples/prize-show/ledger.js';
import { Cluster, REPOSITORY_DIRECTORY } from '../browser/support/cluster.js';
import { startApprover } from './approver.js';
import { installExample, runCommand } from './installation.js';
/** @import { Player } from '../../sdk/index.js' */

const ROOM_COUNT = 200;
/** These rooms play first, so that the backend is killed with some rooms paid and the others in a question. */
const EARLY_ROOM_COUNT = 60;
const TEST_TIMEOUT_MS = 900_000;
/** @type {Record<string, {reactionMs: number, choice: string}>} */
const ANSWERS = {
  wrong: { reactionMs: 150, choice: 'a' },
  first: { reactionMs: 300, choice: 'b' },
  second: { reactionMs: 600, choice: 'b' },
};
/** The moderator's decision on question 2, and the expected winners of questions 1 to 3. */
const ROOM_VARIANTS = [
  { decision: {}, expectedWinners: ['first', 'first', 'first'] },
  { decision: { void_reason: 'Wrong key' }, expectedWinners: ['first', undefined, 'first'] },
  { decision: { disqualified: ['first'] }, expectedWinners: ['first', 'second', 'first'] },
  { decision: { banned: ['first'] }, expectedWinners: ['first', 'first', 'second'] },
];
const ROOMS = Array.from({ length: ROOM_COUNT }, (_, index) => ROOM_VARIANTS[index % ROOM_VARIANTS.length]);

const workDirectory = mkdtempSync(join(tmpdir(), 'fairbuzz-example-'));
after(() => rmSync(workDirectory, { recursive: true }));
const exampleDirectory = installExample(workDirectory);
const stateDirectory = join(exampleDirectory, 'state');
const ledgerPath = join(stateDirectory, 'ledger.jsonl');
const { resolve: resolvePackage } = createRequire(join(exampleDirectory, 'main.js'));
/** @type {typeof import('../../sdk/index.js')} */
const { joinRoom } = await import(resolvePackage('@fairbuzz/sdk'));
/** @type {typeof import('../../host-client/index.js')} */
const { HostClient } = await import(resolvePackage('@fairbuzz/host-client'));
Object.assign(globalThis, { document: { hidden: true } });

/** Simulated players, who follow the join URLs that the backend prints. */
class Audience extends EventTarget {
  /** @type {Map<string, Player>} */
  players = new Map();
  /** @type {string[]} */
  roomIds = [];
  /** @type {Set<string>} */
  judgedRoomIds = new Set();
  /** The number of players of the later rooms who have received question 2. */
  laterPromptCount = 0;
  #laterRoomsStarted;

  /** @param {string[]} endpoints */
  constructor(endpoints) {
    super();
    this.endpoints = endpoints;
    this.#laterRoomsStarted = once(this, 'start');
  }

  startLaterRooms() {
    this.dispatchEvent(new Event('start'));
  }

  /** @param {{room_index: number, player_id: string, join_url: string}} invitation */
  async joinPlayer({ room_index, player_id, join_url }) {
    const isLaterRoom = room_index >= EARLY_ROOM_COUNT;
    if (isLaterRoom) await this.#laterRoomsStarted;
    const key = `${room_index}:${player_id}`;
    if (this.players.has(key)) return;
    const firstEndpoint =
      this.endpoints[(room_index + Object.keys(ANSWERS).indexOf(player_id)) % this.endpoints.length];
    const player = joinRoom({ token: join_url.split('#token=')[1], endpoints: [firstEndpoint, ...this.endpoints] });
    this.players.set(key, player);
    player.on('welcome', ({ room_id }) => (this.roomIds[room_index] = room_id));
    player.on('judgement', () => this.judgedRoomIds.add(this.roomIds[room_index]));
    player.on('prompt', ({ question }) => {
      const { reactionMs, choice } = ANSWERS[player_id];
      const timeStamp = performance.now() + reactionMs;
      setTimeout(() => player.answer({ timeStamp }, choice), reactionMs + 2);
      if (isLaterRoom && question === 2) this.laterPromptCount++;
    });
  }
}

/** @param {Audience} audience */
function startBackend(audience) {
  const backend = spawn(process.execPath, ['main.js', 'cluster.json', 'show.json', 'state'], {
    cwd: exampleDirectory,
    stdio: ['ignore', 'pipe', 'inherit'],
  });
  createInterface(backend.stdout).on('line', (line) => audience.joinPlayer(JSON.parse(line)));
  return backend;
}

/** @param {Cluster} cluster */
function writeInputFiles({ apiKey, nodes }) {
  const body = { prompt: 'Pick b', correct_choices: ['b'] };
  const players = Object.keys(ANSWERS);
  const rooms = ROOMS.map(({ decision }) => ({ players, questions: [{ body }, { body, ...decision }, { body }] }));
  writeFileSync(join(exampleDirectory, 'show.json'), JSON.stringify({ id: 'test', prize_cents: 500, rooms }));
  writeFileSync(join(exampleDirectory, 'cluster.json'), JSON.stringify({ api_key: apiKey, nodes }));
}

/**
 * @param {Cluster} cluster
 * @param {AbortSignal} signal
 */
async function playShow(cluster, signal) {
  writeInputFiles(cluster);
  const urls = cluster.nodes.map((node) => node.http_url);
  const host = new HostClient({ urls, apiKey: cluster.apiKey });
  const audience = new Audience(urls.map((url) => `${url.replace('http', 'ws')}/v1/play`));
  const approver = startApprover(stateDirectory);
  let backend = startBackend(audience);

  /** @param {() => boolean} predicate */
  async function waitUntil(predicate) {
    while (!predicate()) {
      assert.equal(backend.exitCode, null, 'the backend exited');
      await sleep(5, undefined, { signal });
    }
  }

  async function restartBackend() {
    if (backend.kill('SIGKILL')) await once(backend, 'exit');
    appendFileSync(ledgerPath, '{"partition": "an interrupted write');
    backend = startBackend(audience);
  }

  const countPaidRooms = () => readTransactions(ledgerPath).flatMap(({ paidRoomIds }) => paidRoomIds).length;
  try {
    await waitUntil(() => audience.players.size > 0 && countPaidRooms() > 0);
    audience.startLaterRooms();
    await waitUntil(() => audience.roomIds[ROOM_COUNT - 1] !== undefined);
    const { primary } = await host.getRoom(audience.roomIds[ROOM_COUNT - 1]);
    await waitUntil(() => audience.laterPromptCount >= 30);
    cluster.killNode(cluster.nodes.find((node) => node.node_id === primary) ?? assert.fail(`no node ${primary}`));
    await waitUntil(() => audience.laterPromptCount >= 3 * (ROOM_COUNT - EARLY_ROOM_COUNT) - 30);
    await restartBackend();
    const paidRoomCount = countPaidRooms();
    assert.ok(paidRoomCount < ROOM_COUNT, 'the show ended before the restart');
    await waitUntil(() => countPaidRooms() > paidRoomCount);
    await restartBackend(); // Between a payout and the deletion of its room.
    await waitUntil(() => backend.exitCode === 0);

    for (const roomId of audience.roomIds) await assert.rejects(host.getRoom(roomId), { code: 'room_deleted' });
    assert.equal((await host.listRooms().next()).value, undefined);
    return audience;
  } finally {
    backend.kill('SIGKILL');
    for (const player of audience.players.values()) player.close();
    await approver.terminate();
  }
}

test(
  'pays each final winner once through judgements, a killed primary and restarts',
  { timeout: TEST_TIMEOUT_MS },
  async ({ signal }) => {
    const cluster = new Cluster();
    const audience = await cluster
      .start()
      .then(() => playShow(cluster, signal))
      .finally(() => cluster.stop());

    const expectedPayouts = ROOMS.flatMap(({ expectedWinners }, roomIndex) =>
      expectedWinners.flatMap((winner, index) =>
        winner ? `${audience.roomIds[roomIndex]} ${index + 1} ${winner}` : [],
      ),
    );
    const payouts = readTransactions(ledgerPath)
      .flatMap((transaction) => transaction.payouts)
      .map(({ room_id, question, player_id }) => `${room_id} ${question} ${player_id}`);
    assert.deepEqual(payouts.sort(), expectedPayouts.sort());
    assert.equal(audience.players.get('3:first')?.closeReason, 'banned');
    assert.ok(audience.judgedRoomIds.has(audience.roomIds[1]), 'no player received the void');

    const runAudit = () => runCommand(exampleDirectory, process.execPath, 'audit.js', 'state');
    assert.equal(runAudit(), `Verified ${expectedPayouts.length} payouts`);
    writeFileSync(ledgerPath, readFileSync(ledgerPath, 'utf8').replace('"player_id":"second"', '"player_id":"first"'));
    assert.throws(runAudit, /has winner=second, but paid first/);
  },
);

test('the installed declarations type-check a strict TypeScript consumer', () => {
  writeFileSync(
    join(exampleDirectory, 'consumer.ts'),
    `import { consumeFeed, HostClient, type FullRuling } from '@fairbuzz/host-client';
    import { joinRoom, type Ruling } from '@fairbuzz/sdk';
    const host = new HostClient({ urls: [], apiKey: '' });
    (await host.waitForRuling('room', 1)) satisfies FullRuling;
    joinRoom((await host.createTokens('room', ['ana']))[0]).on('ruling', (ruling) => ruling satisfies Ruling);
    consumeFeed(host, { handlePage: (_, page) => page.events.map((event) => event.type === 'ruling' && event.winner) });
    // @ts-expect-error
    host.openQuestion('room', 1, { prompt: 'Go', correct_choice: 'b' });`,
  );
  const compiler = join(REPOSITORY_DIRECTORY, 'web/node_modules/.bin/tsc');
  const args = ['--strict', '--noEmit', '--module', 'nodenext', 'consumer.ts'];
  assert.equal(runCommand(exampleDirectory, compiler, ...args), '');
});
