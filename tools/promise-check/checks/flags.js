// F1 to F3: flags and `winner_verified`, judged by the true reactions and by bounds that the clients measured.
import { getFirstPromptTime, getRoundFrames, getStampedAnswers, getVerdicts, MAX_COLLECTION_MS } from './model.js';
import { getContenders } from './rulings.js';

/** @import {Check, Model, Participation} from './model.js' */

/** A verified winner's true reaction is at most this much slower than the runner-up's. */
const VERIFIED_TOLERANCE_MS = 50;
/** A page script that understates by this much beyond its margin is refused or flagged. */
const FLAGGED_UNDERSTATEMENT_MS = 100;
/** The pings of a younger connection explain at most 60 ms of a round trip; see docs/fairness.md. */
const MIN_MEASURED_AGE_MS = 3000;

/** Returns each winner with the reaction that it had to beat. @param {Model} model */
function getWins(model) {
  return model.ruledRounds.flatMap((round) => {
    const { ruling, participations, body } = round;
    const winner = participations.get(ruling.winner);
    const notices = getRoundFrames(round, 'cutoff');
    const runnerUpUs = getContenders(round)[1]?.reaction_us ?? body.answer_window_ms * 1000;
    const runnerUpMs = Math.min(runnerUpUs, ...notices.map(({ frame }) => frame.cutoff_us)) / 1000;
    return winner?.entry && getStampedAnswers(winner).length > 0 ? { winner, runnerUpMs } : [];
  });
}

/** Counts from the room's first prompt, which a second token could have shown. @param {Participation} participation */
function getMinRoundTripMs(participation) {
  return getStampedAnswers(participation)[0].at - getFirstPromptTime(participation.round);
}

/** @param {Participation} participation */
function getMaxRoundTripMs(participation) {
  return (getVerdicts(participation)[0]?.at ?? Infinity) - participation.round.requestedAt;
}

/**
 * Returns the time from the welcome of the answer's newest connection to the opening. Any copy can be the one that binds.
 * @param {Participation} participation
 */
function getConnectionAgeMs(participation) {
  const welcomeTimes = getStampedAnswers(participation).map(
    ({ connection }) => connection.frames.find(({ frame }) => frame.type === 'welcome')?.at ?? Infinity,
  );
  return Math.floor(participation.round.requestedAt - Math.max(...welcomeTimes));
}

/** @param {Participation} participation */
function isFlagged({ entry }) {
  return entry.flags.length > 0;
}

/** @param {Model} model @param {Participation} winner @param {number} runnerUpMs */
function describeWin(model, winner, runnerUpMs) {
  const { name, entry, round } = winner;
  const roundTripMs = `${Math.floor(getMinRoundTripMs(winner))} to ${Math.ceil(getMaxRoundTripMs(winner))}`;
  const actions = model.getFaults(round).map(({ action }) => action);
  return `${name}: reaction_us ${entry.reaction_us}, round trip ${roundTripMs} ms, runner-up ${runnerUpMs} ms, flags [${entry.flags}], winner_verified ${round.ruling.winner_verified}, connection age ${getConnectionAgeMs(winner)} ms, faults: ${actions}`;
}

const EARLY_CLOSE_REASONS = ['time_limit', 'closed_by_host', 'unconfirmed'];

/** @type {Check[]} */
export const FLAG_CHECKS = [
  {
    name: 'F1 verified_wins_are_proven',
    subject: `verified winners had a round trip within ${VERIFIED_TOLERANCE_MS} ms of the runner-up's reaction, and no early close`,
    run(model, expect) {
      for (const { winner, runnerUpMs } of getWins(model)) {
        const { winner_verified, close_reason } = winner.round.ruling;
        if (!winner_verified) continue;
        const isProven = getMinRoundTripMs(winner) <= runnerUpMs + VERIFIED_TOLERANCE_MS;
        expect(isProven && !EARLY_CLOSE_REASONS.includes(close_reason), () => describeWin(model, winner, runnerUpMs));
      }
    },
  },
  {
    name: 'F2 understated_wins_are_flagged',
    subject: `wins by understating over ${FLAGGED_UNDERSTATEMENT_MS} ms beyond the margin were flagged`,
    run(model, expect) {
      for (const { winner, runnerUpMs } of getWins(model)) {
        const { plan } = winner;
        if (plan?.behavior !== 'under_report' || plan.reactionUs / 1000 <= runnerUpMs + FLAGGED_UNDERSTATEMENT_MS)
          continue;
        expect(isFlagged(winner), () => describeWin(model, winner, runnerUpMs));
      }
    },
  },
  {
    name: 'F3 explained_wins_are_not_flagged',
    subject:
      'wins without a fault were verified if the round trip proved them, and unflagged if a steady link explained them',
    run(model, expect) {
      const honestWins = getWins(model).filter(({ winner }) => winner.plan?.behavior === 'honest');
      const faultFreeWins = honestWins.filter(({ winner }) => model.getFaults(winner.round).length === 0);
      for (const { winner, runnerUpMs } of faultFreeWins) {
        const { plan, round } = winner;
        const describeViolation = () => describeWin(model, winner, runnerUpMs);
        const collectedMs = round.body.close_after ? winner.entry.reaction_us / 1000 + MAX_COLLECTION_MS : Infinity;
        const excessMs = getMaxRoundTripMs(winner) - Math.min(runnerUpMs, collectedMs);
        if (excessMs <= VERIFIED_TOLERANCE_MS) expect(round.ruling.winner_verified, describeViolation);
        if (plan?.profile !== 'steady_slow' || getConnectionAgeMs(winner) < MIN_MEASURED_AGE_MS) continue;
        const unexplainedMs = getMaxRoundTripMs(winner) - plan.reactionUs / 1000 - plan.downlinkMs - plan.uplinkMs;
        if (unexplainedMs <= VERIFIED_TOLERANCE_MS) expect(!isFlagged(winner), describeViolation);
      }
      const countFlagged = (/** @type {typeof honestWins} */ wins) =>
        `${wins.filter(({ winner }) => isFlagged(winner)).length} of ${wins.length}`;
      return `flagged honest winners: ${countFlagged(faultFreeWins)} without a fault, ${countFlagged(honestWins)} in all`;
    },
  },
];
