// Types of the host API, version 1. Field names are those on the wire; docs/openapi.yaml has the limits.

/**
 * @typedef {object} RoomRequest
 * @property {string} [name]
 * @property {string} [idempotency_key] A repeated key returns the same room. Default: random for each call.
 * @property {number} [retention_s]
 * @property {number} [expected_players] An estimate that helps to balance the nodes.
 * @property {string} [primary_zone] The zone that should hold the room's primary.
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
 * @property {boolean} [disconnected] A present player's client has closed, so that the room only awaits a reload.
 * @property {string} [ban_reason]
 */

/**
 * @typedef {object} QuestionBody
 * @property {unknown} prompt Any JSON value.
 * @property {number} [answer_window_ms]
 * @property {number} [min_reaction_ms]
 * @property {string[]} [correct_choices] With `grading: 'nearest'`, one number.
 * @property {Grading} [grading] Default `exact`.
 * @property {{win?: number, correct?: number, speed?: number}} [points] Makes the question count in the standings.
 * @property {boolean} [reveal] Adds the correct choices and the count of each choice to the players' ruling frames.
 * @property {{answer_count: number, trailing_ms: number}} [close_after]
 * @property {string[]} [excluded_players]
 * @property {string[]} [allowed_players] Only they may answer. An empty list allows nobody.
 */

/** @typedef {'exact' | 'text' | 'nearest' | 'host'} Grading */

/**
 * The lists of players override the choices.
 * @typedef {{grading: Exclude<Grading, 'host'>, correct_choices: string[], correct_players: string[],
 *   incorrect_players: string[]}} AnswerKey
 */

/** @typedef {Partial<AnswerKey> & {reason: string}} RegradeRequest `grading` defaults to the question's, or to `text`. */
/** @typedef {{rank: number, player_id: string, points: number, win_count: number, correct_count: number}} Standing */

/**
 * `question` is the last published question with points, or 0. With `judgement_count`, it identifies the version.
 * @typedef {{question: number, judgement_count: number, player_count: number, standings: Standing[],
 *   next: string | null}} StandingsPage
 */

/** @typedef {{room_id: string, question: number}} QuestionId */
/** @typedef {QuestionId & {allowed_players?: string[]}} RoomOpening Its list replaces that of the body. */
/** @typedef {'after_window' | 'immediately' | 'on_release'} Publication When all but hosts get a bulk opening's rulings. */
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
 *   winner_verified?: boolean, close_reason?: string, missing_count?: number, show_id?: string,
 *   show_question?: number, ranking: RankingEntry[]}} FullRuling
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
/**
 * Only an outcome and a feed event have the two durations, and only with a winner.
 * @typedef {{voided: boolean, winner: string | null, winner_flags: string[], winner_verified: boolean,
 *   max_possible_gain_ms?: number, margin_ms?: number}} Verdict
 */

/**
 * @typedef {QuestionId & Verdict & Attribution & {sequence: number, kind: 'void' | 'disqualification' | 'regrade',
 *   answer_key?: AnswerKey, player_id: string | null,
 *   reason: string, digest: string | null}} Judgement
 */

/**
 * @typedef {QuestionId & Verdict & {digest: string, close_reason: string, missing_count?: number, ranked_count: number,
 *   winner_entry: RankingEntry | null, judgements: Judgement[], late_winners?: LateAnswer[]} & RestoreMark} Outcome
 */

/** @typedef {QuestionId & Omit<Verdict, 'winner'> & {winner?: string, digest: string, close_reason: string}} FeedOutcome */

/**
 * Later releases may add types; ignore unknown ones. `show_id` marks a show's events, and a room's part in a show.
 * @typedef {{position: number, room_id: string, show_id?: string} & Attribution & (
 *   ({type: 'ruling' | 'show_ruling'} & FeedOutcome)
 *   | ({type: 'judgement' | 'show_judgement', previous_winner?: string, judgement: Judgement} & FeedOutcome & RestoreMark)
 *   | {type: 'late_winner' | 'show_late_winner', question: number, digest: string, late_answer: LateAnswer}
 *   | ({type: 'room_closed' | 'show_closed'} & RestoreMark) | {type: 'room_deleted' | 'show_deleted'}
 *   | {type: 'erased', question: number})} FeedEvent
 */

/**
 * `actor` is the ID of the API key that judged, closed or deleted. `time` has the format of RFC 3339.
 * @typedef {{actor?: string, time?: string}} Attribution
 */

/** @typedef {{key_id: string, scopes: string[], namespace: string | null, revoked: boolean}} KeySummary */

/** @typedef {{events: FeedEvent[], cursor: string, archived_position?: number}} FeedEventPage */

/**
 * @typedef {QuestionId & {winner: string | null, digest: string, winner_flags?: string[], winner_verified?: boolean,
 *   close_reason?: string, show_id?: string}} FeedEntry
 */

/** @typedef {{rulings: FeedEntry[], cursor: string, archived_position?: number}} FeedPage */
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

/** @typedef {{locked: boolean, max_players: number, name_suffix: string}} JoinCodeSettings */
/** @typedef {JoinCodeSettings & {code: string, joined_count: number}} JoinCode */

/**
 * A room that is unknown, closed, deleted or restored.
 * @typedef {{room_id: string, status: number, code: string, detail: string}} RoomFailure
 */

export {};
