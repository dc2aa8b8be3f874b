/** @import { QuestionState } from '../../host-client/index.js' */

/**
 * Returns the last regrade's answer key, or else the question's.
 * @param {QuestionState} state
 */
export function getAnswerKey({ body, outcome }) {
  const key = outcome?.judgements.findLast(({ kind }) => kind === 'regrade')?.answer_key;
  const { grading = 'exact', correct_choices: correctChoices } = key ?? body ?? {};
  return {
    grading,
    correctChoices: correctChoices ?? [],
    correctPlayers: key?.correct_players ?? [],
    incorrectPlayers: key?.incorrect_players ?? [],
  };
}

/** @param {QuestionState} state */
export function awaitsGrading(state) {
  const { outcome } = state;
  return getAnswerKey(state).grading === 'host' && !outcome?.voided && Boolean(outcome?.ranked_count);
}
