// P3 and P4: each answer has one explicit, justified outcome.
import { getFrames, getStampedAnswers, getVerdicts, isExcluded, overlapsInterval } from './model.js';

/** @import {Json} from '../history.js' */
/** @import {Check, Model, Turn} from './model.js' */

/** A connection that stays open this long without a fault must have its replies. */
const REPLY_TIMEOUT_MS = 3000;

/** Returns the longest reaction that a round trip permits. @param {number} roundTripMs */
function getMaxReactionUs(roundTripMs) {
  return (roundTripMs * 1.001 + 20) * 1000;
}

/** Returns whether the client's own observations are compatible with `reason`. @param {Model} model @param {Turn} turn @param {string} reason @param {number} refusedAt */
function isRefusalJustified(model, turn, reason, refusedAt) {
  const { body, requestedAt, roomId } = turn.round;
  const answers = getStampedAnswers(turn);
  const hasAnswer = (/** @type {(reactionUs: number) => boolean} */ predicate) =>
    answers.some(({ frame }) => predicate(frame.reaction_us));
  switch (reason) {
    case 'invalid_stamp':
      return getFrames(turn, 'answer').length > answers.length;
    case 'conflicting_retry':
      return new Set(answers.map(({ frame }) => `${frame.reaction_us} ${frame.choice}`)).size > 1;
    case 'not_eligible':
      return isExcluded(turn) || !model.isSeated(turn);
    case 'already_passed':
      return getFrames(turn, 'pass').length > 0 && !isExcluded(turn);
    case 'late': // P6 decides whether the room closed too early.
      return !isExcluded(turn);
    case 'exceeds_round_trip':
      return turn.plan?.behavior === 'over_report';
    case 'window_expired':
      return hasAnswer((reactionUs) => reactionUs > body.answer_window_ms * 1000);
    case 'false_start':
      return hasAnswer((reactionUs) => reactionUs < body.min_reaction_ms * 1000);
    case 'excessive_delay':
      return hasAnswer(
        (reactionUs) => refusedAt - requestedAt - reactionUs / 1000 > model.roomSettings.get(roomId).max_link_delay_ms,
      );
    default:
      return false;
  }
}

/** @param {Model} model @param {import('./model.js').Round} round */
function mayHaveChangedPrimary(model, { requestedAt, rulingSeenAt, turns }) {
  const evidences = [...turns.values()].flatMap(({ reads }) => reads.map(({ body }) => body?.evidence?.close));
  // Leadership also moves without an injected fault, back to its preferred node, which only the evidence tells.
  return (
    model.faults.some((fault) => overlapsInterval(fault, requestedAt, rulingSeenAt)) ||
    !evidences.some((evidence) => evidence?.failover === false)
  );
}

/** @param {Turn} turn @param {Json} outcome */
function matchesVerdict(turn, outcome) {
  const verdict = getVerdicts(turn)[0]?.frame;
  if (turn.entry) {
    return (
      outcome.status === 'ranked' && outcome.rank === turn.entry.rank && outcome.reaction_us === turn.entry.reaction_us
    );
  }
  if (verdict?.type === 'receipt') return outcome.status === 'unranked';
  // An answer after the ruling binds nothing, and a reload can discard the reply to one that did bind.
  if (outcome.status === 'no_answer')
    return !verdict || ['late', 'not_eligible', 'already_passed'].includes(verdict.reason);
  if (!verdict) return outcome.status !== 'ranked' && getStampedAnswers(turn).length > 0;
  return outcome.status === 'refused' && outcome.reason === verdict.reason && verdict.reason !== 'late';
}

/** @type {Check[]} */
export const ANSWER_CHECKS = [
  {
    name: 'P3 every_answer_gets_a_reply',
    subject: 'answer frames got a reply on their connection, unless it ended first',
    run(model, expect) {
      for (const turn of model.turns) {
        const replies = getFrames(turn, 'receipt', 'refusal');
        for (const { connection, at } of getFrames(turn, 'answer')) {
          const index = replies.findIndex((reply) => reply.connection === connection && reply.at >= at);
          const dueAt = model.faults.reduce(
            (time, fault) => (fault.startAt <= time ? Math.max(time, fault.at + REPLY_TIMEOUT_MS) : time),
            at + REPLY_TIMEOUT_MS,
          );
          if (index >= 0) replies.splice(index, 1);
          else if ((connection.close?.at ?? Infinity) < dueAt + model.getCheckerLagMs(at, dueAt)) continue;
          expect(index >= 0, () => `${turn.name}: connection ${connection.connectionId} at ${at} ms`);
        }
      }
    },
  },
  {
    name: 'P3 receipts_are_ranked',
    subject: 'receipts were in the ranking exactly if within the cutoff',
    run(model, expect) {
      for (const turn of model.turns) {
        for (const { frame } of getFrames(turn, 'receipt')) {
          const expected = frame.reaction_us <= turn.round.ruling.cutoff_us ? frame.reaction_us : undefined;
          expect(turn.entry?.reaction_us === expected, () => `${turn.name}: receipt for ${frame.reaction_us} us`);
        }
      }
    },
  },
  {
    name: 'P3 only_valid_answers_are_ranked',
    subject: 'entries were sent before the ruling, never refused, and within the rules and the round trip',
    run(model, expect) {
      let unverifiedCount = 0;
      for (const turn of model.turns.filter(({ entry }) => entry)) {
        const { entry, round } = turn;
        const answer = getStampedAnswers(turn).find(
          ({ frame }) => frame.reaction_us === entry.reaction_us && frame.choice === entry.choice,
        );
        const verdicts = getVerdicts(turn);
        const judgedAt = Math.min(verdicts[0]?.at ?? Infinity, round.rulingSeenAt);
        const isUnverified = entry.flags.includes('unverified_round_trip');
        if (isUnverified) unverifiedCount++;
        const conditions = {
          sent: answer && answer.at < judgedAt,
          accepted: verdicts.every(({ frame }) => frame.type === 'receipt'),
          eligible: !isExcluded(turn),
          notPassed: !getFrames(turn, 'pass').some(
            ({ connection, at }) => connection === answer?.connection && at < answer.at,
          ),
          noFalseStart: entry.reaction_us >= round.body.min_reaction_ms * 1000,
          verifiedWithoutFault: !isUnverified || mayHaveChangedPrimary(model, round),
          possible: isUnverified || entry.reaction_us <= getMaxReactionUs(judgedAt - round.requestedAt),
        };
        expect(Object.values(conditions).every(Boolean), () => `${turn.name}: ${JSON.stringify(conditions)}`);
      }
      return `${unverifiedCount} flagged unverified_round_trip`;
    },
  },
  {
    name: 'P3 refusals_are_justified',
    subject: 'refusals had a true reason and a detail',
    run(model, expect) {
      const counts = new Map();
      for (const turn of model.turns) {
        for (const { frame, at } of getFrames(turn, 'refusal')) {
          counts.set(frame.reason, (counts.get(frame.reason) ?? 0) + 1);
          expect(
            frame.detail && isRefusalJustified(model, turn, frame.reason, at),
            () => `${turn.name}: ${frame.reason} at ${at} ms`,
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
      for (const turn of model.turns) {
        const reports = turn.reads.filter(({ status, body }) => status === 200 && body.status !== 'pending');
        const outcomes = [
          ...getFrames(turn, 'ruling').map(({ frame }) => frame.you),
          ...reports.map(({ body }) => body),
        ];
        for (const outcome of outcomes) {
          const isUnchanged = ['status', 'rank', 'reaction_us', 'reason'].every(
            (field) => outcome[field] === outcomes[0][field],
          );
          expect(isUnchanged && matchesVerdict(turn, outcome), () => `${turn.name}: ${JSON.stringify(outcome)}`);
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
      for (const turn of model.turns) {
        const [first, ...repeats] = getVerdicts(turn).map(({ frame }) => JSON.stringify(frame));
        for (const repeat of repeats) expect(repeat === first, () => `${turn.name}: ${first}, then ${repeat}`);
      }
    },
  },
];
