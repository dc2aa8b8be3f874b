// Checks on a real cluster that examples/prize-show pays exactly the rooms of its own show.
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { after, before, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { readTransactions } from '../../../examples/prize-show/ledger.js';
import { ReviewQueue } from '../../../examples/prize-show/reviews.js';
import { HostClient } from '../../host-client/index.js';
import { joinRoom } from '../../sdk/index.js';
import { Cluster } from '../browser/support/cluster.js';
import { installExample, listPendingReviews } from './installation.js';
/** @import { TestContext } from 'node:test' */

Object.assign(globalThis, { document: { hidden: true } });
const OPTIONS = { timeout: 90_000 };
const body = { prompt: 'Buzz' };
const workDirectory = mkdtempSync(join(tmpdir(), 'fairbuzz-ledger-'));
const cwd = installExample(workDirectory);
let cluster = new Cluster();
before(() => cluster.start());
after(() => cluster.stop().finally(() => rmSync(workDirectory, { recursive: true })));

const createHost = () => new HostClient({ urls: cluster.nodes.map((node) => node.http_url), apiKey: cluster.apiKey });

/**
 * Joins a player who answers after 300 ms.
 * @param {TestContext} context
 * @param {{token: string}} grant
 */
function joinPlayer(context, { token }) {
  const player = joinRoom({ token, endpoints: [`${cluster.nodes[0].http_url.replace('http', 'ws')}/v1/play`] });
  context.after(() => player.close());
  player.on('prompt', () => {
    const timeStamp = performance.now() + 300;
    setTimeout(() => player.answer({ timeStamp }), 302);
  });
  return new Promise((resolve) => player.on('welcome', resolve));
}

/** One state directory, which several runs of the backend share. */
class Backend {
  stateDirectory = mkdtempSync(join(workDirectory, 'state-'));
  /** @type {string[]} The invited players that the test joins itself. */
  manualPlayerIds = [];

  /** @param {TestContext} context */
  constructor(context) {
    this.context = context;
  }

  /**
   * @param {string} id
   * @param {object} [plan]
   */
  startShow(id, plan = {}, players = ['ana']) {
    const rooms = [{ players, questions: [{ body, ...plan }] }];
    writeFileSync(join(cwd, 'show.json'), JSON.stringify({ id, prize_cents: 1, rooms }));
    writeFileSync(join(cwd, 'cluster.json'), JSON.stringify({ api_key: cluster.apiKey, nodes: cluster.nodes }));
    const args = ['main.js', 'cluster.json', 'show.json', this.stateDirectory];
    const child = spawn(process.execPath, args, { cwd, stdio: ['ignore', 'pipe', 'inherit'] });
    this.context.after(() => child.kill('SIGKILL'));
    createInterface(child.stdout).on('line', (line) => {
      const { player_id, join_url } = JSON.parse(line);
      if (this.manualPlayerIds.includes(player_id)) return;
      joinPlayer(this.context, { token: join_url.split('#token=')[1] });
    });
    return child;
  }

  /** @param {import('node:child_process').ChildProcess} child */
  async approveUntilExit(child) {
    while (child.exitCode === null) {
      for (const { review_id } of listPendingReviews(this.stateDirectory))
        new ReviewQueue(this.stateDirectory).saveDecision(review_id, 'approve');
      await sleep(50, undefined, { signal: this.context.signal });
    }
    assert.equal(child.exitCode, 0);
  }

  /**
   * Stops a show while its room is open, because its winner is banned and awaits a review.
   * @param {string} id
   */
  async interruptShow(id) {
    const child = this.startShow(id, { banned: ['ana'] });
    while (listPendingReviews(this.stateDirectory).length === 0)
      await sleep(50, undefined, { signal: this.context.signal });
    child.kill('SIGKILL');
    await once(child, 'exit');
    return listPendingReviews(this.stateDirectory)[0].room_id;
  }

  listPaidPlayers() {
    const transactions = readTransactions(join(this.stateDirectory, 'ledger.jsonl'));
    return transactions.flatMap(({ payouts }) => payouts).map(({ player_id }) => player_id);
  }
}

test("pays no other room that has the show's name", OPTIONS, async (context) => {
  const host = createHost();
  const { room_id: roomId } = await host.createRoom({ name: 'rehearsed' });
  await joinPlayer(context, (await host.createTokens(roomId, ['staff']))[0]);
  await host.openQuestion(roomId, 1, body);
  assert.equal((await host.waitForRuling(roomId, 1)).winner, 'staff');
  await host.closeRoom(roomId);
  const backend = new Backend(context);
  await backend.approveUntilExit(backend.startShow('rehearsed'));
  assert.deepEqual(backend.listPaidPlayers(), ['ana']);
});

test('pays a room that closed while another show ran', OPTIONS, async (context) => {
  const backend = new Backend(context);
  await createHost().closeRoom(await backend.interruptShow('monday'));
  await backend.approveUntilExit(backend.startShow('tuesday', {}, ['ben']));
  await backend.approveUntilExit(backend.startShow('monday'));
  assert.deepEqual(backend.listPaidPlayers(), ['ben', 'ana']);
});

test('ends when a moderator deletes an unpaid room', OPTIONS, async (context) => {
  const backend = new Backend(context);
  await createHost().deleteRoom(await backend.interruptShow('deleted'));
  await backend.approveUntilExit(backend.startShow('deleted'));
  assert.deepEqual(backend.listPaidPlayers(), []);
});

test('pays the winner although a player to disqualify had no seat', OPTIONS, async (context) => {
  const backend = new Backend(context);
  await backend.approveUntilExit(backend.startShow('absent', { disqualified: ['absent'] }));
  assert.deepEqual(backend.listPaidPlayers(), ['ana']);
});

test('waits for late answers before it closes a room', OPTIONS, async (context) => {
  const backend = new Backend(context);
  const plan = { body: { ...body, answer_window_ms: 600, min_reaction_ms: 0 } };
  const host = createHost();
  const { room_id: roomId } = await host.createRoom({ name: 'late', idempotency_key: 'late:0' });
  const [{ token }] = await host.createTokens(roomId, ['silent']);
  const joinFrame = JSON.stringify({ type: 'join', token, session_id: crypto.randomUUID() });
  const openConnection = async () => {
    const connection = new WebSocket(`${cluster.nodes[0].http_url.replace('http', 'ws')}/v1/play`);
    context.after(() => connection.close());
    connection.onopen = () => connection.send(joinFrame);
    await once(connection, 'message');
    return connection;
  };
  /** @type {string | null} */
  let winner = null;
  // Unlike the SDK, this player sends no pass, and its faster answer arrives after the ruling.
  (await openConnection()).onmessage = async ({ data }) => {
    const { type, question, stamp } = JSON.parse(data);
    if (type !== 'prompt') return;
    ({ winner } = await host.waitForRuling(roomId, question));
    // The backend polls every 1000 ms, so a review of another concern alone could outlast a shorter delay.
    await sleep(3000);
    // The first connection answers control pings, which would disprove reaction_us there.
    (await openConnection()).send(JSON.stringify({ type: 'answer', question, stamp, reaction_us: 200_000 }));
  };
  // The backend opens the question once player_count reaches the number of invited players.
  backend.manualPlayerIds = ['silent'];
  const child = backend.startShow('late', plan, ['ana', 'silent']);
  const isHeld = () =>
    listPendingReviews(backend.stateDirectory).some(({ concerns }) => concerns.includes('late_winner:silent'));
  while (child.exitCode === null && !isHeld()) {
    // Other concerns, such as an unverified win, must not be what keeps the room open.
    for (const { review_id, concerns } of listPendingReviews(backend.stateDirectory))
      if (!concerns.includes('late_winner:silent'))
        new ReviewQueue(backend.stateDirectory).saveDecision(review_id, 'approve');
    await sleep(20, undefined, { signal: context.signal });
  }
  assert.equal(winner, 'ana');
  assert.ok(isHeld());
  assert.deepEqual(backend.listPaidPlayers(), []);
  await backend.approveUntilExit(child);
  assert.deepEqual(backend.listPaidPlayers(), ['ana']);
});

test('does not replay a paid room on a cluster that has lost it', OPTIONS, async (context) => {
  const backend = new Backend(context);
  await backend.approveUntilExit(backend.startShow('lost'));
  await cluster.stop();
  cluster = new Cluster();
  await cluster.start();
  await backend.approveUntilExit(backend.startShow('lost'));
  assert.deepEqual(backend.listPaidPlayers(), ['ana']);
});
