// Reads the sealed file format of docs/protocol.md.

const MAGIC = 'FBSM';
const VERSION = 1;
const NONCE_OFFSET = 5;
const HEADER_BYTES = 17;
const MIN_FILE_BYTES = 64 * 1024;
export const MAX_FILE_BYTES = 4 * 1024 * 1024;

/** Excludes `image/svg+xml`, whose scripts a `blob:` URL would run in the page's origin. */
const CONTENT_TYPE_PATTERN = /^(image|audio)\/[a-z0-9.-]{1,64}$/;

export function checkSecureContext() {
  if (!globalThis.crypto) throw new Error('sealed media needs Web Crypto, which this platform lacks');
  if (!crypto.subtle) throw new Error('sealed media needs a secure context: open this page over https:');
}

/**
 * Checks what needs no key, so that an error page or a truncated upload is noticed before the prompt.
 * @param {Uint8Array} bytes
 */
export function checkSealedFile(bytes) {
  if (String.fromCharCode(...bytes.subarray(0, MAGIC.length)) !== MAGIC) {
    throw new Error(`the file of ${bytes.length} bytes is not sealed media`);
  }
  const version = bytes[MAGIC.length];
  if (version !== VERSION) {
    throw new Error(`the sealed file has format version ${version}, but this release reads version ${VERSION}`);
  }
  if (bytes.length < MIN_FILE_BYTES || (bytes.length & (bytes.length - 1)) !== 0) {
    throw new Error(`the sealed file is truncated at ${bytes.length} bytes`);
  }
}

/**
 * @param {Uint8Array<ArrayBuffer>} bytes A file that passed `checkSealedFile`.
 * @param {string} key
 * @returns {Promise<Blob>} The content, with its type.
 */
export async function unsealMedia(bytes, key) {
  if (!/^[A-Za-z0-9+/]{43}=$/.test(key)) throw new TypeError('sealed_media.key must be 32 bytes in Base64');
  const keyBytes = Uint8Array.from(atob(key), (character) => character.charCodeAt(0));
  const cryptoKey = await crypto.subtle.importKey('raw', keyBytes, 'AES-GCM', false, ['decrypt']);
  const header = bytes.subarray(0, HEADER_BYTES);
  const algorithm = { name: 'AES-GCM', iv: header.subarray(NONCE_OFFSET), additionalData: header };
  const plaintext = await crypto.subtle.decrypt(algorithm, cryptoKey, bytes.subarray(HEADER_BYTES)).catch((cause) => {
    throw new Error('sealed_media.key does not match the sealed file, or the file is corrupt', { cause });
  });
  const view = new DataView(plaintext);
  const typeLength = view.getUint8(0);
  const type = String.fromCharCode(...new Uint8Array(plaintext, 1, typeLength));
  if (!CONTENT_TYPE_PATTERN.test(type)) throw new Error(`the content type ${JSON.stringify(type)} is unsupported`);
  return new Blob([new Uint8Array(plaintext, 5 + typeLength, view.getUint32(1 + typeLength))], { type });
}
