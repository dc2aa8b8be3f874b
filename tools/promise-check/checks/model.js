// Indexes a history by connection, question and player.

/**
 * @import {Json, HistoryEvent, ConnectEvent, FrameEvent, CloseEvent, HttpEvent, PlanEvent} from '../history.js'
 * @typedef {ConnectEvent & {frames: FrameEvent[], close?: CloseEvent}} ConnectionRecord
 * @typedef {{startAt: number, at: number}} Interval
 * @typedef {{sessionId: string, startAt: number, at: number}} SessionStart From the first connect to the first welcome.
 * @typedef {FrameEvent & {connection: ConnectionRecord}} FrameRecord
 * @typedef {{name: string, round: Round, playerId: string, plan?: PlanEvent, frames: FrameRecord[], reads: HttpEvent[],
 *   entry?: Json}} Participation One player's part in one question. `entry` is from the ranking.
 * @typedef {{name: string, roomId: string, question: number, puts: HttpEvent[], reads: HttpEvent[], body?: Json,
 *   judgementPuts: HttpEvent[], outcomeReads: HttpEvent[], ruling?: Json, requestedAt: number, openSeenAt: number, rulingSeenAt: number, participations: Map<string, Participation>}} Round
 *   The question opened between `requestedAt` and `openSeenAt`. Times of events that never happened are infinite.
 * @typedef {(condition: unknown, describeViolation: () => string) => void} Expect Counts one observation.
 * @typedef {{name: string, subject: string, run(model: Model, expect: Expect): void | string}} Check
 *   `subject` names the observations, and `run` may return further evidence.
 */

/** From docs/protocol.md. */
const DEFAULT_ROOM_SETTINGS = { min_allowance_ms: 1000, max_link_delay_ms: 3000 };

export const RECONNECT_ALLOWANCE_MS = 8200;

/** Returns whether `ruling` ranks its accepted answers. @param {Json} ruling */
export function hasRanking({ close_reason }) {
  return close_reason !== 'voided' && close_reason !== 'time_limit';
}

/** As docs/guarantees.md states it. @param {{min_allowance_ms: number}} roomSettings */
export function getReconnectAllowanceMs({ min_allowance_ms }) {
  return Math.min(RECONNECT_ALLOWANCE_MS + 4 * Math.max(0, min_allowance_ms - 1000), 12_200);
}

/** A buzzer question may stop collecting this long after the leading reaction. */
export const MAX_COLLECTION_MS = 1000;

/** @param {Round} round @param {string} type */
export function getRoundFrames({ participations }, type) {
  return [...participations.values()].flatMap((participation) => getFrames(participation, type));
}

/** @param {Round} round */
export function getFirstPromptTime(round) {
  return Math.min(...getRoundFrames(round, 'prompt').map(({ at }) => at));
}

/** @param {Participation} participation @param {string[]} types */
export function getFrames(participation, ...types) {
  return participation.frames.filter(({ frame }) => types.includes(frame.type));
}

/** Returns the answers that carry a stamp from one of the player's prompts. @param {Participation} participation */
export function getStampedAnswers(participation) {
  const stamps = getFrames(participation, 'prompt').map(({ frame }) => frame.stamp);
  return getFrames(participation, 'answer').filter(({ frame }) => stamps.includes(frame.stamp));
}

/** Returns the replies to the bound answer. @param {Participation} participation */
export function getVerdicts(participation) {
  const replies = getFrames(participation, 'receipt', 'refusal');
  return replies.filter(({ frame }) => !['invalid_stamp', 'conflicting_retry'].includes(frame.reason));
}

/** @param {Participation} participation */
export function isExcluded({ round, playerId }) {
  return round.body.excluded_players?.includes(playerId) ?? false;
}

/** @param {Interval} interval @param {number} startAt @param {number} endAt */
export function overlapsInterval(interval, startAt, endAt) {
  return interval.startAt <= endAt && interval.at >= startAt;
}

export class Model {
  /** @type {Map<number, ConnectionRecord>} */
  connections = new Map();
  /** @type {Map<string, Json>} */
  roomSettings = new Map();
  /** @type {Map<string, Round>} */
  #rounds = new Map();
  /** @type {Map<string, SessionStart[]>} */
  #sessions = new Map();
  /** From the first attempt of each write to its status 204, by method and path. @type {Map<string, Interval>} */
  #writes = new Map();

  /** @param {HistoryEvent[]} events */
  constructor(events) {
    this.requests = events.filter((event) => event.kind === 'http');
    this.faults = events.filter((event) => event.kind === 'fault');
    this.outages = events.filter((event) => event.kind === 'outage');
    this.stalls = events.filter((event) => event.kind === 'stall');
    this.starvations = events.filter((event) => event.kind === 'starvation');
    this.failures = events.filter((event) => event.kind === 'failure');
    this.auditAt = events.find((event) => event.kind === 'audit')?.at ?? Infinity;
    this.roomReads = this.requests.filter(({ body }) => body?.primary);
    this.feedPages = this.requests.filter(({ path, status }) => path.startsWith('/v1/feeds/') && status === 200);
    for (const event of events) this.#addEvent(event);
    for (const { at, body } of this.feedPages) {
      for (const { room_id, question } of body.events ?? body.rulings)
        if (question) this.#markRulingSeen(this.getRound(room_id, question), at);
    }
    this.openedRounds = [...this.#rounds.values()].filter(({ body }) => body);
    this.ruledRounds = this.openedRounds.filter(({ ruling }) => ruling);
    for (const round of this.ruledRounds) {
      for (const entry of round.ruling.ranking) this.#getParticipation(round, entry.player_id).entry = entry;
    }
    this.participations = this.ruledRounds.flatMap((round) => [...round.participations.values()]);
  }

  /** @param {string} roomId @param {number} question */
  getRound(roomId, question) {
    const name = `${roomId} question ${question}`;
    const times = { requestedAt: Infinity, openSeenAt: Infinity, rulingSeenAt: Infinity };
    /** @type {Round} */
    const round = this.#rounds.get(name) ?? {
      name,
      roomId,
      question,
      puts: [],
      judgementPuts: [],
      outcomeReads: [],
      reads: [],
      participations: new Map(),
      ...times,
    };
    this.#rounds.set(name, round);
    return round;
  }

  /** @param {string} roomId @param {string} playerId */
  getBan(roomId, playerId) {
    return this.#getWrite(`PUT /v1/rooms/${roomId}/bans/${encodeURIComponent(playerId)}`);
  }

  /** @param {string} roomId */
  getClosure(roomId) {
    return this.#getWrite(`POST /v1/rooms/${roomId}/close`);
  }

  /** @param {string} roomId */
  getDeletion(roomId) {
    return this.#getWrite(`DELETE /v1/rooms/${roomId}`);
  }

  /** A reload may outlast its question, and the new session then starts the next one late. @param {Participation} participation */
  hasChangedSession({ round, playerId }) {
    return this.getSessions(round.roomId, playerId).some((session) =>
      overlapsInterval(session, round.requestedAt, round.rulingSeenAt),
    );
  }

  /** @param {Round} round */
  getFaults({ requestedAt, rulingSeenAt }) {
    return this.faults.filter((fault) => overlapsInterval(fault, requestedAt, rulingSeenAt));
  }

  /** Returns whether the player had a welcome, and no ban, when the host asked for the question. @param {Participation} participation */
  isSeated({ round, playerId }) {
    return (
      this.getSessions(round.roomId, playerId).some(({ at }) => at < round.requestedAt) &&
      this.getBan(round.roomId, playerId).startAt > round.requestedAt
    );
  }

  /** Returns the player's sessions, oldest first. @param {string} roomId @param {string} playerId */
  getSessions(roomId, playerId) {
    const key = `${roomId} ${playerId}`;
    const sessions = this.#sessions.get(key) ?? [];
    this.#sessions.set(key, sessions);
    return sessions;
  }

  /**
   * Returns the sum of the checker's three longest stalls in an interval: its own share of an exchange's delay.
   * @param {number} startAt @param {number} endAt
   */
  getCheckerLagMs(startAt, endAt) {
    const durations = this.stalls
      .filter((stall) => overlapsInterval(stall, startAt, endAt))
      .map((stall) => stall.at - stall.startAt);
    return durations
      .sort((first, second) => second - first)
      .slice(0, 3)
      .reduce((sum, duration) => sum + duration, 0);
  }

  /** @param {string} nodeId @param {number} startAt @param {number} endAt */
  getStarvationMs(nodeId, startAt, endAt) {
    return this.starvations
      .filter((starvation) => starvation.nodeId === nodeId && overlapsInterval(starvation, startAt, endAt))
      .reduce((sum, { durationMs }) => sum + durationMs, 0);
  }

  /** @param {string} nodeId @param {number} startAt @param {number} endAt */
  hasOutage(nodeId, startAt, endAt) {
    return this.outages.some(
      (outage) => (outage.nodeId === nodeId || outage.cause === 'external') && overlapsInterval(outage, startAt, endAt),
    );
  }

  /** @param {Round} round @param {string} playerId */
  #getParticipation(round, playerId) {
    /** @type {Participation} */
    const participation = round.participations.get(playerId) ?? {
      name: `${round.name} player ${playerId}`,
      round,
      playerId,
      frames: [],
      reads: [],
    };
    round.participations.set(playerId, participation);
    return participation;
  }

  /** @param {string} key */
  #getWrite(key) {
    return this.#writes.get(key) ?? { startAt: Infinity, at: Infinity };
  }

  /** @param {Round} round @param {number} at */
  #markRulingSeen(round, at) {
    round.rulingSeenAt = Math.min(round.rulingSeenAt, at);
  }

  /** @param {HistoryEvent} event */
  #addEvent(event) {
    if (event.kind === 'connect') {
      this.connections.set(event.connectionId, { ...event, frames: [] });
      const { roomId, playerId, sessionId, at } = event;
      const sessions = this.getSessions(roomId, playerId);
      if (sessions.at(-1)?.sessionId !== sessionId) sessions.push({ sessionId, startAt: at, at: Infinity });
    } else if (event.kind === 'plan') {
      this.#getParticipation(this.getRound(event.roomId, event.question), event.playerId).plan = event;
    } else if (event.kind === 'http') {
      this.#addRequest(event);
    } else if ('connectionId' in event) {
      const connection = /** @type {ConnectionRecord} */ (this.connections.get(event.connectionId));
      if (event.kind === 'close') connection.close ??= event;
      else this.#addFrame(event, connection);
    }
  }

  /** @param {FrameEvent} event @param {ConnectionRecord} connection */
  #addFrame(event, connection) {
    const { frame, at } = event;
    const { roomId, playerId } = connection;
    connection.frames.push(event);
    if (frame.type === 'welcome') {
      // The proxy passes the handshake for a stopped node to another.
      connection.nodeId = frame.endpoint?.match(/\/(n\d+)\/v1\/play$/)?.[1] ?? connection.nodeId;
      const session = this.getSessions(roomId, playerId).find(({ sessionId }) => sessionId === connection.sessionId);
      if (session) session.at = Math.min(session.at, at);
    }
    if (frame.question === undefined) return;
    const round = this.getRound(roomId, frame.question);
    this.#getParticipation(round, playerId).frames.push({ ...event, connection });
    if (frame.type === 'prompt') round.openSeenAt = Math.min(round.openSeenAt, at);
    if (frame.type === 'ruling') this.#markRulingSeen(round, at);
  }

  /** @param {HttpEvent} event */
  #addRequest(event) {
    const { path, status, request, body, at } = event;
    if (path === '/v1/rooms' && status === 201)
      this.roomSettings.set(body.room_id, { ...DEFAULT_ROOM_SETTINGS, ...request });
    if (event.method !== 'GET') {
      const key = `${event.method} ${path}`;
      const write = this.#getWrite(key);
      this.#writes.set(key, {
        startAt: Math.min(write.startAt, event.startAt),
        at: Math.min(write.at, status === 204 ? at : Infinity),
      });
    }
    const match = /^\/v1\/rooms\/([^/]+)\/questions\/(\d+)(?:\/answers\/(.+))?/.exec(path);
    if (!match) return;
    const round = this.getRound(match[1], Number(match[2]));
    if (/\/(void$|disqualifications\/)/.test(path)) {
      round.judgementPuts.push(event);
    } else if (path.endsWith('/outcome')) {
      round.outcomeReads.push(event);
    } else if (event.method === 'PUT') {
      round.puts.push(event);
      round.requestedAt = Math.min(round.requestedAt, event.startAt);
      if (status !== 200 && status !== 201) return;
      round.body ??= request;
      round.openSeenAt = Math.min(round.openSeenAt, at);
    } else if (match[3]) {
      this.#getParticipation(round, decodeURIComponent(match[3])).reads.push(event);
    } else {
      round.reads.push(event);
      if (status !== 200) return;
      this.#markRulingSeen(round, at);
      if (!/offset=|limit=/.test(path)) round.ruling ??= body;
    }
  }
}
