import { VerificationError } from './errors.js';
/** @import { FullRuling } from './api-types.js' */

const ENCODER = new TextEncoder();

/**
 * Returns the digest that docs/protocol.md defines, as 64 hexadecimal digits.
 * @param {FullRuling} ruling Must hold its whole ranking.
 */
export async function computeDigest(ruling) {
  const writer = new BinaryWriter();
  const isFormat1 = ruling.close_reason === undefined && ruling.winner_verified === undefined;
  writer.writeString(isFormat1 ? 'fairbuzz-ruling-1' : 'fairbuzz-ruling-2');
  writer.writeString(ruling.room_id);
  writer.writeInt32(ruling.question);
  writer.writeInt64(ruling.cutoff_us);
  writer.writeString(ruling.winner);
  writer.writeInt32(ruling.ranked_count);
  for (const entry of ruling.ranking) {
    writer.writeString(entry.player_id);
    writer.writeInt64(entry.reaction_us);
    writer.writeString(entry.choice);
    writer.writeBoolean(entry.correct);
    checkType(Array.isArray(entry.flags), entry.flags, 'an array');
    writer.writeInt32(entry.flags.length);
    for (const flag of entry.flags) writer.writeString(flag);
  }
  if (!isFormat1) {
    writer.writeString(ruling.close_reason ?? null);
    writer.writeBoolean(ruling.winner_verified ?? null);
  }
  const digest = new Uint8Array(await crypto.subtle.digest('SHA-256', writer.getBytes()));
  return Array.from(digest, (byte) => byte.toString(16).padStart(2, '0')).join('');
}

/** A growing big-endian buffer. It coerces no value, since two different rulings would then share a digest. */
class BinaryWriter {
  #bytes = new Uint8Array(1024);
  #view = new DataView(this.#bytes.buffer);
  #length = 0;

  getBytes() {
    return this.#bytes.subarray(0, this.#length);
  }

  /** @param {boolean | null} value */
  writeBoolean(value) {
    checkType(value === null || typeof value === 'boolean', value, 'a boolean or null');
    const offset = this.#appendBytes(1);
    this.#view.setInt8(offset, [false, true, null].indexOf(value));
  }

  /** @param {number} value */
  writeInt32(value) {
    checkType((value | 0) === value, value, 'a 32-bit integer');
    const offset = this.#appendBytes(4);
    this.#view.setInt32(offset, value);
  }

  /** @param {number} value */
  writeInt64(value) {
    checkType(Number.isSafeInteger(value), value, 'an integer');
    const offset = this.#appendBytes(8);
    this.#view.setBigInt64(offset, BigInt(value));
  }

  /** @param {string | null} value */
  writeString(value) {
    if (value === null) return this.writeInt32(-1);
    checkType(typeof value === 'string' && !/\p{Surrogate}/u.test(value), value, 'a well-formed string or null');
    // One UTF-16 code unit takes at most 3 bytes of UTF-8.
    const offset = this.#appendBytes(4 + 3 * value.length);
    const { written } = ENCODER.encodeInto(value, this.#bytes.subarray(offset + 4));
    this.#view.setInt32(offset, written);
    this.#length = offset + 4 + written;
  }

  /**
   * @param {number} byteCount
   * @returns {number} The offset of the new bytes.
   */
  #appendBytes(byteCount) {
    const offset = this.#length;
    this.#length += byteCount;
    if (this.#length > this.#bytes.length) {
      const bytes = new Uint8Array(2 * this.#length);
      bytes.set(this.#bytes);
      this.#bytes = bytes;
      this.#view = new DataView(bytes.buffer);
    }
    return offset;
  }
}

/**
 * @param {boolean} isValid
 * @param {unknown} value
 * @param {string} expectedType
 */
function checkType(isValid, value, expectedType) {
  if (!isValid) throw new VerificationError(`the ruling has ${JSON.stringify(value)} in place of ${expectedType}`);
}
