/** @import { JudgedOutcome, Ruling } from '../../sdk/index.js' */

/** @typedef {Ruling & {voided: boolean, disqualified: string[]}} Result A ruling with its judgements applied. */

/**
 * @param {Ruling} ruling
 * @param {JudgedOutcome | undefined} judgement
 * @param {string} playerId
 * @returns {Result}
 */
export function applyJudgement(ruling, judgement, playerId) {
  const { winner, winner_entry } = judgement ?? ruling;
  const voided = judgement?.voided || ruling.close_reason === 'voided';
  const result = { ...ruling, winner, winner_entry, voided, disqualified: judgement?.disqualified ?? [] };
  const { correct_players: correctPlayers, correct_choices: correctChoices } = judgement ?? {};
  if (ruling.reveal && correctChoices) result.reveal = { ...ruling.reveal, correct_choices: correctChoices };
  if (!correctPlayers) return result;
  return {
    ...result,
    awaits_grading: false,
    top: ruling.top.map((entry) => ({ ...entry, correct: correctPlayers.includes(entry.player_id) })),
    you: { ...ruling.you, correct: correctPlayers.includes(playerId) },
    // The ruling's count is that of the old answer key.
    show: ruling.show && { ...ruling.show, correct_count: undefined },
  };
}
