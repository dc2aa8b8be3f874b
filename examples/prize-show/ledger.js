import { appendFileSync, readFileSync, truncateSync } from 'node:fs';
/** @import { Review } from './reviews.js' */

/**
 * @typedef {object} Payout
 * @property {string} room_id For a national show's jackpot, the show's ID, as in the feed.
 * @property {string} [show_id]
 * @property {number} question
 * @property {string} player_id
 * @property {number} amount_cents
 * @property {Review} [review] Absent for a win without concerns.
 * @property {string} certificate
 */

/** @typedef {Payout & {review: Review}} HeldPayout */

/**
 * @typedef {object} Transaction
 * @property {string} [showId] Set with `cursor` or `roomIds`.
 * @property {(string | null)[]} [roomIds] The show's rooms by index; null for one that was deleted unknown to this ledger.
 *   A national show's own ID precedes them.
 * @property {string} [partition] Set with `cursor`, in the transaction of a feed page.
 * @property {string} [cursor]
 * @property {string[]} paidRoomIds Rooms or national shows whose wins are all in `payouts` or `heldPayouts`.
 * @property {Payout[]} payouts
 * @property {HeldPayout[]} [heldPayouts] Not paid unless a later transaction has them in `payouts`.
 * @property {string} [decidedReviewId] Ends a hold.
 * @property {string} [invitedRoomId] A room whose players have been invited.
 * @property {string} [banId] A planned ban that has taken effect.
 */

/** Stands in for a database. Each line of the file is one transaction, which holds payouts and their feed cursor. */
export class Ledger {
  /** @type {Map<string, (string | null)[]>} By show ID. */
  roomIds = new Map();
  /** @type {Set<string>} */
  paidRoomIds = new Set();
  /** @type {Set<string>} */
  banIds = new Set();
  /** @type {Set<string>} */
  invitedRoomIds = new Set();
  /** @type {Map<string, HeldPayout>} By `review_id`. */
  heldPayouts = new Map();
  /** @type {Map<string, string>} Each show has its own, because it skips the events of other shows. */
  #cursors = new Map();
  #path;

  /** @param {string} path Only one process may use the file. */
  constructor(path) {
    this.#path = path;
    appendFileSync(path, '');
    // A line without its terminator is a transaction that a crash interrupted.
    truncateSync(path, readFileSync(path).lastIndexOf('\n') + 1);
    for (const transaction of readTransactions(path)) this.#applyTransaction(transaction);
  }

  /**
   * @param {string} showId
   * @param {string} partition
   */
  getCursor(showId, partition) {
    return this.#cursors.get(JSON.stringify([showId, partition]));
  }

  /**
   * @param {string} showId
   * @returns {string[]}
   */
  listPartitions(showId) {
    return [...this.#cursors.keys()]
      .map((key) => JSON.parse(key))
      .filter(([savedShowId]) => savedShowId === showId)
      .map(([, partition]) => partition);
  }

  /** @param {Transaction} transaction */
  commitTransaction(transaction) {
    appendFileSync(this.#path, `${JSON.stringify(transaction)}\n`, { flush: true });
    this.#applyTransaction(transaction);
  }

  /** @param {Transaction} transaction */
  #applyTransaction(transaction) {
    const { showId, roomIds, partition, cursor, paidRoomIds, heldPayouts = [], decidedReviewId } = transaction;
    const { banId, invitedRoomId } = transaction;
    if (invitedRoomId) this.invitedRoomIds.add(invitedRoomId);
    if (banId) this.banIds.add(banId);
    if (showId && roomIds) this.roomIds.set(showId, roomIds);
    if (cursor) this.#cursors.set(JSON.stringify([showId, partition]), cursor);
    for (const payout of heldPayouts) this.heldPayouts.set(payout.review.review_id, payout);
    if (decidedReviewId) this.heldPayouts.delete(decidedReviewId);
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
