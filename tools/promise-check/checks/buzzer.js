// B1 and B2: a buzzer question collects a real runner-up, and its `cutoff` frames help no script.
import { expectPlannedAnswers } from './fairness.js';
import { getRoundFrames, getStampedAnswers, getVerdicts, hasRanking, MAX_COLLECTION_MS } from './model.js';

/** @import {Check, Round} from './model.js' */

const CUTOFF_HOLD_MS = 100;
/** The hold starts when the gateway writes the prompt, which then passes the proxy. */
const PROMPT_TRANSIT_MS = 30;

/** Returns a lower bound of the collection limit, from the clients' own times. @param {Round} round */
function computeMinCollectionLimitUs(round) {
  const { body, ruling, participations } = round;
  const timesUs = [...participations.values()]
    .filter((participation) => getVerdicts(participation).every(({ frame }) => frame.type === 'receipt'))
    .flatMap((participation) => getStampedAnswers(participation).slice(0, 1))
    .filter(({ frame }) => body.correct_choices?.includes(frame.choice) ?? true)
    .map(({ frame }) => frame.reaction_us + MAX_COLLECTION_MS * 1000)
    .sort((first, second) => first - second);
  const limitUs = Math.min(timesUs[body.close_after.answer_count - 1] ?? Infinity, body.answer_window_ms * 1000);
  return Math.max(limitUs, ruling.cutoff_us);
}

/** @param {Round} round */
function isBuzzerRound({ body, ruling }) {
  return body.close_after && ruling.close_reason !== 'voided';
}

/** @type {Check[]} */
export const BUZZER_CHECKS = [
  {
    name: 'B1 runners_up_are_collected',
    subject: 'planned honest answers between the cutoff and the collection limit were accepted',
    run(model, expect) {
      const rounds = model.ruledRounds.filter((round) => isBuzzerRound(round) && hasRanking(round.ruling));
      const limitsUs = new Map(rounds.map((round) => [round, computeMinCollectionLimitUs(round)]));
      return expectPlannedAnswers(
        model,
        expect,
        rounds,
        ({ round }, reactionUs) => reactionUs > round.ruling.cutoff_us && reactionUs <= (limitsUs.get(round) ?? 0),
      );
    },
  },
  {
    name: 'B2 cutoff_frames_are_held',
    subject: `cutoff frames stated at least the collection limit, and came ${CUTOFF_HOLD_MS} ms after the closing reaction`,
    run(model, expect) {
      for (const round of model.ruledRounds.filter(isBuzzerRound)) {
        const limitUs = computeMinCollectionLimitUs(round);
        const closingMs = round.ruling.cutoff_us / 1000 - round.body.close_after.trailing_ms;
        for (const { frame, at, connection } of getRoundFrames(round, 'cutoff')) {
          const findFrame = (/** @type {string} */ type) =>
            connection.frames.find(
              (event) => event.frame.type === type && (event.frame.question ?? round.question) === round.question,
            );
          const prompt = findFrame('prompt');
          // After a rejoin or a failover, the prompt counts from the opening.
          const isBackdated =
            (findFrame('welcome')?.at ?? Infinity) > round.requestedAt || model.getFaults(round).length > 0;
          const heldMs = at - (isBackdated || !prompt ? round.requestedAt : prompt.at - (prompt.lagMs ?? 0));
          expect(
            frame.cutoff_us >= limitUs &&
              heldMs + model.getStarvationMs(connection.nodeId, round.requestedAt, at) >=
                closingMs + CUTOFF_HOLD_MS - PROMPT_TRANSIT_MS,
            () =>
              `${round.name}: cutoff_us ${frame.cutoff_us} after ${heldMs} ms, limit ${limitUs} us, closing reaction ${closingMs} ms`,
          );
        }
      }
    },
  },
];
