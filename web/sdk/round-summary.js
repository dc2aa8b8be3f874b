/** @import { Answer, Prompt, Recap, Receipt, Refusal, RefusalReason, Ruling } from './messages.js' */
/** @import { PassCause, PassEvent } from './round.js' */

/**
 * What a page needs to draw one question.
 * @typedef {object} RoundSummary
 * @property {number} question
 * @property {unknown} prompt The host's JSON value.
 * @property {number} answerWindowMs
 * @property {boolean} eligible
 * @property {{choice?: string, reaction_us?: number}} [answer]
 * @property {boolean} [passed] `true` if an earlier session has passed. Only its browser knows `passCause`.
 * @property {PassCause} [passCause]
 * @property {RefusalReason} [refusalReason]
 */

/**
 * Returns the summary of the latest question after `message`. Only a prompt or recap starts a new one.
 * @param {RoundSummary | undefined} summary
 * @param {Prompt | Recap | Answer | PassEvent | Receipt | Refusal | Ruling} message
 * @returns {RoundSummary | undefined}
 */
export function updateSummary(summary, message) {
  if ('prompt' in message && message.question > (summary?.question ?? 0)) {
    const { question, prompt, answer_window_ms: answerWindowMs } = message;
    summary = { question, prompt, answerWindowMs, eligible: true };
  }
  if (summary?.question !== message.question) return summary;
  switch (message.type) {
    case 'prompt':
      return { ...summary, eligible: message.eligible !== false, ...(message.passed && { passed: true }) };
    case 'recap':
      return {
        ...summary,
        ...(message.choice !== undefined && { answer: { ...summary.answer, choice: message.choice } }),
        ...(message.late && { refusalReason: 'late' }),
      };
    case 'answer':
      // The server's record wins, because an answer from another device may have bound first.
      return { ...summary, answer: { choice: message.choice, reaction_us: message.reaction_us, ...summary.answer } };
    case 'pass':
      return { ...summary, passCause: message.cause };
    case 'receipt':
      return { ...summary, answer: { ...summary.answer, reaction_us: message.reaction_us } };
    case 'refusal':
      return { ...summary, refusalReason: message.reason };
    case 'ruling':
      return {
        ...summary,
        ...(message.you.eligible === false && { eligible: false }),
        ...(message.you.reason && { refusalReason: message.you.reason }),
      };
  }
}
