// Writes the sealed file format of docs/protocol.md.

const FORMAT_PREFIX = new TextEncoder().encode('FBSM\x01');
const NONCE_BYTES = 12;
const TAG_BYTES = 16;
const KEY_BYTES = 32;
const MIN_FILE_BYTES = 64 * 1024;
const MAX_CONTENT_BYTES = 4_000_000;

/**
 * @typedef {object} SealedMedia
 * @property {string} fileName A random name, because players see the URL before the question.
 * @property {Uint8Array<ArrayBuffer>} bytes The file to publish.
 * @property {string} key The prompt's `sealed_media.key`. Keep it secret until then.
 */

/**
 * Encrypts an image or a sound with a new key. The size is padded to a power of two, because an exact size identifies a
 * known file.
 * @param {Uint8Array} content At most 4,000,000 bytes.
 * @param {string} contentType Such as `image/jpeg` or `audio/mpeg`.
 * @returns {Promise<SealedMedia>}
 */
export async function sealMedia(content, contentType) {
  checkMedia(content, contentType);
  const iv = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
  const header = Uint8Array.of(...FORMAT_PREFIX, ...iv);
  const contentOffset = 1 + contentType.length + 4;
  const unpaddedBytes = header.length + contentOffset + content.length + TAG_BYTES;
  const bytes = new Uint8Array(Math.max(MIN_FILE_BYTES, 2 ** (32 - Math.clz32(unpaddedBytes - 1))));
  const plaintext = bytes.subarray(header.length, -TAG_BYTES);
  plaintext.set([contentType.length, ...new TextEncoder().encode(contentType)]);
  new DataView(bytes.buffer, header.length).setUint32(contentOffset - 4, content.length);
  plaintext.set(content, contentOffset);

  const keyBytes = crypto.getRandomValues(new Uint8Array(KEY_BYTES));
  const key = await crypto.subtle.importKey('raw', keyBytes, 'AES-GCM', false, ['encrypt']);
  const ciphertext = await crypto.subtle.encrypt({ name: 'AES-GCM', iv, additionalData: header }, key, plaintext);
  bytes.set(header);
  bytes.set(new Uint8Array(ciphertext), header.length);
  return { fileName: `${crypto.randomUUID()}.bin`, bytes, key: btoa(String.fromCharCode(...keyBytes)) };
}

/**
 * @param {Uint8Array} content
 * @param {string} contentType
 */
function checkMedia(content, contentType) {
  if (!crypto.subtle) throw new Error('sealing needs a secure context: open this page over https:');
  if (!(content instanceof Uint8Array)) throw new TypeError('content must be a Uint8Array or a Buffer');
  if (content.length < 1 || content.length > MAX_CONTENT_BYTES) {
    throw new RangeError(`content must have 1 to ${MAX_CONTENT_BYTES} bytes, but has ${content.length}`);
  }
  if (typeof contentType !== 'string' || !/^(image|audio)\/[a-z0-9.-]{1,64}$/.test(contentType)) {
    throw new RangeError(
      `contentType must be a lowercase image or audio type other than SVG, but is ${JSON.stringify(contentType)}`,
    );
  }
}
