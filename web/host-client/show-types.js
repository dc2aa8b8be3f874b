// Types of the host API's shows. Field names are those on the wire; docs/openapi.yaml has the limits.
/** @import * as Api from './api-types.js' */

/**
 * @typedef {Pick<Api.RoomRequest, 'name' | 'idempotency_key' | 'retention_s'> & ({room_ids: string[]}
 *   | {expected_players: number, min_allowance_ms?: number, max_link_delay_ms?: number})} ShowRequest
 */

/**
 * @typedef {object} ListedShow
 * @property {string} show_id
 * @property {string} [name]
 * @property {number} [expected_players] Marks a huge game.
 * @property {number} room_count
 * @property {number} last_question A scheduled question counts.
 * @property {boolean} question_open
 * @property {boolean} closed
 */

/**
 * `player_count` is absent while a room's shard is unavailable.
 * @typedef {ListedShow & {player_count?: number, primary: string, replicas: string[]}} Show
 */

/**
 * @typedef {object} ShowQuestionOptions
 * @property {'immediately' | 'on_release'} [publish]
 * @property {string} [open_at] An RFC 3339 time.
 * @property {number} [survivors_of] Admits only those whose answer to this question was accepted and not wrong.
 * @property {string[]} [extra_players] Admitted besides the survivors.
 */

/** @typedef {{show_id: string, question: number}} ShowQuestionId */

/**
 * @typedef {ShowQuestionId & {state: 'scheduled' | 'open' | 'withheld' | 'published', body?: Api.QuestionBody,
 *   options: ShowQuestionOptions}} ShowQuestionState
 */

/** @typedef {Api.RankingEntry & {room_id?: string, partition?: number}} ShowEntry A huge game has `partition`. */

/**
 * @typedef {ShowQuestionId & {cutoff_us: number, winner: string | null, ranked_count: number, digest: string,
 *   winner_verified: boolean, close_reason: string, missing_count: number, correct_count?: number,
 *   choice_counts: {choice: string, count: number}[], other_choice_count: number, winner_entry: ShowEntry | null,
 *   ranking: ShowEntry[]}} ShowRuling
 */

/** @typedef {ShowQuestionId & Omit<Api.Judgement, 'room_id'>} ShowJudgement */

/**
 * @typedef {ShowQuestionId & Omit<Api.Outcome, 'room_id' | 'winner_entry' | 'judgements'>
 *   & {winner_entry: ShowEntry | null, judgements: ShowJudgement[]}} ShowOutcome
 */

/** @typedef {Api.AnswerReport & {room_id?: string, room_rank?: number}} ShowAnswerReport `rank` is the show's. */

/**
 * The signed facts of a show's question. With `show_closed`, no judgement can follow.
 * @typedef {ShowQuestionId & {digest: string, body: Api.QuestionBody, options: ShowQuestionOptions,
 *   judgements: ShowJudgement[], voided: boolean, winner: string | null, show_closed?: true}
 *   & Api.RestoreMark} ShowCertificate
 */

export {};
