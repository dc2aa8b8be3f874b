// Types of the host API, version 1. Field names are those on the wire; docs/openapi.yaml has the limits.

/**
 * @typedef {object} RoomRequest
 * @property {string} [name]
 * @property {string} [idempotency_key] A repeated key returns the same room. Default: random for each call.
 * @property {number} [retention_s]
 * @property {number} [expected_players] An estimate that helps to balance the nodes.
 * @property {number} [min_allowance_ms]
 * @property {number} [max_link_delay_ms]
 */

/**
 * @typedef {object} RoomSummary
 * @property {string} room_id
 * @property {string | null} [name]
 * @property {string} [created_at] An RFC 3339 time. Only in a list, and only if every node ran 0.3.0 or later then.
 * @property {boolean} closed
 * @property {number} player_count
 * @property {number} last_question
 * @property {boolean} question_open
 */

/**
 * @typedef {RoomSummary & {primary: string, replicas: string[], endpoints: string[], min_allowance_ms: number,
 *   max_link_delay_ms: number, retention_s?: number}} Room
 */

/** @typedef {{lifetime_s?: number, role?: 'player' | 'spectator'}} TokenFields */
/** @typedef {{player_id: string, token: string, endpoints: string[]}} PlayerGrant */

/**
 * @typedef {object} PlayerState
 * @property {string} player_id
 * @property {'invited' | 'present' | 'away' | 'left' | 'banned'} presence
 * @property {string} [ban_reason]
 */

/**
 * @typedef {object} QuestionBody
 * @property {unknown} prompt Any JSON value.
 * @property {number} [answer_window_ms]
 * @property {number} [min_reaction_ms]
 * @property {string[]} [correct_choices]
 * @property {{answer_count: number, trailing_ms: number}} [close_after]
 * @property {string[]} [excluded_players]
 * @property {string[]} [allowed_players] Only they may answer. An empty list allows nobody.
 */

/** @typedef {{room_id: string, question: number}} QuestionId */
/** @typedef {QuestionId & {allowed_players?: string[]}} RoomOpening Its list replaces that of the body. */
/** @typedef {'after_window' | 'immediately'} Publication When all but hosts get a bulk opening's rulings. */
/** @typedef {QuestionId & {status: number, code?: string, detail?: string}} OpenResult */

/**
 * @typedef {QuestionId & {open: boolean, body?: QuestionBody, answer_count?: number, undecided_count?: number,
 *   age_ms?: number, outcome?: Outcome}} QuestionState
 */

/**
 * @typedef {object} RankingEntry
 * @property {number} rank
 * @property {string} player_id
 * @property {number} reaction_us
 * @property {string | null} choice
 * @property {boolean | null} correct
 * @property {string[]} flags
 */

/**
 * @typedef {QuestionId & {cutoff_us: number, winner: string | null, ranked_count: number, digest: string,
 *   winner_verified?: boolean, close_reason?: string, missing_count?: number, ranking: RankingEntry[]}} FullRuling
 */

/**
 * @typedef {object} AnswerReport
 * @property {'pending' | 'ranked' | 'unranked' | 'refused' | 'no_answer'} status
 * @property {string} [reason]
 * @property {number} [rank]
 * @property {number} [reaction_us]
 * @property {{eligible: boolean, passed: boolean, erased?: true} & Record<string, any>} evidence
 */

/**
 * @typedef {QuestionId & {awaited_count: number, remaining_ms?: number,
 *   players: {player_id: string, remaining_ms?: number}[]}} AwaitedPlayerList
 */

/** @typedef {AnswerReport & {player_id: string, correct?: boolean}} PlayerAnswer */
/** @typedef {{player_id: string, reaction_us: number}} LateAnswer It arrived after the ruling, and would have won. */
/** @typedef {{voided: boolean, winner: string | null, winner_flags: string[], winner_verified: boolean}} Verdict */

/**
 * @typedef {QuestionId & Verdict & {sequence: number, kind: 'void' | 'disqualification', player_id: string | null,
 *   reason: string, digest: string | null}} Judgement
 */

/**
 * @typedef {QuestionId & Verdict & {digest: string, close_reason: string, missing_count?: number, ranked_count: number,
 *   winner_entry: RankingEntry | null, judgements: Judgement[], late_winners?: LateAnswer[]} & RestoreMark} Outcome
 */

/** @typedef {QuestionId & Omit<Verdict, 'winner'> & {winner?: string, digest: string, close_reason: string}} FeedOutcome */

/**
 * Later releases may add types; ignore unknown ones.
 * @typedef {{position: number, room_id: string} & (
 *   ({type: 'ruling'} & FeedOutcome)
 *   | ({type: 'judgement', previous_winner?: string, judgement: Judgement} & FeedOutcome & RestoreMark)
 *   | {type: 'late_winner', question: number, digest: string, late_answer: LateAnswer}
 *   | ({type: 'room_closed'} & RestoreMark) | {type: 'room_deleted'} | {type: 'erased', question: number})} FeedEvent
 */

/** @typedef {{events: FeedEvent[], cursor: string}} FeedEventPage */

/**
 * @typedef {QuestionId & {winner: string | null, digest: string, winner_flags?: string[], winner_verified?: boolean,
 *   close_reason?: string}} FeedEntry
 */

/** @typedef {{rulings: FeedEntry[], cursor: string}} FeedPage */
/** @typedef {{keys: {kty: string, crv: string, x: string, kid: string}[]}} SigningKeySet */

/**
 * The signed facts of a question. `winner` is the winner after `judgements`. With `room_closed`, none can follow.
 * @typedef {QuestionId & {digest: string, body: QuestionBody | null, judgements: Judgement[], voided: boolean,
 *   winner: string | null, room_closed?: true} & RestoreMark} Certificate
 */

/**
 * Set if the room was open in a restored backup or at a recovery, so later judgements may be lost.
 * @typedef {{judgements_may_be_missing?: true}} RestoreMark
 */

/**
 * @typedef {{node_id: string, http_url: string, machine: string, zone: string, state: string, replica_count: number,
 *   leader_count: number, player_count: number, disk_free_bytes: number | null,
 *   disk_total_bytes: number | null}} NodeStatus
 */

/**
 * @typedef {{shard: number, state: string, leader: string | null, read_only: boolean, player_count: number,
 *   replicas: {node_id: string, role: string, lag_entries: number | null}[]}} ShardStatus
 */

/**
 * @typedef {{map_version: number, replication_factor: number, control_leader: string | null, control_members: string[],
 *   nodes: NodeStatus[], shards: ShardStatus[], risks: string[], questions_can_run: boolean, cached: boolean,
 *   cache_age_ms: number | null}} ClusterStatus
 */

export {};
