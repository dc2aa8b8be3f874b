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
 * @property {number} [min_elapsed_us] A lower bound on the time since an earlier session displayed the prompt.
 * @property {number} [max_elapsed_us] An upper bound on the age of the question.
 * @property {string[]} [earlier_sessions] The hashes of all earlier sessions that may have been sent the prompt.
 * @property {boolean} [passed] `true` if an earlier session has passed.
 * @property {boolean} [eligible] `false` if the player is excluded from this question, or is a spectator.
 */

/**
 * @typedef {object} Outcome
 * @property {'ranked' | 'unranked' | 'refused' | 'no_answer'} status
 * @property {number} [rank] For a show's question, the rank in the whole show.
 * @property {number} [room_rank] Only in a show of existing rooms.
 * @property {number} [reaction_us]
 * @property {RefusalReason} [reason]
 * @property {string} [choice]
 * @property {boolean} [correct] Absent without an answer key.
 * @property {false} [eligible] Present for an excluded player or a spectator.
 * @property {true} [passed]
 */

/** @typedef {{rank: number, player_id: string, reaction_us: number, correct?: boolean, choice?: string}} TopEntry */

/**
 * @typedef {object} ShowSummary
 * @property {string} show_id
 * @property {number} question The show's number of the question; the ruling has the room's.
 * @property {number} [correct_count] Absent without an answer key.
 * @property {{choice: string, count: number}[]} choice_counts The 8 most frequent. Players chose these texts.
 * @property {number} [room_ranked_count] Only in a show of existing rooms.
 */

/**
 * @typedef {object} Reveal
 * @property {string[]} [correct_choices] The first 16.
 * @property {{choice: string, count: number}[]} choice_counts The 16 most frequent. Players chose these texts.
 * @property {number} other_count The other ranked answers.
 */

/**
 * @typedef {object} Ruling
 * @property {'ruling'} type
 * @property {number} question
 * @property {string} digest
 * @property {string | null} winner
 * @property {number} ranked_count
 * @property {number} [cutoff_us]
 * @property {string} [close_reason] `voided` if the host voided the open question.
 * @property {TopEntry} [winner_entry]
 * @property {TopEntry[]} top The first 10 ranking entries.
 * @property {ShowSummary} [show] If present, the winner, the entries and the counts are those of the whole show.
 * @property {boolean} [awaits_grading] The host grades the answers later, so nothing has `correct` yet.
 * @property {Reveal} [reveal] Only for a question with `reveal: true` that has a ranking.
 * @property {Outcome} you
 */

/**
 * A question's outcome after the host voided or regraded it, or disqualified a player.
 * @typedef {object} JudgedOutcome
 * @property {'outcome'} type
 * @property {number} question
 * @property {number} judgement_count
 * @property {boolean} voided
 * @property {string | null} winner
 * @property {TopEntry} [winner_entry]
 * @property {string[]} disqualified Only the recipient, and players in the ruling's `top` or `winner_entry`.
 * @property {string[]} [correct_players] Likewise those whose answer is now correct. Absent if the ruling's grading holds.
 * @property {string[]} [correct_choices] Replaces those of the ruling's `reveal` after a regrade.
 */

/**
 * @typedef {object} Standings
 * @property {'standings'} type
 * @property {string} [show_id] Absent for a room's own standings.
 * @property {number} question The last published question with points; with `show_id`, the show's number.
 * @property {number} judgement_count
 * @property {number} player_count
 * @property {{rank: number, player_id: string, points: number}[]} top The first 3 entries, or 10 for a spectator.
 * @property {{rank: number, points: number}} [you] Absent for a spectator.
 */

/**
 * @typedef {object} Welcome
 * @property {'welcome'} type
 * @property {string} room_id
 * @property {string} player_id
 * @property {string[]} endpoints
 * @property {string} [endpoint] The serving node's own endpoint.
 * @property {string} [node] The serving node's opaque identity.
 * @property {string[]} [standby_endpoints] Where to keep a standby connection, best first. Absent if none is offered.
 * @property {'spectator'} [role]
 */

/**
 * @typedef {{type: 'recap', question: number, prompt: unknown, answer_window_ms: number, choice?: string,
 *   late?: boolean}} Recap
 */

/**
 * The room still awaits other players after the cutoff.
 * @typedef {object} Progress
 * @property {'progress'} type
 * @property {number} question
 * @property {number} responded_count
 * @property {number} player_count
 * @property {number} remaining_ms The time until the room stops waiting, unless a fault extends it.
 */

/** @typedef {{type: 'media', revision: number, urls: string[]}} MediaList */
/** @typedef {{type: 'message', revision: number, message: unknown}} HostMessage */
/** @typedef {{type: 'move', endpoints: string[]}} Move */
/** @typedef {{type: 'ping', id: number, next_ms: number, standby_permit?: boolean, standby_endpoints?: string[]}} Ping */
/** @typedef {{type: 'timeouts', reply_ms: number, promotion_ms: number}} Timeouts */
/** @typedef {{type: 'cutoff', question: number, cutoff_us: number}} Cutoff */
/** @typedef {{type: 'receipt', question: number, reaction_us: number}} Receipt */
/** @typedef {{type: 'refusal', question: number, reason: RefusalReason, detail: string}} Refusal */
/** @typedef {{type: 'error', code: string, detail: string}} ProtocolError */
/**
 * @typedef {Welcome | Move | Ping | Prompt | Recap | Cutoff | Receipt | Refusal | Ruling | JudgedOutcome
 *   | MediaList | HostMessage | Progress | Timeouts | Standings | ProtocolError} ServerMessage
 */

/**
 * @typedef {{type: 'join', token: string, session_id: string, explicit_leave: boolean, accepts_timeouts: boolean,
 *   standby?: true, main_node?: string}} Join
 */
/** @typedef {{type: 'promote'}} Promote */
/** @typedef {{type: 'pong', id: number, unloading?: boolean}} Pong */
/** @typedef {{type: 'displayed', question: number}} Displayed */
/** @typedef {{type: 'answer', question: number, stamp: string, reaction_us: number, choice?: string}} Answer */
/** @typedef {{type: 'pass', question: number}} Pass */
/** @typedef {{type: 'loaded', revision: number}} Loaded */
/** @typedef {{type: 'leave'}} Leave */
/** @typedef {Join | Promote | Pong | Displayed | Answer | Pass | Loaded | Leave} ClientMessage */

export {};
