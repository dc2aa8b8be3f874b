import assert from 'node:assert/strict';
import { test } from 'node:test';
import { isAwaitingJoin } from '../../../examples/prize-show/invitations.js';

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
