import { consumeFeed, HostApiError, verifyRuling } from '@fairbuzz/host-client';
import { listReviews } from './reviews.js';
/** @import { HostClient, SigningKeySet } from '@fairbuzz/host-client' */
/** @import { HeldPayout, Ledger, Payout } from './ledger.js' */
/** @import { ReviewQueue } from './reviews.js' */
/** @import { Show } from './rooms.js' */

/**
 * Pays the winners of each of the show's rooms when it closes, since no judgement can follow that. Holds a doubtful
 * win without approval: somebody else may have closed the room, or a late answer may have followed the review.
 * @param {HostClient} host
 * @param {Show} show Its rooms must be in the ledger.
 * @param {{ledger: Ledger, reviewQueue: ReviewQueue, keySet: SigningKeySet, signal: AbortSignal}} options
 */
export function payWinners(host, show, { ledger, reviewQueue, keySet, signal }) {
  const roomIds = new Set(ledger.roomIds.get(show.id));
  return consumeFeed(host, {
    loadCursor: (partition) => ledger.getCursor(show.id, partition),
    listSavedPartitions: () => ledger.listPartitions(show.id),
    signal,
    async handlePage(partition, { events, cursor }) {
      const endEvents = events.filter(({ type }) => type === 'room_closed' || type === 'room_deleted');
      const closedRoomIds = new Set(endEvents.map(({ room_id }) => room_id).filter((roomId) => roomIds.has(roomId)));
      const paidRoomIds = [];
      const payouts = [];
      /** @type {HeldPayout[]} */
      const heldPayouts = [];
      for (const roomId of closedRoomIds) {
        if (ledger.paidRoomIds.has(roomId)) continue; // A restored room can close a second time.
        const room = await host.getRoom(roomId).catch(ignoreErrorCode('room_deleted'));
        paidRoomIds.push(roomId);
        if (!room) {
          console.warn(`room_id=${roomId} was deleted before this backend could read its winners`);
          continue;
        }
        const reviews = await listReviews(host, roomId);
        for (let question = 1; question <= room.last_question; question++) {
          const win = await readSignedWin(host, keySet, roomId, question);
          const review = reviews.find((candidate) => candidate.question === question);
          // Without a win there is no payout to hold, but a moderator must still learn of a late winner.
          if (review && !win) reviewQueue.requestDecision(review);
          if (!win) continue;
          const payout = { ...win, amount_cents: show.prize_cents, review };
          if (!review || reviewQueue.requestDecision(review) === 'approve') payouts.push(payout);
          else heldPayouts.push({ ...payout, review });
        }
      }
      ledger.commitTransaction({ showId: show.id, partition, cursor, paidRoomIds, payouts, heldPayouts });
    },
    onError(error) {
      // A bad signature or a failed write stops the backend.
      if (!(error instanceof HostApiError)) throw error;
      console.warn(error.message);
    },
  });
}

/**
 * Pays or cancels each held payout that has a decision.
 * @param {Ledger} ledger
 * @param {ReviewQueue} reviewQueue
 */
export function settleHeldPayouts(ledger, reviewQueue) {
  for (const [decidedReviewId, payout] of ledger.heldPayouts) {
    const decision = reviewQueue.requestDecision(payout.review);
    const payouts = decision === 'approve' ? [payout] : [];
    if (decision) ledger.commitTransaction({ paidRoomIds: [], payouts, decidedReviewId });
  }
}

/**
 * @param {HostClient} host
 * @param {SigningKeySet} keySet
 * @param {string} roomId
 * @param {number} question
 * @returns {Promise<Omit<Payout, 'amount_cents'> | undefined>}
 */
async function readSignedWin(host, keySet, roomId, question) {
  const ruling = await host.waitForRuling(roomId, question);
  // A show pays its own winner, who may be in another room.
  if (ruling.show_id) return undefined;
  const certificate = (await host.getCertificate(roomId, question)) ?? '';
  const { winner } = await verifyRuling(certificate, keySet, ruling);
  return winner === null ? undefined : { room_id: roomId, question, player_id: winner, certificate };
}

/**
 * @param {string[]} codes
 * @returns {(error: unknown) => undefined}
 */
export function ignoreErrorCode(...codes) {
  return (error) => {
    if (!(error instanceof HostApiError) || !codes.includes(error.code)) throw error;
  };
}
