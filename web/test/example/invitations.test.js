import assert from 'node:assert/strict';
import { test } from 'node:test';
import { isAwaitingJoin, selectInvitees } from '../../../examples/prize-show/invitations.js';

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

test('a restart does not invite a removed player again', async () => {
  /** @type {(playerIds: string[]) => any} */
  const createHost = (playerIds) => ({ listPlayers: () => playerIds.map((player_id) => ({ player_id })) });
  assert.deepEqual(await selectInvitees(createHost(['stranger']), 'room', ['ana', 'bo']), ['ana', 'bo']);
  assert.deepEqual(await selectInvitees(createHost(['bo']), 'room', ['ana', 'bo']), ['bo']);
});
