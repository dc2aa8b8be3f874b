import { hashSessionId } from './session-hash.js';
/** @import { Welcome } from './messages.js' */
/** @import { RoundSnapshot } from './round.js' */

const KEY_PREFIX = 'fairbuzz:seat:v1:';
const CHECKPOINT_KEY_PREFIX = `${KEY_PREFIX}checkpoint:`;
/** A tab that crashes stores no checkpoint, so it counts as active only for this long after its start. */
const MAX_JOIN_MS = 60_000;
const RETENTION_MS = 24 * 60 * 60 * 1000;

/** @typedef {{savedAtEpochMs: number, sessionId?: string, round?: RoundSnapshot, checkpoint?: RoundSnapshot}} SeatRecord */

/**
 * Shares a seat's newest session ID and current round between reloads and tabs, through `localStorage`. Only the
 * newest session writes. Without storage, the server's `elapsed_us` and close code 4003 still apply.
 */
export class SeatStore {
  #key;
  #sessionId;

  /**
   * Records `sessionId` as the seat's newest session.
   * @param {Welcome} welcome
   * @param {string} sessionId
   */
  constructor(welcome, sessionId) {
    this.#key = formatKey(welcome.room_id, welcome.player_id);
    this.#sessionId = sessionId;
    this.#writeRecord(sessionId, this.loadRound());
    deleteExpiredRecords();
  }

  isReplaced() {
    const newestSessionId = readRecord(this.#key)?.sessionId;
    return newestSessionId !== undefined && newestSessionId !== this.#sessionId;
  }

  loadRound() {
    return readRecord(this.#key)?.round;
  }

  /** @param {RoundSnapshot} round */
  saveRound(round) {
    if (!this.isReplaced()) this.#writeRecord(this.#sessionId, round);
  }

  /** @param {number} question */
  recordReply(question) {
    const round = this.loadRound();
    if (round?.question === question) this.saveRound({ ...round, hasReply: true });
  }

  /** Removes this session's ID, which is stale if its welcome arrived after that of the session that replaced it. */
  releaseSession() {
    if (!this.isReplaced()) this.#writeRecord(undefined, this.loadRound());
  }

  /**
   * @param {string | undefined} sessionId
   * @param {RoundSnapshot | undefined} round
   */
  #writeRecord(sessionId, round) {
    writeRecord(this.#key, { sessionId, round });
  }
}

/**
 * Returns false if the storage shows that this browser has not been welcomed as the player of `token`.
 * @param {string} token
 */
export function mayHaveSeat(token) {
  const claims = readClaims(token);
  return claims !== undefined && readRecord(formatKey(claims.room_id, claims.sub)) !== null;
}

/**
 * Records that `sessionId` is the last session that this browser has started for the player of `token`. The server
 * cannot order sessions that it has not welcomed, because each keeps replacing its attempts.
 * @param {string} token
 * @param {string} sessionId
 * @returns {() => boolean} Returns whether a later session has started.
 */
export function recordSessionStart(token, sessionId) {
  const claims = readClaims(token);
  if (!claims || claims.role === 'spectator') return () => false;
  const key = formatStartKey(claims);
  writeRecord(key, { sessionId });
  // Full storage keeps the ID of an earlier session.
  const isRecorded = readRecord(key)?.sessionId === sessionId;
  return () => isRecorded && (readRecord(key)?.sessionId ?? sessionId) !== sessionId;
}

/**
 * Returns whether the last session of `recordSessionStart` is recent, and neither stopped, hidden nor unloaded.
 * @param {string} token
 */
export function isLastSessionActive(token) {
  const claims = readClaims(token);
  const start = claims && readRecord(formatStartKey(claims));
  if (!start?.sessionId || Math.abs(Date.now() - start.savedAtEpochMs) >= MAX_JOIN_MS) return false;
  return !loadCheckpoint(hashSessionId(start.sessionId));
}

/** @param {{room_id: string, sub: string}} claims */
function formatStartKey(claims) {
  return formatKey(`start:${claims.room_id}`, claims.sub);
}

/** @param {string} sessionHash */
export function loadCheckpoint(sessionHash) {
  return readRecord(CHECKPOINT_KEY_PREFIX + sessionHash)?.checkpoint;
}

/**
 * Replaces a session's checkpoint with one write, because another tab may read between two.
 * @param {string} sessionHash
 * @param {RoundSnapshot | undefined} checkpoint `undefined` deletes it.
 */
export function replaceCheckpoint(sessionHash, checkpoint) {
  const key = CHECKPOINT_KEY_PREFIX + sessionHash;
  const isStored = () => JSON.stringify(loadCheckpoint(sessionHash)) === JSON.stringify(checkpoint);
  // Each write is a storage event in the other tabs.
  if (checkpoint && !isStored()) writeRecord(key, { checkpoint });
  // Full storage keeps the old value.
  if (!isStored()) accessStorage((storage) => storage.removeItem(key));
}

/** @param {string} token */
export function isSpectatorToken(token) {
  return readClaims(token)?.role === 'spectator';
}

/**
 * @param {string} token
 * @returns {{room_id: string, sub: string, role?: string} | undefined}
 */
function readClaims(token) {
  try {
    const payload = atob(token.split('.')[1].replace(/-/g, '+').replace(/_/g, '/'));
    // Decodes UTF-8 without TextDecoder, which React Native can lack.
    const escapedBytes = Array.from(payload, (byte) => `%${byte.charCodeAt(0).toString(16).padStart(2, '0')}`);
    return JSON.parse(decodeURIComponent(escapedBytes.join(''))) ?? undefined;
  } catch {
    return undefined; // The server reports a malformed token.
  }
}

/**
 * @param {string} roomId
 * @param {string} playerId
 */
function formatKey(roomId, playerId) {
  return `${KEY_PREFIX}${roomId}:${playerId}`;
}

/**
 * @param {string} key
 * @returns {SeatRecord | null | undefined}
 */
function readRecord(key) {
  return accessStorage((storage) => JSON.parse(storage.getItem(key) ?? 'null'));
}

/**
 * @param {string} key
 * @param {Omit<SeatRecord, 'savedAtEpochMs'>} fields
 */
function writeRecord(key, fields) {
  accessStorage((storage) => storage.setItem(key, JSON.stringify({ savedAtEpochMs: Date.now(), ...fields })));
}

function deleteExpiredRecords() {
  accessStorage((storage) => {
    for (const key of Object.keys(storage).filter((name) => name.startsWith(KEY_PREFIX))) {
      if (Date.now() - (readRecord(key)?.savedAtEpochMs ?? 0) > RETENTION_MS) storage.removeItem(key);
    }
  });
}

/**
 * @template T
 * @param {(storage: Storage) => T} operation
 * @returns {T | undefined} `undefined` if storage is blocked or full.
 */
function accessStorage(operation) {
  try {
    return operation(localStorage);
  } catch {
    return undefined;
  }
}
