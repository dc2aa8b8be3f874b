import { createHash } from 'node:crypto';
import { readClock, waitUntil } from './time.js';

/** @typedef {import('./history.js').HttpEvent} HttpEvent */

const RETRY_TIMEOUT_MS = 120_000;

/** @param {number} status */
export function isRetryable(status) {
  return [0, 429, 503].includes(status);
}

/** @param {string} roomId @param {number | string} question */
export function getQuestionPath(roomId, question) {
  return `/v1/rooms/${roomId}/questions/${question}`;
}

/** A client of the host API that records every exchange. */
export class Host {
  #requestCount = 0;

  /** @param {import('./cluster.js').Manifest} manifest @param {import('./history.js').Recorder} [recorder] */
  constructor(manifest, recorder) {
    this.manifest = manifest;
    this.recorder = recorder;
  }

  /**
   * Sends one request, by default to the next node, round-robin.
   * @param {string} method @param {string} path @param {unknown} [request] A string is sent as it is.
   */
  async sendOnce(method, path, request, node = this.#selectNode()) {
    const startAt = readClock();
    /** @type {HttpEvent} */
    const event = { kind: 'http', startAt, at: startAt, nodeId: node.node_id, method, path, request, status: 0 };
    const url = new URL(path, node.http_url);
    let text = '';
    try {
      const response = await fetch(url, {
        method,
        headers: { authorization: `Bearer ${this.manifest.api_key}`, 'content-type': 'application/json' },
        body: typeof request === 'string' ? request : JSON.stringify(request),
        signal: AbortSignal.timeout(8000 + Math.max(0, Number(url.searchParams.get('wait_ms')) || 0)),
      });
      text = await response.text();
      event.status = response.status;
      event.retryAfter = response.headers.get('retry-after') ?? undefined;
      event.contentType = response.headers.get('content-type') ?? undefined;
    } catch {
      // Status 0 records the connection error or timeout.
    }
    event.at = readClock();
    event.body = event.contentType?.includes('json') ? JSON.parse(text) : text;
    event.bodyHash = createHash('sha256').update(text).digest('base64');
    this.recorder?.recordEvent(event);
    return event;
  }

  /** Retries on the next node until the status is definite. @param {string} method @param {string} path @param {unknown} [request] */
  sendRequest(method, path, request) {
    const sendAttempt = async () => {
      const response = await this.sendOnce(method, path, request);
      return isRetryable(response.status) ? undefined : response;
    };
    return waitUntil(sendAttempt, `a reply to ${method} ${path}`, RETRY_TIMEOUT_MS, 100);
  }

  /** Returns the body of the first 200. @param {string} path @param {import('./cluster.js').ClusterNode} [node] */
  pollResource(path, node, timeoutMs = RETRY_TIMEOUT_MS) {
    const readBody = async () => {
      const response = await this.sendOnce('GET', path, undefined, node);
      return response.status === 200 && response.body;
    };
    return waitUntil(readBody, `status 200 from ${path}`, timeoutMs, 100);
  }

  /** @param {object} settings @returns {Promise<string>} */
  async createRoom(settings) {
    return (await this.sendRequest('POST', '/v1/rooms', settings)).body.room_id;
  }

  /** @param {string} roomId @param {string[]} playerIds @returns {Promise<import('./players/device.js').Grant[]>} */
  async createTokens(roomId, playerIds) {
    return (await this.sendRequest('POST', `/v1/rooms/${roomId}/tokens`, { player_ids: playerIds })).body.tokens;
  }

  #selectNode() {
    return this.manifest.nodes[this.#requestCount++ % this.manifest.nodes.length];
  }
}
