// Runs the reviews, the rebound and the knock-out of examples/prize-show on a real cluster.
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { readTransactions } from '../../../examples/prize-show/ledger.js';
import { applyRejection, listBanConcerns, listReviews } from '../../../examples/prize-show/reviews.js';
import { HostClient } from '../../host-client/index.js';
import { joinRoom } from '../../sdk/index.js';
import { Cluster } from '../browser/support/cluster.js';
import { startFakeNode } from '../unit/fake-node.js';
import { installExample, listPendingReviews, runCommand } from './installation.js';

Object.assign(globalThis, { document: { hidden: true } });

/** @type {Record<string, {reactionMs: number, sentAfterMs: number}>} */
const ANSWERS = {
  delayed: { reactionMs: 150, sentAfterMs: 750 },
  fast: { reactionMs: 300, sentAfterMs: 302 },
  slow: { reactionMs: 2500, sentAfterMs: 2502 },
};
const body = { prompt: 'Buzz' };
const FLAGGED_ROOM = { players: ['delayed', 'fast'], questions: [{ body }] };
const ROOMS = {
  approved: FLAGGED_ROOM,
  rejected: FLAGGED_ROOM,
  final_of_rejected: { ...FLAGGED_ROOM, questions: [{ body, qualifier_count: 1 }, { body }] },
  closed_approved: FLAGGED_ROOM,
  closed_rejected: { players: ['fast', 'slow'], questions: [{ body, banned: ['fast'] }] },
  rebound: { players: ['fast', 'slow'], questions: [{ body, rebound: true }, { body }] },
  knock_out: {
    players: ['fast', 'slow'],
    questions: [{ body: { ...body, excluded_players: ['fast'] }, qualifier_count: 2 }, { body }],
  },
};

test('pays a doubtful winner only after approval, and never a wrong buzzer', { timeout: 300_000 }, async (context) => {
  const workDirectory = mkdtempSync(join(tmpdir(), 'fairbuzz-reviews-'));
  const cwd = installExample(workDirectory);
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  const urls = cluster.nodes.map((node) => node.http_url);
  const host = new HostClient({ urls, apiKey: cluster.apiKey });
  writeFileSync(join(cwd, 'show.json'), JSON.stringify({ id: 'test', prize_cents: 1, rooms: Object.values(ROOMS) }));
  writeFileSync(join(cwd, 'cluster.json'), JSON.stringify({ api_key: cluster.apiKey, nodes: cluster.nodes }));
  const startBackend = () =>
    spawn(process.execPath, ['main.js', 'cluster.json', 'show.json', 'state'], {
      cwd,
      stdio: ['ignore', 'pipe', 'inherit'],
    });
  let backend = startBackend();
  context.after(() => {
    backend.kill('SIGKILL');
    rmSync(workDirectory, { recursive: true });
  });
  /** @type {Record<string, string>} */
  const roomNames = {};
  createInterface(backend.stdout).on('line', (line) => {
    const { room_index, player_id, join_url } = JSON.parse(line);
    const player = joinRoom({
      token: join_url.split('#token=')[1],
      endpoints: [`${urls[0].replace('http', 'ws')}/v1/play`],
    });
    context.after(() => player.close());
    player.on('welcome', ({ room_id }) => (roomNames[room_id] = Object.keys(ROOMS)[room_index]));
    player.on('prompt', () => {
      const timeStamp = performance.now() + ANSWERS[player_id].reactionMs;
      setTimeout(() => player.answer({ timeStamp }), ANSWERS[player_id].sentAfterMs);
    });
  });
  const readPayouts = (/** @type {'payouts' | 'heldPayouts'} */ field) =>
    readTransactions(join(cwd, 'state/ledger.jsonl'))
      .flatMap((transaction) => transaction[field] ?? [])
      .map(({ room_id, question, player_id }) => `${roomNames[room_id]} ${question} ${player_id}`)
      .sort();
  const waitUntil = async (/** @type {() => boolean} */ predicate) => {
    while (!predicate()) {
      assert.equal(backend.exitCode, null, 'the backend exited');
      await sleep(50, undefined, { signal: context.signal });
    }
  };

  await waitUntil(() => listPendingReviews(join(cwd, 'state')).length === 5);
  const reviews = listPendingReviews(join(cwd, 'state'));
  for (const { room_id } of reviews) if (roomNames[room_id].startsWith('closed')) await host.closeRoom(room_id);
  await waitUntil(() => readPayouts('heldPayouts').length + readPayouts('payouts').length >= 5);
  assert.deepEqual(readPayouts('payouts'), ['knock_out 1 slow', 'knock_out 2 slow', 'rebound 2 slow']);

  backend.kill('SIGKILL');
  await once(backend, 'exit');
  backend = startBackend();
  for (const { room_id, review_id } of reviews) {
    const decision = roomNames[room_id].endsWith('approved') ? 'approve' : 'reject';
    runCommand(cwd, process.execPath, 'decide.js', 'state', review_id, decision);
  }
  await waitUntil(() => backend.exitCode === 0);

  assert.deepEqual(readPayouts('payouts'), [
    'approved 1 delayed',
    'closed_approved 1 delayed',
    'final_of_rejected 1 fast',
    'final_of_rejected 2 fast',
    'knock_out 1 slow',
    'knock_out 2 slow',
    'rebound 2 slow',
    'rejected 1 fast',
  ]);
  assert.equal(runCommand(cwd, process.execPath, 'audit.js', 'state'), 'Verified 8 payouts');
});

test('a late answer or a restore makes a verified winner doubtful', async (context) => {
  const outcome = { winner: 'ana', winner_flags: [], winner_verified: true };
  const questions = [{}, { late_winners: [{ player_id: 'bo' }] }, { judgements_may_be_missing: true }].map(
    (fields, index) => ({ question: index + 1, outcome: { ...outcome, ...fields } }),
  );
  const node = await startFakeNode(context, () => ({ body: { players: [], questions, next: null } }));

  const reviews = await listReviews(new HostClient({ urls: [node.url], apiKey: 'key' }), 'r1');

  assert.deepEqual(
    reviews.map(({ question, concerns }) => `${question} ${concerns}`),
    ['2 late_winner:bo', '3 judgements_may_be_missing'],
  );
});

test("a qualifier's later judgement or late winner makes the final's winner doubtful", async (context) => {
  const qualifier = {
    question: 1,
    winner: null,
    judgements: [{ player_id: 'ana' }, { kind: 'regrade', player_id: null, sequence: 2 }],
    late_winners: [{ player_id: 'bo' }, { player_id: 'cy' }],
  };
  const outcome = { winner: 'ana', winner_flags: [], winner_verified: true, judgements: [] };
  const questions = [
    { question: 1, outcome: qualifier },
    { question: 2, outcome, body: { allowed_players: ['ana', 'cy'] } },
    { question: 3, outcome, body: {} },
  ];
  const node = await startFakeNode(context, () => ({ body: { players: [], questions, next: null } }));

  const reviews = await listReviews(new HostClient({ urls: [node.url], apiKey: 'key' }), 'r1');

  assert.deepEqual(
    reviews.map(({ question, concerns }) => `${question} ${concerns}`),
    ['1 late_winner:bo,late_winner:cy', '2 disqualified_from:1,regraded:1:2,eliminated_late_winner:bo'],
  );
});

test('a late winner of a question without a winner is reviewed, and a rejection voids the question', async () => {
  const outcome = { winner: null, late_winners: [{ player_id: 'bo' }] };
  /** @type {unknown[][]} */
  const voids = [];
  /** @type {any} */
  const host = {
    listPlayers: () => [],
    listQuestions: () => [
      { question: 1, outcome },
      { question: 2, outcome: { ...outcome, voided: true } },
      { question: 3, outcome: { winner: null } },
    ],
    voidQuestion: (/** @type {unknown[]} */ ...args) => voids.push(args),
  };

  for (const review of await listReviews(host, 'r1')) await applyRejection(host, review);

  assert.deepEqual(voids, [['r1', 1, 'Rejected in review']]);
});

for (const [changes, expectedConcerns] of /** @type {[object, string[]][]} */ ([
  [{ voided: true }, ['qualifier_voided:2']],
  [{ close_reason: 'unconfirmed' }, ['qualifier_incomplete:2']],
  [{ close_reason: 'time_limit' }, ['qualifier_incomplete:2']],
  [{ close_reason: 'closed_by_host', missing_count: 1 }, ['qualifier_incomplete:2']],
  [{ close_reason: 'closed_by_host', missing_count: 0 }, []],
])) {
  test(`a final after a qualifier with ${JSON.stringify(changes)} has concerns=${expectedConcerns}`, async () => {
    const outcome = { winner: null, winner_flags: [], winner_verified: true, judgements: [] };
    /** @type {any} */
    const host = {
      listPlayers: () => [],
      listQuestions: () => [
        { question: 1, outcome: { ...outcome, question: 1, voided: true } },
        { question: 2, outcome: { ...outcome, question: 2, ...changes } },
        { question: 3, outcome: { ...outcome, question: 3, winner: 'ana' }, body: { allowed_players: ['ana'] } },
      ],
    };

    assert.deepEqual(
      (await listReviews(host, 'r1')).flatMap(({ concerns }) => concerns),
      expectedConcerns,
    );
  });
}

test("a show's winner whose room is deleted needs a review", async () => {
  /** @type {any} */
  const host = {
    listPlayers: () => {
      throw Object.assign(new Error('room_deleted'), { status: 410 });
    },
  };
  /** @type {any} */
  const outcome = { winner: 'ann', winner_entry: { room_id: 'deleted' } };
  assert.deepEqual(await listBanConcerns(host, outcome), ['bans_unknown']);
});
