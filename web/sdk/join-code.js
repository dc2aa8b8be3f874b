const DEVICE_KEY_ITEM = 'fairbuzz:device-key';
const TIMEOUT_MS = 10_000;
const ATTEMPT_TIMEOUT_MS = 4000;
const RETRYABLE_STATUSES = [0, 429, 502, 503, 504];

/**
 * A valid argument of `joinRoom`.
 * @typedef {{room_id: string, room_name: string | null, player_id: string, token: string, endpoints: string[]}} JoinGrant
 */

/** @type {string | undefined} Lasts as long as the page, if storage is blocked. */
let cachedDeviceKey;

/** A refusal of `redeemJoinCode`. */
export class JoinError extends Error {
  name = 'JoinError';

  /**
   * @param {number} status 0 if no response arrived.
   * @param {string} code Such as `name_taken`; see `POST /v1/join`.
   * @param {string} detail
   */
  constructor(status, code, detail) {
    super(detail);
    this.status = status;
    this.code = code;
  }
}

/**
 * Exchanges a room's join code and a name for a token. A device that has joined gets its own player again, whatever
 * `name` is. Retries for 10 s while the service is unavailable or overloaded.
 * @param {object} options
 * @param {string} options.url The HTTP URL of any node.
 * @param {string} options.code
 * @param {string} [options.name] Without it, a device that has not joined gets `player_not_found`.
 * @param {string} [options.deviceKey] A random secret of 16 to 128 characters. By default, one in `localStorage`.
 * @returns {Promise<JoinGrant>}
 * @throws {JoinError}
 */
export async function redeemJoinCode({ url, code, name, deviceKey = loadDeviceKey() }) {
  const target = new URL('v1/join', url.replace(/\/?$/, '/'));
  const body = JSON.stringify({ code, name, device_key: deviceKey });
  const deadlineMs = performance.now() + TIMEOUT_MS;
  for (;;) {
    const { status, content } = await sendRequest(target, body);
    if (status === 200) return content;
    if (!RETRYABLE_STATUSES.includes(status) || performance.now() >= deadlineMs) {
      throw new JoinError(status, content.code, content.detail);
    }
    await new Promise((resolve) => setTimeout(resolve, 500 + 1000 * Math.random()));
  }
}

/**
 * @param {URL} target
 * @param {string} body
 */
async function sendRequest(target, body) {
  try {
    const response = await fetch(target, { method: 'POST', body, signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MS) });
    return { status: response.status, content: await response.json() };
  } catch (error) {
    return { status: 0, content: { code: 'unavailable', detail: `${target} gave no JSON response: ${error}` } };
  }
}

export function loadDeviceKey() {
  cachedDeviceKey ??= Array.from(crypto.getRandomValues(new Uint32Array(4)), (word) =>
    word.toString(16).padStart(8, '0'),
  ).join('');
  try {
    cachedDeviceKey = localStorage.getItem(DEVICE_KEY_ITEM) ?? cachedDeviceKey;
    localStorage.setItem(DEVICE_KEY_ITEM, cachedDeviceKey);
  } catch {
    // Storage is blocked, full or absent.
  }
  return cachedDeviceKey;
}
