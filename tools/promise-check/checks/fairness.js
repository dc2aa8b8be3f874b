// P5 to P7: faults, slow links and pauses cost time, never an honest answer.
import { getFrames, getStampedAnswers, getVerdicts, isExcluded } from './model.js';

/** @import {Check, Expect, Model, Round, Participation} from './model.js' */

/** Behaviors whose first stamped answer is the planned one, at the planned time. */
const TIMELY_BEHAVIORS = ['honest', 'duplicate', 'conflict', 'hedge', 'reconnect', 'wrong_stamp'];
const MIN_TIME_LIMIT_MS = 60_000;

/** @param {Model} model @param {Round} round */
function getFaultClass(model, round) {
  const faults = model.getFaults(round);
  if (faults.length === 0) return 'none';
  return faults.every(({ action }) => action.includes('pause')) ? 'pause' : 'failure';
}

/** Returns whether the ruling reports the wall-time limit, and may do so. @param {Round} round */
function reachedTimeLimit({ ruling, requestedAt, rulingSeenAt }) {
  return (
    ruling.close_reason === 'time_limit' &&
    ruling.ranking.length === 0 &&
    !ruling.winner_verified &&
    rulingSeenAt - requestedAt >= MIN_TIME_LIMIT_MS
  );
}

/**
 * A stall of the checker is link delay to the server. Returns whether it took the link past its allowance, and the
 * answer would have been in time without it.
 * @param {Model} model @param {Participation} participation @param {number} roundTripMs
 */
function wasDelayedByChecker(model, participation, roundTripMs) {
  const { roomId, requestedAt, rulingSeenAt } = participation.round;
  const [answer] = getStampedAnswers(participation);
  if (!answer) return false;
  const lagMs = model.getCheckerLagMs(requestedAt, answer.at);
  const [prompt] = getFrames(participation, 'prompt');
  const measuredDelayMs =
    answer.at + (answer.lagMs ?? 0) - prompt.at + (prompt.lagMs ?? 0) - answer.frame.reaction_us / 1000;
  const delayMs = Math.min(roundTripMs + lagMs, measuredDelayMs);
  return delayMs > model.roomSettings.get(roomId).min_allowance_ms && answer.at - lagMs < rulingSeenAt;
}

/** @param {Model} model @param {ReturnType<typeof getFaultClass>} faultClass */
function listRounds(model, faultClass) {
  return model.ruledRounds.filter((round) => getFaultClass(model, round) === faultClass);
}

/** @param {Participation} participation @param {number} reactionUs */
function isWithinCutoff({ round }, reactionUs) {
  return reactionUs <= round.ruling.cutoff_us;
}

/** Past the cutoff, only a receipt shows it. @param {Participation} participation @param {number} reactionUs */
function isAccepted(participation, reactionUs) {
  return isWithinCutoff(participation, reactionUs)
    ? participation.entry?.reaction_us === reactionUs
    : getFrames(participation, 'receipt').some(({ frame }) => frame.reaction_us === reactionUs);
}

/**
 * Requires that each planned reaction of an honest, seated player was accepted if `isOwed`, even if the prompt never came.
 * @param {Model} model @param {Expect} expect @param {Round[]} candidateRounds
 */
export function expectPlannedAnswers(model, expect, candidateRounds, isOwed = isWithinCutoff) {
  const rounds = candidateRounds.filter(({ ruling }) => ruling.close_reason !== 'voided');
  let delayedCount = 0;
  for (const round of rounds.filter((candidate) => !reachedTimeLimit(candidate))) {
    for (const participation of round.participations.values()) {
      const { plan } = participation;
      if (
        !plan ||
        !TIMELY_BEHAVIORS.includes(plan.behavior) ||
        !model.isSeated(participation) ||
        isExcluded(participation)
      )
        continue;
      if (!isOwed(participation, plan.reactionUs) || model.hasChangedSession(participation)) continue;
      const wasAccepted = isAccepted(participation, plan.reactionUs);
      if (!wasAccepted && wasDelayedByChecker(model, participation, plan.downlinkMs + plan.uplinkMs)) delayedCount++;
      else expect(wasAccepted, () => describeLostAnswer(model, participation));
    }
  }
  const limitCount = rounds.filter(reachedTimeLimit).length;
  return `${rounds.length} rulings, ${limitCount} at the time limit; the checker delayed ${delayedCount} answers past the allowance`;
}

/** @param {Model} model @param {Participation} participation */
function describeLostAnswer(model, participation) {
  const { name, plan, round } = participation;
  const actions = model.getFaults(round).map(({ action }) => action);
  const outcome =
    getVerdicts(participation)[0]?.frame.reason ??
    (getFrames(participation, 'prompt').length > 0 ? 'not ranked' : 'no prompt');
  return `${name}: ${outcome} (${plan?.profile}, ${plan?.behavior}, opened at ${round.requestedAt} ms, ${round.ruling.close_reason}, faults: ${actions})`;
}

/** @param {Round} round */
function wasWonByLaterArrival({ participations, ruling }) {
  const getSentAt = (/** @type {Participation} */ participation) => getFrames(participation, 'answer')[0]?.at;
  const winner = participations.get(ruling.winner);
  return (
    winner &&
    [...participations.values()].some(
      (participation) => participation.entry?.rank > winner.entry?.rank && getSentAt(participation) < getSentAt(winner),
    )
  );
}

/** @type {Check[]} */
export const FAIRNESS_CHECKS = [
  {
    name: 'P5 every_question_is_ruled',
    subject: 'opened questions got a ruling, and no node exited or failed to recover',
    run(model, expect) {
      for (const { detail, at } of model.failures) expect(false, () => `${detail} at ${at} ms`);
      for (const { ruling, name } of model.openedRounds) expect(ruling, () => `${name} has no ruling`);
      // Other checks expect no ranks in such a ruling.
      for (const round of model.ruledRounds.filter(({ ruling }) => ruling.close_reason === 'time_limit')) {
        expect(
          reachedTimeLimit(round),
          () => `${round.name}: time_limit came too early, has a ranking, or is verified`,
        );
      }
      return `${model.faults.length} faults`;
    },
  },
  {
    name: 'P5 failures_lose_no_answer',
    subject: 'planned honest answers were ranked in questions that overlapped a fault other than a pause',
    run: (model, expect) => expectPlannedAnswers(model, expect, listRounds(model, 'failure')),
  },
  {
    name: 'P6 slow_links_lose_no_answer',
    subject: 'planned honest answers were ranked in questions without a fault',
    run: (model, expect) =>
      `${expectPlannedAnswers(model, expect, listRounds(model, 'none'))}; in the whole run ${model.ruledRounds.filter(wasWonByLaterArrival).length} winners arrived after a slower player`,
  },
  {
    name: 'P6 reloads_lose_no_answer',
    subject: 'SDK players who reloaded were ranked if their reaction after the reload was within the cutoff',
    run(model, expect) {
      for (const participation of model.participations) {
        const { plan, round, playerId, entry } = participation;
        if (!plan || plan.profile === 'scripted' || !model.isSeated(participation) || isExcluded(participation))
          continue;
        if (
          !model.hasChangedSession(participation) ||
          round.ruling.close_reason === 'voided' ||
          reachedTimeLimit(round)
        )
          continue;
        const session = model
          .getSessions(round.roomId, playerId)
          .findLast(({ startAt }) => startAt < round.rulingSeenAt);
        const maxElapsedMs =
          (session?.at ?? Infinity) +
          plan.downlinkMs -
          round.requestedAt +
          model.getCheckerLagMs(round.requestedAt, round.rulingSeenAt);
        if (maxElapsedMs * 1000 + plan.reactionUs > round.ruling.cutoff_us) continue;
        expect(entry?.reaction_us >= plan.reactionUs, () => describeLostAnswer(model, participation));
      }
    },
  },
  {
    name: 'P7 pauses_lose_no_answer',
    subject: 'planned honest answers were ranked in questions that overlapped a pause',
    run: (model, expect) => expectPlannedAnswers(model, expect, listRounds(model, 'pause')),
  },
];
