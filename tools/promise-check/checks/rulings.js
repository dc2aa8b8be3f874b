// P1 and P2: one ruling for ever, in the right order.
import { createHash } from 'node:crypto';
import { isDeepStrictEqual } from 'node:util';
import { isRetryable } from '../host.js';
import { getFrames, getStampedAnswers, getVerdicts } from './model.js';

/** @import {Json} from '../history.js' */
/** @import {Check, Round} from './model.js' */

/** Implements the encoding in docs/protocol.md. @param {Json} ruling */
export function computeDigest(ruling) {
  const hash = createHash('sha256');
  const addInteger = (/** @type {number} */ value, /** @type {number} */ bitCount) =>
    hash.update(
      BigInt.asUintN(bitCount, BigInt(value))
        .toString(16)
        .padStart(bitCount / 4, '0'),
      'hex',
    );
  const addString = (/** @type {string | null} */ text) =>
    text === null ? addInteger(-1, 32) : addInteger(Buffer.byteLength(text), 32).update(text);
  addString(ruling.close_reason ? 'fairbuzz-ruling-2' : 'fairbuzz-ruling-1');
  addString(ruling.room_id);
  addInteger(ruling.question, 32);
  addInteger(ruling.cutoff_us, 64);
  addString(ruling.winner);
  addInteger(ruling.ranked_count, 32);
  for (const entry of ruling.ranking) {
    addString(entry.player_id);
    addInteger(entry.reaction_us, 64);
    addString(entry.choice);
    addInteger(Number(entry.correct ?? 2), 8);
    addInteger(entry.flags.length, 32);
    entry.flags.forEach(addString);
  }
  if (ruling.close_reason) {
    addString(ruling.close_reason);
    addInteger(Number(ruling.winner_verified), 8);
  }
  return hash.digest('hex');
}

/** @param {Round} round @param {Json} entry */
export function getSortKey({ roomId, question }, entry) {
  const tieBreaker = createHash('sha256').update(`${roomId}:${question}:${entry.player_id}`).digest('hex');
  return `${entry.reaction_us}`.padStart(16, '0') + tieBreaker;
}

/** Returns the accepted answers with a qualifying choice, in order, also those past the cutoff. @param {Round} round @returns {Json[]} */
export function getContenders(round) {
  if (round.ruling.close_reason === 'time_limit') return [];
  const unranked = listAcceptedAnswers(round, false).filter(({ reaction_us }) => reaction_us > round.ruling.cutoff_us);
  return [...getQualifyingEntries(round), ...unranked];
}

/**
 * Returns the accepted answers with a qualifying choice, in order, as far as the players' frames show them.
 * @param {Round} round @param {boolean} includesUnknown Whether an answer without a reply or a ruling frame counts.
 * @returns {Json[]}
 */
export function listAcceptedAnswers(round, includesUnknown) {
  const entries = [...round.participations.values()].flatMap((participation) => {
    const receipt = getFrames(participation, 'receipt')[0]?.frame;
    const own = getFrames(participation, 'ruling')[0]?.frame.you;
    const acceptedUs = own?.status === 'unranked' ? own.reaction_us : receipt?.reaction_us;
    let answers = getStampedAnswers(participation).map(({ frame }) => frame);
    if (acceptedUs !== undefined) {
      answers = [{ ...answers.find(({ reaction_us }) => reaction_us === acceptedUs), reaction_us: acceptedUs }];
    } else if (!includesUnknown || own || getVerdicts(participation).length > 0) {
      return [];
    }
    const timesUs = answers
      .filter(({ choice }) => round.body.correct_choices?.includes(choice) ?? true)
      .map(({ reaction_us }) => reaction_us);
    return timesUs.length > 0 ? { player_id: participation.playerId, reaction_us: Math.min(...timesUs) } : [];
  });
  return entries.sort((first, second) => (getSortKey(round, first) < getSortKey(round, second) ? -1 : 1));
}

/** Returns the cutoff if the answers that `isIgnored` accepts lower none. @param {Round} round @param {boolean} includesUnknown @param {(put: Json, answeredAt: number) => boolean} isIgnored Receives each request that disqualifies the answer's player. */
function computeCutoffUs(round, includesUnknown, isIgnored) {
  const { close_after: buzzer, answer_window_ms } = round.body;
  const answers =
    round.ruling.close_reason === 'time_limit'
      ? listAcceptedAnswers(round, includesUnknown)
      : getQualifyingEntries(round);
  const entries = answers.filter(({ player_id }) => {
    const participation = round.participations.get(player_id);
    const answeredAt = (participation && getStampedAnswers(participation)[0]?.at) ?? -Infinity;
    const route = `/disqualifications/${encodeURIComponent(player_id)}`;
    return !round.judgementPuts.some((put) => put.path.endsWith(route) && isIgnored(put, answeredAt));
  });
  const closingEntry = buzzer && entries[buzzer.answer_count - 1];
  return Math.min(
    answer_window_ms * 1000,
    closingEntry ? closingEntry.reaction_us + buzzer.trailing_ms * 1000 : Infinity,
  );
}

/** @param {Json} ruling @param {Json[]} top */
function summarizeRuling({ digest, winner, ranked_count }, top) {
  return [digest, winner, ranked_count, top.map(({ rank, player_id, reaction_us }) => [rank, player_id, reaction_us])];
}

/** @param {Round} round @returns {Json[]} */
function getQualifyingEntries({ body, ruling }) {
  return ruling.ranking.filter((/** @type {Json} */ { choice }) => body.correct_choices?.includes(choice) ?? true);
}

/** @type {Check[]} */
export const RULING_CHECKS = [
  {
    name: 'P1 identical_bytes',
    subject: 'repeated reads of a ruling page had the bytes of the first',
    run(model, expect) {
      for (const round of model.openedRounds) {
        const hashes = new Map();
        for (const { path, bodyHash, nodeId } of round.reads.filter(({ status }) => status === 200)) {
          const page = `${path.match(/(offset|limit)=\d+/g)}`;
          if (hashes.has(page)) expect(hashes.get(page) === bodyHash, () => `${path} differs on ${nodeId}`);
          else hashes.set(page, bodyHash);
        }
      }
    },
  },
  {
    name: 'P1 players_see_the_stored_ruling',
    subject: 'ruling frames matched the stored ruling',
    run(model, expect) {
      for (const participation of model.participations) {
        const expected = summarizeRuling(participation.round.ruling, participation.round.ruling.ranking.slice(0, 10));
        for (const { frame } of getFrames(participation, 'ruling')) {
          expect(
            isDeepStrictEqual(summarizeRuling(frame, frame.top), expected),
            () => `${participation.name}: ${JSON.stringify(frame)}`,
          );
        }
      }
    },
  },
  {
    name: 'P1 durable_on_every_replica',
    subject: 'rulings were in the stores of 3 replicas at the end',
    run(model, expect) {
      for (const round of model.openedRounds.filter(({ rulingSeenAt }) => rulingSeenAt < Infinity)) {
        if (model.getDeletion(round.roomId).at < Infinity) continue;
        const reads = round.reads.filter(({ startAt, status }) => startAt >= model.auditAt && status === 200);
        const replicaCount = new Set(reads.map(({ nodeId }) => nodeId)).size;
        expect(replicaCount >= 3, () => `${round.name} is on ${replicaCount} replicas`);
      }
    },
  },
  {
    name: 'P1 no_stale_negative',
    subject: 'reads that began after a prompt or ruling was seen did not deny it',
    run(model, expect) {
      for (const round of model.openedRounds) {
        const reads = [
          ...round.reads,
          ...[...round.participations.values()].flatMap((participation) => participation.reads),
        ];
        for (const { startAt, at, status, body, path, nodeId } of reads) {
          if (isRetryable(status) || startAt <= round.openSeenAt || at > model.getDeletion(round.roomId).startAt)
            continue;
          const isCurrent = startAt > round.rulingSeenAt ? status === 200 && body.status !== 'pending' : status !== 404;
          expect(isCurrent, () => `${nodeId} answered ${status} to ${path} at ${startAt} ms`);
        }
      }
      for (const { body, startAt, nodeId } of model.requests.filter(({ body }) => body?.last_question !== undefined)) {
        const next = model.getRound(body.room_id, body.last_question + 1);
        expect(next.openSeenAt >= startAt, () => `last_question on ${nodeId} omits ${next.name} at ${startAt} ms`);
      }
    },
  },
  {
    name: 'P1 digest',
    subject: 'digests were recomputed from the ranking',
    run(model, expect) {
      for (const { ruling, name } of model.ruledRounds) expect(computeDigest(ruling) === ruling.digest, () => name);
    },
  },
  {
    name: 'P2 order',
    subject: 'entries were in order of reaction time, then hash',
    run(model, expect) {
      let tieCount = 0;
      for (const round of model.ruledRounds) {
        for (const [index, entry] of round.ruling.ranking.entries()) {
          const previous = round.ruling.ranking[index - 1];
          if (previous?.reaction_us === entry.reaction_us) tieCount++;
          const isOrdered = !previous || getSortKey(round, previous) < getSortKey(round, entry);
          expect(isOrdered && entry.rank === index + 1, () => `${round.name}: rank ${index + 1}`);
        }
      }
      return `${tieCount} ties`;
    },
  },
  {
    name: 'P2 winner',
    subject: 'winners were the best-ranked correct answer',
    run(model, expect) {
      for (const round of model.ruledRounds) {
        const { ranking, winner } = round.ruling;
        const isMarked = (/** @type {Json} */ { choice, correct }) =>
          correct === (round.body.correct_choices?.includes(choice) ?? null);
        const expected = getQualifyingEntries(round)[0]?.player_id ?? null;
        expect(winner === expected && ranking.every(isMarked), () => `${round.name}: ${winner}, expected ${expected}`);
      }
    },
  },
  {
    name: 'P2 cutoff',
    subject: 'cutoffs followed from the window or close_after, bounded the ranking and were never announced too low',
    run(model, expect) {
      for (const round of model.ruledRounds) {
        if (round.ruling.close_reason === 'voided') continue;
        const { cutoff_us, ranking } = round.ruling;
        // An answer that raced its player's disqualification may or may not lower the cutoff.
        const expected = computeCutoffUs(
          round,
          true,
          ({ status, at }, answeredAt) => [200, 201].includes(status) && at < answeredAt,
        );
        const maxCutoffUs = computeCutoffUs(round, false, ({ startAt }) => startAt < round.rulingSeenAt);
        const notices = [...round.participations.values()].flatMap((participation) =>
          getFrames(participation, 'cutoff'),
        );
        expect(
          cutoff_us >= expected &&
            cutoff_us <= maxCutoffUs &&
            !(ranking.at(-1)?.reaction_us > cutoff_us) &&
            notices.every(({ frame }) => frame.cutoff_us >= cutoff_us),
          () => `${round.name}: cutoff_us ${cutoff_us}, expected ${expected}`,
        );
      }
    },
  },
];
