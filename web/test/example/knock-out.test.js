import assert from 'node:assert/strict';
import { test } from 'node:test';
import { selectQualifiers } from '../../../examples/prize-show/knock-out.js';

/** @type {(close_reason: string, answers?: object[]) => any} */
const createHost = (close_reason, answers = []) => ({
  getOutcome: async () => ({ close_reason, voided: false, judgements: [{ player_id: 'disqualified' }] }),
  listAnswers: () => answers,
  listPlayers: () => [{ player_id: 'banned', presence: 'banned' }],
});

test('a qualifier that ends at its time limit eliminates nobody', async () => {
  assert.equal(await selectQualifiers(createHost('time_limit'), 'room', 1, 2), undefined);
});

test('a qualifier that the host closes with players missing eliminates nobody', async () => {
  const host = createHost('closed_by_host');
  const outcome = await host.getOutcome();
  host.getOutcome = async () => ({ ...outcome, missing_count: 1 });
  assert.equal(await selectQualifiers(host, 'room', 1, 2), undefined);
});

test('a qualifier that nobody answers eliminates everybody', async () => {
  assert.deepEqual(await selectQualifiers(createHost('all_responded'), 'room', 1, 2), []);
});

test('an answer past the cutoff qualifies in place of a disqualified, banned or wrong one', async () => {
  const host = createHost('all_responded', [
    { player_id: 'disqualified', status: 'ranked' },
    { player_id: 'banned', status: 'ranked' },
    { player_id: 'wrong', status: 'unranked', correct: false },
    { player_id: 'successor', status: 'unranked' },
    { player_id: 'slower', status: 'unranked' },
    { player_id: 'refused', status: 'refused' },
  ]);
  assert.deepEqual(await selectQualifiers(host, 'room', 1, 1), ['successor']);
  assert.deepEqual(await selectQualifiers(host, 'room', 1, 3), ['successor', 'slower']);
});
