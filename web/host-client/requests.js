// The kinds of request that the calls for rooms and for shows share.
import { MAX_BATCH_SIZE } from './batches.js';
/** @import { CallOptions, RequestOptions } from './transport.js' */

/** Short, because a node that pauses during a long poll is noticed only after it. */
export const RULING_POLL_MS = 5000;

/** @typedef {{sendRequest(method: string, path: string, options?: RequestOptions): Promise<any>}} RequestSender */
/** @typedef {CallOptions & {after?: string | number, limit?: number}} ListOptions `limit` is the page size. */

/**
 * @param {RequestSender} sender
 * @param {string} method
 * @param {string} path
 * @param {CallOptions & Record<string, any>} [options] Other properties are query parameters.
 * @param {object} [body]
 */
export function callApi(sender, method, path, { signal, timeoutMs, ...query } = {}, body) {
  return sender.sendRequest(method, path, { signal, timeoutMs, query, body });
}

/**
 * @param {RequestSender} sender
 * @param {string} path
 * @param {string} itemsField
 * @param {ListOptions} [options]
 */
export async function* iterateList(sender, path, itemsField, options) {
  let after = options?.after;
  do {
    const page = await callApi(sender, 'GET', path, { limit: MAX_BATCH_SIZE, ...options, after });
    yield* page[itemsField];
    after = page.next;
  } while (typeof after === 'string');
}

/** crypto.randomUUID() is unavailable on http: origins other than localhost. */
export function createIdempotencyKey() {
  return crypto.getRandomValues(new Uint32Array(4)).join('-');
}

/**
 * Gives all attempts of one request the same outcome.
 * @param {CallOptions} [options]
 */
export function addIdempotencyKey(options) {
  return { idempotency_key: createIdempotencyKey(), ...options };
}

/**
 * A template tag that percent-encodes each value as one path segment.
 * @param {TemplateStringsArray} literals
 * @param {(string | number)[]} values
 */
export function formatPath(literals, ...values) {
  const segments = values.map((value, index) => {
    // URL parsers resolve "." and "..", even if percent-encoded: removing the player ".." would address the room.
    const isValid = typeof value === 'string' ? !/^\.{0,2}$|\p{Surrogate}/u.test(value) : Number.isSafeInteger(value);
    if (isValid) return encodeURIComponent(value);
    throw new TypeError(`the ID after "${literals[index]}" is not a valid path segment: ${JSON.stringify(value)}`);
  });
  return String.raw(literals, ...segments);
}
