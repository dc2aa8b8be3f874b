import { appendFileSync, readFileSync, truncateSync } from 'node:fs';

/**
 * @typedef {object} Payout
 * @property {string} room_id
 * @property {number} question
 * @property {string} player_id
 * @property {number} amount_cents
 * @property {string[]} flags The winner's flags. Review a flagged payout before the player can withdraw it.
 * @property {string} certificate
 */

/** @typedef {{partition: string, cursor: string, paidRoomIds: string[], payouts: Payout[]}} Transaction */

/** Stands in for a database. Each line of the file is one transaction, which holds payouts and their feed cursor. */
export class Ledger {
  /** @type {Map<string, string>} */
  cursors = new Map();
  /** @type {Set<string>} */
  paidRoomIds = new Set();
  #path;

  /** @param {string} path Only one process may use the file. */
  constructor(path) {
    this.#path = path;
    appendFileSync(path, '');
    // A line without its terminator is a transaction that a crash interrupted.
    truncateSync(path, readFileSync(path).lastIndexOf('\n') + 1);
    for (const transaction of readTransactions(path)) this.#applyTransaction(transaction);
  }

  /** @param {Transaction} transaction */
  commitTransaction(transaction) {
    appendFileSync(this.#path, `${JSON.stringify(transaction)}\n`, { flush: true });
    this.#applyTransaction(transaction);
  }

  /** @param {Transaction} transaction */
  #applyTransaction({ partition, cursor, paidRoomIds }) {
    this.cursors.set(partition, cursor);
    for (const roomId of paidRoomIds) this.paidRoomIds.add(roomId);
  }
}

/**
 * @param {string} path
 * @returns {Transaction[]}
 */
export function readTransactions(path) {
  const completeLines = readFileSync(path, 'utf8').split('\n').slice(0, -1);
  return completeLines.map((line) => JSON.parse(line));
}
