// H4: a late answer is in the feed exactly if it would have won.
import { getFrames, getStampedAnswers, getVerdicts } from './model.js';
import { computeWinner, getConfirmedJudgements } from './moderation.js';
import { getContenders, getSortKey, listAcceptedAnswers } from './rulings.js';

/** @import {Json} from '../history.js' */
/** @import {Expect, Model, Participation, Round} from './model.js' */

/** @param {Participation} participation */
function isLate(participation) {
  return (
    getStampedAnswers(participation).length > 0 &&
    !participation.entry &&
    getVerdicts(participation).every(({ frame }) => frame.reason === 'late')
  );
}

/** Also removes the `erased` events that a question's late answers can account for. @param {Model} model @param {Json[]} events Of one room. */
export function removeLateWinners(model, events) {
  return events.filter(({ type, room_id, question }, index) => {
    if (type !== 'erased') return type !== 'late_winner';
    const round = model.getRound(room_id, question);
    const earlierCount = events.slice(0, index).filter((event) => event.question === question).length;
    const surplusCount = earlierCount - getConfirmedJudgements(round).length;
    return surplusCount <= 0 || surplusCount > [...round.participations.values()].filter(isLate).length;
  });
}

/** Returns the winner that `judgements` leave, or at the time limit the fastest accepted answer. @param {Round} round @param {Json[]} judgements @param {boolean} includesUnknown */
function findEntryToBeat(round, judgements, includesUnknown) {
  if (round.ruling.close_reason === 'time_limit') {
    const disqualifiedIds = new Set(judgements.map(({ player_id }) => player_id));
    return listAcceptedAnswers(round, includesUnknown).find(({ player_id }) => !disqualifiedIds.has(player_id));
  }
  const winnerId = computeWinner(round, judgements);
  return getContenders(round).find(({ player_id }) => player_id === winnerId);
}

/** Returns whether the late `answer` beats the winner that `judgements` leave. @param {Participation} participation @param {Json} answer @param {Json[]} judgements */
function wouldHaveWon({ round, playerId }, { reaction_us, choice }, judgements, includesUnknown = false) {
  const { correct_choices, min_reaction_ms, answer_window_ms } = round.body;
  const winner = findEntryToBeat(round, judgements, includesUnknown);
  return (
    !judgements.some(({ kind, player_id }) => kind === 'void' || player_id === playerId) &&
    (correct_choices?.includes(choice) ?? true) &&
    reaction_us >= min_reaction_ms * 1000 &&
    reaction_us <= answer_window_ms * 1000 &&
    (!winner || getSortKey(round, { player_id: playerId, reaction_us }) < getSortKey(round, winner))
  );
}

/** Returns whether nothing can disprove the late answer: it was possible, and no control pong preceded it. @param {Model} model @param {Participation} participation */
function isPlausible(model, participation) {
  const [answer] = getStampedAnswers(participation);
  const [verdict] = getVerdicts(participation);
  return (
    participation.plan?.behavior === 'late' &&
    !model.hasChangedSession(participation) &&
    verdict?.at < model.getClosure(participation.round.roomId).startAt &&
    verdict.connection.at < participation.round.rulingSeenAt &&
    answer.frame.reaction_us <= (answer.at - getFrames(participation, 'prompt')[0].at) * 1000
  );
}

/** @param {Model} model @param {Expect} expect @param {Json[]} events The final feed. */
export function expectLateWinners(model, expect, events) {
  const reported = new Set();
  for (const { room_id, question, late_answer } of events.filter(({ type }) => type === 'late_winner')) {
    if (!model.roomSettings.has(room_id)) continue; // A probe's room is not in the history.
    const round = model.getRound(room_id, question);
    const judgements = getConfirmedJudgements(round);
    const participation = round.participations.get(late_answer.player_id);
    const answer =
      participation &&
      getStampedAnswers(participation).find(({ frame }) => frame.reaction_us === late_answer.reaction_us);
    expect(
      answer &&
        isLate(participation) &&
        !reported.has(participation) &&
        [0, ...judgements].some((_, count) => wouldHaveWon(participation, answer.frame, judgements.slice(0, count))),
      () => `${round.name}: ${JSON.stringify(late_answer)} is repeated or no late winner`,
    );
    reported.add(participation);
  }
  for (const participation of model.participations.filter((item) => isLate(item) && !reported.has(item))) {
    const { round, name } = participation;
    if (model.getDeletion(round.roomId).at < Infinity || !isPlausible(model, participation)) continue;
    if (wouldHaveWon(participation, getStampedAnswers(participation)[0].frame, getConfirmedJudgements(round), true))
      expect(false, () => `${name} has no late_winner event`);
  }
}
