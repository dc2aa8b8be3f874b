import assert from 'node:assert/strict';
import { test } from 'node:test';
import { selectQualifiers } from '../../../examples/prize-show/knock-out.js';

/** @type {(close_reason: string) => any} */
const createHost = (close_reason) => ({
  waitForRuling: async () => ({ close_reason, ranking: [] }),
  getOutcome: async () => ({ close_reason, voided: false, judgements: [] }),
});

test('a qualifier that ends at its time limit eliminates nobody', async () => {
  assert.equal(await selectQualifiers(createHost('time_limit'), 'room', 1, 2), undefined);
});

test('a qualifier that nobody answers eliminates everybody', async () => {
  assert.deepEqual(await selectQualifiers(createHost('all_responded'), 'room', 1, 2), []);
});
