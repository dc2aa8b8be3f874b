// Types of the player protocol, version 1. Field names are those on the wire.

/**
 * @typedef {'invalid_stamp' | 'conflicting_retry' | 'not_eligible' | 'already_passed' | 'late'
 *   | 'exceeds_round_trip' | 'window_expired' | 'false_start' | 'excessive_delay'} RefusalReason
 */

/**
 * @typedef {object} Prompt
 * @property {'prompt'} type
 * @property {number} question
 * @property {string} stamp
 * @property {unknown} prompt The host's JSON value.
 * @property {number} answer_window_ms
 * @property {number} [elapsed_us] Age of the question, for a session that joined after it opened.
 * @property {boolean} [eligible] `false` if the player is excluded from this question.
 */

/**
 * @typedef {object} Outcome
 * @property {'ranked' | 'unranked' | 'refused' | 'no_answer'} status
 * @property {number} [rank]
 * @property {number} [reaction_us]
 * @property {RefusalReason} [reason]
 */

/**
 * @typedef {object} Ruling
 * @property {'ruling'} type
 * @property {number} question
 * @property {string} digest
 * @property {string | null} winner
 * @property {number} ranked_count
 * @property {{rank: number, player_id: string, reaction_us: number}[]} top The first 10 ranking entries.
 * @property {Outcome} you
 */

/** @typedef {{type: 'welcome', room_id: string, player_id: string, endpoints: string[]}} Welcome */
/** @typedef {{type: 'ping', id: number, next_ms: number}} Ping */
/** @typedef {{type: 'cutoff', question: number, cutoff_us: number}} Cutoff */
/** @typedef {{type: 'receipt', question: number, reaction_us: number}} Receipt */
/** @typedef {{type: 'refusal', question: number, reason: RefusalReason, detail: string}} Refusal */
/** @typedef {{type: 'error', code: string, detail: string}} ProtocolError */
/** @typedef {Welcome | Ping | Prompt | Cutoff | Receipt | Refusal | Ruling | ProtocolError} ServerMessage */

/** @typedef {{type: 'join', token: string, session_id: string}} Join */
/** @typedef {{type: 'pong', id: number}} Pong */
/** @typedef {{type: 'displayed', question: number}} Displayed */
/** @typedef {{type: 'answer', question: number, stamp: string, reaction_us: number, choice?: string}} Answer */
/** @typedef {{type: 'pass', question: number}} Pass */
/** @typedef {Join | Pong | Displayed | Answer | Pass} ClientMessage */

export {};
