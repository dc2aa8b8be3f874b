// The record of a run: everything that clients sent and received, what players intended, and the injected faults.
import { createReadStream, createWriteStream } from 'node:fs';
import { createInterface } from 'node:readline';
import { finished } from 'node:stream/promises';
import { readClock } from './time.js';

/**
 * @typedef {any} Json A parsed message, whose shape is under test.
 * @typedef {{roomId: string, playerId: string, sessionId: string, nodeId: string}} ConnectionOwner
 * @typedef {ConnectionOwner & {kind: 'connect', at: number, connectionId: number}} ConnectEvent
 * @typedef {{kind: 'sent' | 'received', at: number, connectionId: number, frame: Json, lagMs?: number}} FrameEvent
 *   The frame reached the socket at most `lagMs` before `at` if received, or after `at` if sent.
 * @typedef {{kind: 'close', at: number, connectionId: number, code: number, reason?: string, byClient: boolean}} CloseEvent
 * @typedef {{kind: 'http', startAt: number, at: number, nodeId: string, method: string, path: string, request?: Json,
 *   status: number, body?: Json, bodyHash?: string, retryAfter?: string, contentType?: string}} HttpEvent
 *   `status` is 0 after a connection error or a timeout.
 * @typedef {{downlinkMs: number, uplinkMs: number}} Link
 * @typedef {Link & {behavior: string, reactionUs: number, choice: string}} Plan
 * @typedef {Plan & {kind: 'plan', at: number, roomId: string, question: number, playerId: string,
 *   profile: string}} PlanEvent
 * @typedef {{kind: 'fault', startAt: number, at: number, action: string, nodeId: string}} FaultEvent
 * @typedef {{kind: 'outage', startAt: number, at: number, nodeId: string,
 *   cause: 'pause' | 'kill' | 'client_partition' | 'proxy' | 'external'}} OutageEvent An interval in which a node could not serve its clients.
 * @typedef {{kind: 'stall', startAt: number, at: number}} StallEvent The checker's own event loop was blocked.
 * @typedef {{kind: 'starvation', startAt: number, at: number, nodeId: string, durationMs: number}} StarvationEvent
 *   Within the interval, the machine kept a gateway thread of the node from running for `durationMs`.
 * @typedef {{kind: 'failure', at: number, detail: string}} FailureEvent A node exited or a step timed out.
 * @typedef {{kind: 'audit', at: number}} AuditEvent Play has ended; later events read the stored data.
 * @typedef {ConnectEvent | FrameEvent | CloseEvent | HttpEvent | PlanEvent | FaultEvent | OutageEvent | StallEvent
 *   | StarvationEvent | FailureEvent | AuditEvent} HistoryEvent
 * @typedef {{recordEvent(event: HistoryEvent): void, drainedAt: number}} Recorder
 */

const STALL_SAMPLE_MS = 2;
const MIN_STALL_MS = 30;

/** Appends events to a JSON Lines file, along with the stalls of this process. */
export class HistoryWriter {
  /** A whole poll of the sockets has run since this time, so a frame that is read now arrived later. */
  drainedAt = readClock();
  #stream;
  #stallTimer;

  /** @param {string} path */
  constructor(path) {
    this.#stream = createWriteStream(path);
    let startAt = readClock();
    this.#stallTimer = setInterval(() => {
      const at = readClock();
      if (at - startAt > MIN_STALL_MS) this.recordEvent({ kind: 'stall', startAt, at });
      this.drainedAt = startAt;
      startAt = at;
    }, STALL_SAMPLE_MS);
  }

  /** @param {HistoryEvent} event */
  recordEvent(event) {
    if (!this.#stream.writableEnded) this.#stream.write(`${JSON.stringify(event)}\n`);
  }

  async close() {
    clearInterval(this.#stallTimer);
    await finished(this.#stream.end());
  }
}

/** @param {string} path @returns {Promise<HistoryEvent[]>} */
export async function readHistory(path) {
  const events = [];
  for await (const line of createInterface(createReadStream(path))) events.push(JSON.parse(line));
  return events;
}
