import assert from 'node:assert/strict';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { isAwaitingJoin, issueInvitations } from '../../../examples/prize-show/invitations.js';
import { Ledger } from '../../../examples/prize-show/ledger.js';

/** @type {[presence: string | undefined, expected: boolean][]} */
const cases = [
  ['invited', true],
  ['left', true],
  ['present', false],
  ['away', false],
  ['banned', false],
  [undefined, false],
];

for (const [presence, expected] of cases) {
  test(`a show ${expected ? 'awaits' : 'does not await'} a player who is ${presence ?? 'removed'}`, async () => {
    const stranger = { player_id: 'stranger', presence: 'invited' };
    /** @type {any} */
    const host = { listPlayers: () => (presence ? [stranger, { player_id: 'ana', presence }] : [stranger]) };
    assert.equal(await isAwaitingJoin(host, 'room', new Set(['ana'])), expected);
  });
}

test('a restart does not invite a removed player again', async (context) => {
  const directory = mkdtempSync(join(tmpdir(), 'fairbuzz-invitations-'));
  context.after(() => rmSync(directory, { recursive: true }));
  /** @type {any} */
  const host = {
    listPlayers: () => [{ player_id: 'bo' }],
    createTokens: (/** @type {string} */ _, /** @type {string[]} */ playerIds) => playerIds,
  };
  const startBackend = () => issueInvitations(host, 'room', ['ana', 'bo'], new Ledger(join(directory, 'ledger.jsonl')));

  assert.deepEqual([await startBackend(), await startBackend()], [['ana', 'bo'], ['bo']]);
});
