import assert from 'node:assert/strict';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { pathToFileURL } from 'node:url';
import { Ledger } from '../../../examples/prize-show/ledger.js';
import { ReviewQueue } from '../../../examples/prize-show/reviews.js';
import { startFakeNode } from '../unit/fake-node.js';
import { installExample, listPendingReviews } from './installation.js';

const workDirectory = mkdtempSync(join(tmpdir(), 'fairbuzz-restarts-'));
after(() => rmSync(workDirectory, { recursive: true }));
const entryPath = join(installExample(workDirectory), 'test-entry.js');
writeFileSync(entryPath, "export * from './rooms.js'; export * from '@fairbuzz/host-client';");
const { HostClient, playQuestions } = await import(pathToFileURL(entryPath).href);

const FLAGGED = { status: 'ranked', evidence: { flags: ['unexplained_delay'] } };
const PLANS = [
  { body: { prompt: 'Qualifier' }, banned: ['ana'], qualifier_count: 1 },
  { body: { prompt: { text: 'Final' } }, void_reason: 'Planned' },
];

/**
 * Starts a node whose question 2 was opened with `prompt`, and another body than that of the plan.
 * @param {import('node:test').TestContext} context
 * @param {unknown} prompt
 */
async function startRoom(context, prompt) {
  const directory = mkdtempSync(join(workDirectory, 'state-'));
  /** @type {string[]} */
  const writes = [];
  const node = await startFakeNode(context, ({ method, path }) => {
    if (method === 'PUT' && path.endsWith('/questions/2')) return { status: 409, body: { code: 'body_differs' } };
    if (method !== 'GET') writes.push(...(path.match(/bans|void/) ?? []));
    const lists = { ranking: [], judgements: [], players: [], questions: [], answers: [], next: null };
    return { body: { ...lists, winner: null, ranked_count: 0, last_question: 2, body: { prompt } } };
  });
  const host = new HostClient({ urls: [node.url], apiKey: 'key' });
  const runBackend = () =>
    playQuestions(host, 'r1', PLANS, new Ledger(join(directory, 'ledger.jsonl')), new ReviewQueue(directory));
  return { writes, runBackend };
}

test('a restart repeats no ban, which a moderator may have lifted', async (context) => {
  const { writes, runBackend } = await startRoom(context, { text: 'Final' });
  await runBackend();
  await runBackend();
  assert.deepEqual(writes, ['bans', 'void', 'void']);
});

test("a moderator's question gets none of the plan's judgements", async (context) => {
  const { writes, runBackend } = await startRoom(context, { text: 'Another question' });
  await assert.rejects(runBackend(), { code: 'body_differs' });
  assert.deepEqual(writes, ['bans']);
});

test('a restart readmits no eliminated player in place of a banned finalist', async (context) => {
  const directory = mkdtempSync(join(workDirectory, 'state-'));
  const body = { prompt: 'Buzz' };
  const finalistIds = ['ana', 'ben'];
  const node = await startFakeNode(context, ({ method, path }) => {
    if (method === 'PUT' && path.endsWith('/questions/2')) return { status: 409, body: { code: 'body_differs' } };
    const answers = ['ana', 'ben', 'cyd'].map((player_id) => ({ player_id, ...FLAGGED }));
    const players = [{ player_id: 'ben', presence: 'banned' }];
    const lists = { ranking: [], judgements: [], players, questions: [], answers, next: null };
    return { body: { ...lists, ranked_count: 0, last_question: 2, body: { ...body, allowed_players: finalistIds } } };
  });
  const host = new HostClient({ urls: [node.url], apiKey: 'key' });
  const openQuestion = context.mock.method(host, 'openQuestion');
  const plans = [{ body, qualifier_count: 2 }, { body }, { body }];

  await playQuestions(host, 'r1', plans, new Ledger(join(directory, 'ledger.jsonl')), new ReviewQueue(directory));

  assert.deepEqual(openQuestion.mock.calls[2].arguments, ['r1', 3, { ...body, allowed_players: finalistIds }]);
});

for (const { runnerUp, decision, expectedIds } of [
  { runnerUp: FLAGGED, decision: 'approve', expectedIds: ['ana', 'ben'] },
  { runnerUp: FLAGGED, decision: 'reject', expectedIds: ['ana', 'cyd'] },
  { runnerUp: { status: 'unranked' }, decision: 'reject', expectedIds: ['ana', 'cyd'] },
]) {
  test(`a final awaits the decision to ${decision} a doubtful ${runnerUp.status} runner-up`, async (context) => {
    const directory = mkdtempSync(join(workDirectory, 'state-'));
    const answers = [{ player_id: 'ana' }, { player_id: 'ben', ...runnerUp }, { player_id: 'cyd' }].map((answer) => ({
      status: 'ranked',
      evidence: { flags: [] },
      ...answer,
    }));
    /** @type {{player_id: unknown}[]} */
    const judgements = [];
    const lists = { ranking: [], judgements, players: [], questions: [], answers, next: null };
    const node = await startFakeNode(context, () => ({
      body: { ...lists, winner: 'ana', ranked_count: 0, last_question: 1 },
    }));
    const host = new HostClient({ urls: [node.url], apiKey: 'key' });
    const openQuestion = context.mock.method(host, 'openQuestion');
    host.disqualifyPlayer = async (/** @type {unknown[]} */ ...[, , player_id]) => judgements.push({ player_id });
    const plans = [{ body: {}, qualifier_count: 2 }, { body: {} }];
    const reviewQueue = new ReviewQueue(directory);

    const playing = playQuestions(host, 'r1', plans, new Ledger(join(directory, 'ledger.jsonl')), reviewQueue);
    while (listPendingReviews(directory).length === 0 && openQuestion.mock.callCount() < 2) await sleep(10);
    assert.equal(openQuestion.mock.callCount(), 1);
    reviewQueue.saveDecision(
      listPendingReviews(directory)[0].review_id,
      /** @type {'approve' | 'reject'} */ (decision),
    );
    await playing;

    assert.deepEqual(openQuestion.mock.calls[1].arguments[2], { allowed_players: expectedIds });
  });
}
