import { consumeFeed, HostApiError, verifyRuling } from '@fairbuzz/host-client';
/** @import { HostClient, SigningKeySet } from '@fairbuzz/host-client' */
/** @import { Ledger, Payout } from './ledger.js' */
/** @import { Show } from './rooms.js' */

/**
 * Pays the winners of each of the show's rooms when it closes, since no judgement can follow that.
 * @param {HostClient} host
 * @param {Show} show
 * @param {{ledger: Ledger, keySet: SigningKeySet, signal: AbortSignal}} options
 */
export function payWinners(host, show, { ledger, keySet, signal }) {
  return consumeFeed(host, {
    cursors: ledger.cursors,
    signal,
    async handlePage(partition, { events, cursor }) {
      const paidRoomIds = [];
      const payouts = [];
      for (const { room_id } of events.filter((event) => event.type === 'room_closed')) {
        const room = await host.getRoom(room_id).catch(ignoreDeletedRoom);
        if (room?.name !== show.id) continue;
        paidRoomIds.push(room_id);
        for (let question = 1; question <= room.last_question; question++) {
          const win = await readVerifiedWin(host, keySet, room_id, question);
          if (win) payouts.push({ ...win, amount_cents: show.prize_cents });
        }
      }
      ledger.commitTransaction({ partition, cursor, paidRoomIds, payouts });
    },
    onError(error) {
      // A bad signature or a failed write stops the backend.
      if (!(error instanceof HostApiError)) throw error;
      console.warn(error.message);
    },
  });
}

/**
 * @param {HostClient} host
 * @param {SigningKeySet} keySet
 * @param {string} roomId
 * @param {number} question
 * @returns {Promise<Omit<Payout, 'amount_cents'> | undefined>}
 */
async function readVerifiedWin(host, keySet, roomId, question) {
  const ruling = await host.waitForRuling(roomId, question);
  const certificate = (await host.getCertificate(roomId, question)) ?? '';
  const { winner } = await verifyRuling(certificate, keySet, ruling);
  const entry = ruling.ranking.find(({ player_id }) => player_id === winner);
  return entry && { room_id: roomId, question, player_id: entry.player_id, flags: entry.flags, certificate };
}

/**
 * @param {unknown} error
 * @returns {undefined}
 */
export function ignoreDeletedRoom(error) {
  if (!(error instanceof HostApiError) || error.code !== 'room_deleted') throw error;
}
