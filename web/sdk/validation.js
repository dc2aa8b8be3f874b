const MAX_CHOICE_BYTES = 128;

/** `Event.timeStamp` and `performance.now()` are rounded independently, by up to 100 ms. */
const MAX_TIMESTAMP_LEAD_MS = 200;

/** @param {string} token */
export function checkToken(token) {
  if (typeof token !== 'string' || token === '') throw new TypeError('token must be a non-empty string');
}

/** @param {string[]} endpoints */
export function checkEndpoints(endpoints) {
  if (!Array.isArray(endpoints) || endpoints.length === 0 || !endpoints.every((url) => /^wss?:\/\/./i.test(url))) {
    throw new TypeError(`endpoints must be a non-empty array of ws: or wss: URLs, but is ${JSON.stringify(endpoints)}`);
  }
}

/** @param {string} standby */
export function checkStandbyMode(standby) {
  if (!['off', 'slow_links', 'always'].includes(standby)) {
    throw new RangeError(`standby must be "off", "slow_links" or "always", but is ${JSON.stringify(standby)}`);
  }
}

/** @param {string[]} keys */
export function checkKeys(keys) {
  if (!Array.isArray(keys) || keys.some((key) => typeof key !== 'string')) {
    throw new TypeError(`keys must be an array of KeyboardEvent.key strings, but is ${JSON.stringify(keys)}`);
  }
}

/** @param {number} timeStamp */
export function checkInputTime(timeStamp) {
  if (!Number.isFinite(timeStamp) || timeStamp > performance.now() + MAX_TIMESTAMP_LEAD_MS) {
    throw new TypeError(`inputEvent.timeStamp must be a past performance.now() time, but is ${timeStamp}`);
  }
}

/** @param {string} choice */
export function checkChoice(choice) {
  if (typeof choice !== 'string') throw new TypeError(`choice must be a string, but its type is ${typeof choice}`);
  if (/[\ud800-\udfff]/u.test(choice)) throw new RangeError('choice must not contain an unpaired surrogate');
  const byteCount = new TextEncoder().encode(choice).length;
  if (byteCount > MAX_CHOICE_BYTES) {
    throw new RangeError(`choice must be at most ${MAX_CHOICE_BYTES} bytes of UTF-8, but has ${byteCount}`);
  }
}
