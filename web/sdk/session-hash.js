const PRIMES = listPrimes(64);
const INITIAL_STATE = PRIMES.slice(0, 8).map((prime) => getFractionBits(Math.sqrt(prime)));
const ROUND_CONSTANTS = PRIMES.map((prime) => getFractionBits(Math.cbrt(prime)));

/**
 * Returns the server's name of a session: the first 8 bytes of the SHA-256 of `sessionId`, in hexadecimal.
 * `crypto.subtle` is unavailable on http: origins other than localhost.
 * @param {string} sessionId At most 55 ASCII characters, which fit in one block.
 */
export function hashSessionId(sessionId) {
  const words = new Int32Array(64);
  for (const [index, byte] of [...new TextEncoder().encode(sessionId), 0x80].entries()) {
    words[index >> 2] |= byte << (24 - 8 * (index % 4));
  }
  words[15] = 8 * sessionId.length;
  for (let index = 16; index < 64; index++) {
    const [x, y] = [words[index - 15], words[index - 2]];
    const sigma0 = xorRotations(x, 7, 18) ^ (x >>> 3);
    const sigma1 = xorRotations(y, 17, 19) ^ (y >>> 10);
    words[index] = words[index - 16] + sigma0 + words[index - 7] + sigma1;
  }
  const state = ROUND_CONSTANTS.reduce(([a, b, c, d, e, f, g, h], constant, index) => {
    const t1 = h + xorRotations(e, 6, 11, 25) + ((e & f) ^ (~e & g)) + constant + words[index];
    const t2 = xorRotations(a, 2, 13, 22) + ((a & b) ^ (a & c) ^ (b & c));
    return [(t1 + t2) | 0, a, b, c, (d + t1) | 0, e, f, g];
  }, INITIAL_STATE);
  return [0, 1].map((index) => ((state[index] + INITIAL_STATE[index]) >>> 0).toString(16).padStart(8, '0')).join('');
}

/**
 * @param {number} word
 * @param {number[]} distances Of rotations to the right.
 */
function xorRotations(word, ...distances) {
  return distances.reduce((result, distance) => result ^ ((word >>> distance) | (word << (32 - distance))), 0);
}

/** @param {number} value */
function getFractionBits(value) {
  return ((value % 1) * 2 ** 32) | 0;
}

/** @param {number} count */
function listPrimes(count) {
  /** @type {number[]} */
  const primes = [];
  for (let candidate = 2; primes.length < count; candidate++) {
    if (primes.every((prime) => candidate % prime !== 0)) primes.push(candidate);
  }
  return primes;
}
