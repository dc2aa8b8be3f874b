// P3 and P4: each answer has one explicit, justified outcome.
import { getFrames, getStampedAnswers, getVerdicts, isExcluded, hasRanking } from './model.js';

/** @import {Json} from '../history.js' */
/** @import {Check, Model, Participation} from './model.js' */

/** A connection that stays open this long without a fault must have its replies. */
const REPLY_TIMEOUT_MS = 3000;
/** A probe may disprove a report that omits more than this. */
const MAX_ELIGIBLE_DELAY_MS = 1000;
/** Only these faults can leave a shard without a replica that saw the question open. */
const MAJORITY_RESTART_ACTIONS = ['kill_all', 'stale_majority', 'rolling_restart', 'external'];

/** Returns the longest reaction that a round trip permits. @param {number} roundTripMs */
function getMaxReactionUs(roundTripMs) {
  return (roundTripMs * 1.001 + 20) * 1000;
}

/** Returns whether the client's own observations are compatible with `reason`. @param {Model} model @param {Participation} participation @param {string} reason @param {number} refusedAt */
function isRefusalJustified(model, participation, reason, refusedAt) {
  const { body, requestedAt, roomId } = participation.round;
  const answers = getStampedAnswers(participation);
  const hasAnswer = (/** @type {(reactionUs: number) => boolean} */ predicate) =>
    answers.some(({ frame }) => predicate(frame.reaction_us));
  switch (reason) {
    case 'invalid_stamp':
      return getFrames(participation, 'answer').length > answers.length;
    case 'conflicting_retry':
      return new Set(answers.map(({ frame }) => `${frame.reaction_us} ${frame.choice}`)).size > 1;
    case 'not_eligible':
      return isExcluded(participation) || !model.isSeated(participation);
    case 'already_passed':
      return getFrames(participation, 'pass').length > 0 && !isExcluded(participation);
    case 'late': // P6 decides whether the room closed too early.
      return !isExcluded(participation);
    case 'exceeds_round_trip':
      return participation.plan?.behavior === 'over_report';
    case 'window_expired':
      return hasAnswer((reactionUs) => reactionUs > body.answer_window_ms * 1000);
    case 'false_start':
      return hasAnswer((reactionUs) => reactionUs < body.min_reaction_ms * 1000);
    case 'excessive_delay': {
      const isUnderstated = participation.plan?.behavior === 'under_report';
      const maxDelayMs = isUnderstated ? MAX_ELIGIBLE_DELAY_MS : model.roomSettings.get(roomId).max_link_delay_ms;
      return hasAnswer((reactionUs) => refusedAt - requestedAt - reactionUs / 1000 > maxDelayMs);
    }
    default:
      return false;
  }
}

/** @param {Participation} participation @param {Json} outcome */
function matchesVerdict(participation, outcome) {
  const verdict = getVerdicts(participation)[0]?.frame;
  if (participation.entry) {
    return (
      outcome.status === 'ranked' &&
      outcome.rank === participation.entry.rank &&
      outcome.reaction_us === participation.entry.reaction_us
    );
  }
  if (verdict?.type === 'receipt') return outcome.status === 'unranked';
  // An answer after the ruling binds nothing, and a reload can discard the reply to one that did bind.
  if (outcome.status === 'no_answer')
    return !verdict || ['late', 'not_eligible', 'already_passed'].includes(verdict.reason);
  if (!verdict) return outcome.status !== 'ranked' && getStampedAnswers(participation).length > 0;
  return outcome.status === 'refused' && outcome.reason === verdict.reason && verdict.reason !== 'late';
}

/** @type {Check[]} */
export const ANSWER_CHECKS = [
  {
    name: 'P3 every_answer_gets_a_reply',
    subject: 'answer frames got a reply on their connection, unless it ended first',
    run(model, expect) {
      for (const participation of model.participations) {
        const replies = getFrames(participation, 'receipt', 'refusal');
        for (const { connection, at } of getFrames(participation, 'answer')) {
          const index = replies.findIndex((reply) => reply.connection === connection && reply.at >= at);
          const dueAt = model.faults.reduce(
            (time, fault) => (fault.startAt <= time ? Math.max(time, fault.at + REPLY_TIMEOUT_MS) : time),
            at + REPLY_TIMEOUT_MS,
          );
          if (index >= 0) replies.splice(index, 1);
          else if ((connection.close?.at ?? Infinity) < dueAt + model.getCheckerLagMs(at, dueAt)) continue;
          expect(index >= 0, () => `${participation.name}: connection ${connection.connectionId} at ${at} ms`);
        }
      }
    },
  },
  {
    name: 'P3 receipts_are_ranked',
    subject: 'receipts were in the ranking exactly if within the cutoff',
    run(model, expect) {
      for (const participation of model.participations) {
        for (const { frame } of getFrames(participation, 'receipt')) {
          const { ruling } = participation.round;
          const expected = frame.reaction_us <= ruling.cutoff_us && hasRanking(ruling) ? frame.reaction_us : undefined;
          expect(
            participation.entry?.reaction_us === expected,
            () => `${participation.name}: receipt for ${frame.reaction_us} us`,
          );
        }
      }
    },
  },
  {
    name: 'P3 only_valid_answers_are_ranked',
    subject: 'entries were sent before the ruling, never refused, and within the rules and the round trip',
    run(model, expect) {
      let unverifiedCount = 0;
      for (const participation of model.participations.filter(({ entry }) => entry)) {
        const { entry, round } = participation;
        const answer = getStampedAnswers(participation).find(
          ({ frame }) => frame.reaction_us === entry.reaction_us && frame.choice === entry.choice,
        );
        const verdicts = getVerdicts(participation);
        const judgedAt = Math.min(verdicts[0]?.at ?? Infinity, round.rulingSeenAt);
        const isUnverified = entry.flags.includes('unverified_round_trip');
        if (isUnverified) unverifiedCount++;
        const conditions = {
          sent: answer && answer.at < judgedAt,
          accepted: verdicts.every(({ frame }) => frame.type === 'receipt'),
          eligible: !isExcluded(participation),
          notPassed: !getFrames(participation, 'pass').some(
            ({ connection, at }) => connection === answer?.connection && at < answer.at,
          ),
          noFalseStart: entry.reaction_us >= round.body.min_reaction_ms * 1000,
          boundedWithoutRestart:
            !isUnverified || model.getFaults(round).some(({ action }) => MAJORITY_RESTART_ACTIONS.includes(action)),
          possible: isUnverified || entry.reaction_us <= getMaxReactionUs(judgedAt - round.requestedAt),
        };
        expect(Object.values(conditions).every(Boolean), () => `${participation.name}: ${JSON.stringify(conditions)}`);
      }
      return `${unverifiedCount} flagged unverified_round_trip`;
    },
  },
  {
    name: 'P3 refusals_are_justified',
    subject: 'refusals had a true reason and a detail',
    run(model, expect) {
      const counts = new Map();
      for (const participation of model.participations) {
        for (const { frame, at } of getFrames(participation, 'refusal')) {
          counts.set(frame.reason, (counts.get(frame.reason) ?? 0) + 1);
          expect(
            frame.detail && isRefusalJustified(model, participation, frame.reason, at),
            () => `${participation.name}: ${frame.reason} at ${at} ms`,
          );
        }
      }
      return [...counts].map(([reason, count]) => `${count} ${reason}`).join(', ');
    },
  },
  {
    name: 'P3 outcomes_are_frozen',
    subject: 'outcomes in ruling frames and on the answer route matched each other, the reply and the ranking',
    run(model, expect) {
      for (const participation of model.participations) {
        const reports = participation.reads.filter(({ status, body }) => status === 200 && body.status !== 'pending');
        const outcomes = [
          ...getFrames(participation, 'ruling').map(({ frame }) => frame.you),
          ...reports.map(({ body }) => body),
        ];
        for (const outcome of outcomes) {
          const isUnchanged = ['status', 'rank', 'reaction_us', 'reason'].every(
            (field) => outcome[field] === outcomes[0][field],
          );
          expect(
            isUnchanged && matchesVerdict(participation, outcome),
            () => `${participation.name}: ${JSON.stringify(outcome)}`,
          );
        }
      }
    },
  },
  {
    name: 'P4 one_entry',
    subject: 'rankings held each player at most once',
    run(model, expect) {
      for (const { ruling, name } of model.ruledRounds) {
        const playerCount = new Set(ruling.ranking.map((/** @type {Json} */ entry) => entry.player_id)).size;
        expect(playerCount === ruling.ranking.length && playerCount === ruling.ranked_count, () => name);
      }
    },
  },
  {
    name: 'P4 one_verdict',
    subject: 'repeated replies equaled the first, across connections, sessions and failovers',
    run(model, expect) {
      for (const participation of model.participations) {
        const [first, ...repeats] = getVerdicts(participation).map(({ frame }) => JSON.stringify(frame));
        for (const repeat of repeats) expect(repeat === first, () => `${participation.name}: ${first}, then ${repeat}`);
      }
    },
  },
];
