import { VerificationError } from './errors.js';
/** @import { FullRuling, RankingEntry } from './api-types.js' */
/** @import { ShowRuling } from './show-types.js' */

const ENCODER = new TextEncoder();

/**
 * Returns the digest that docs/protocol.md defines, as 64 hexadecimal digits.
 * @param {FullRuling} ruling Must hold its whole ranking.
 */
export async function computeDigest(ruling) {
  const isFormat1 = ruling.close_reason === undefined && ruling.winner_verified === undefined;
  const writer = writeHeader(isFormat1 ? 'fairbuzz-ruling-1' : 'fairbuzz-ruling-2', ruling.room_id, ruling);
  for (const entry of ruling.ranking) writeEntry(writer, entry);
  if (!isFormat1) writeTrailer(writer, ruling);
  return formatHex(await writer.computeHash());
}

/**
 * Like `computeDigest`, for a show. Each room's entries form one leaf.
 * @param {ShowRuling} ruling
 */
export async function computeShowDigest(ruling) {
  /** @type {Map<string, BinaryWriter>} In the order of each room's best rank. */
  const leaves = new Map();
  for (const entry of ruling.ranking) {
    const room = `${entry.room_id}:${entry.partition}`;
    const leaf = leaves.get(room) ?? new BinaryWriter();
    leaves.set(room, leaf);
    leaf.writeInt32(entry.rank);
    writeEntry(leaf, entry);
  }
  const writer = writeHeader('fairbuzz-show-1', ruling.show_id, ruling);
  for (const hash of await Promise.all([...leaves.values()].map((leaf) => leaf.computeHash()))) writer.writeBytes(hash);
  writeTrailer(writer, ruling);
  return formatHex(await writer.computeHash());
}

/**
 * @param {string} format
 * @param {string} id The room's or the show's.
 * @param {FullRuling | ShowRuling} ruling
 */
function writeHeader(format, id, ruling) {
  const writer = new BinaryWriter();
  writer.writeString(format);
  writer.writeString(id);
  writer.writeInt32(ruling.question);
  writer.writeInt64(ruling.cutoff_us);
  writer.writeString(ruling.winner);
  writer.writeInt32(ruling.ranked_count);
  return writer;
}

/**
 * @param {BinaryWriter} writer
 * @param {RankingEntry} entry
 */
function writeEntry(writer, entry) {
  writer.writeString(entry.player_id);
  writer.writeInt64(entry.reaction_us);
  writer.writeString(entry.choice);
  writer.writeBoolean(entry.correct);
  checkType(Array.isArray(entry.flags), entry.flags, 'an array');
  writer.writeInt32(entry.flags.length);
  for (const flag of entry.flags) writer.writeString(flag);
}

/**
 * @param {BinaryWriter} writer
 * @param {FullRuling | ShowRuling} ruling
 */
function writeTrailer(writer, ruling) {
  writer.writeString(ruling.close_reason ?? null);
  writer.writeBoolean(ruling.winner_verified ?? null);
}

/** @param {Uint8Array} bytes */
function formatHex(bytes) {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, '0')).join('');
}

/** A growing big-endian buffer. It coerces no value, since two different rulings would then share a digest. */
class BinaryWriter {
  #bytes = new Uint8Array(1024);
  #view = new DataView(this.#bytes.buffer);
  #length = 0;

  async computeHash() {
    return new Uint8Array(await crypto.subtle.digest('SHA-256', this.#bytes.subarray(0, this.#length)));
  }

  /** @param {Uint8Array} bytes */
  writeBytes(bytes) {
    const offset = this.#appendBytes(bytes.length);
    this.#bytes.set(bytes, offset);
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
