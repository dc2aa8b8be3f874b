import { VerificationError } from './errors.js';
import { computeDigest, computeShowDigest } from './ruling-digest.js';
/** @import { Certificate, QuestionId, FullRuling, SigningKeySet } from './api-types.js' */
/** @import { ShowCertificate, ShowQuestionId, ShowRuling } from './show-types.js' */

/** The last character of a 64-byte signature has four unused bits, which must be zero. */
const COMPACT_JWS_PATTERN = /^([\w-]+)\.([\w-]+)\.([\w-]{85}[AQgw])$/;

/**
 * Verifies a certificate without network access.
 * @param {string | undefined} certificate From `HostClient.getCertificate`.
 * @param {SigningKeySet} keySet Trusted keys, saved from `HostClient.getSigningKeys`.
 * @param {QuestionId & {digest?: string}} expected A ruling, outcome or feed event that the certificate must be about.
 * @returns {Promise<Certificate>} Rejects with a `VerificationError`.
 */
export async function verifyCertificate(certificate, keySet, expected) {
  return verifyClaims(certificate, keySet, 'fairbuzz-certificate', 'room_id', expected);
}

/**
 * Verifies, without network access, that `ruling` and its whole ranking are what the cluster signed.
 * @param {string | undefined} certificate
 * @param {SigningKeySet} keySet
 * @param {FullRuling} ruling
 * @returns {Promise<Certificate>} Its `winner` reflects judgements, unlike `ruling.winner`.
 */
export async function verifyRuling(certificate, keySet, ruling) {
  const claims = await verifyCertificate(certificate, keySet, ruling);
  checkRanking(ruling, claims.digest);
  checkField('the computed digest', await computeDigest(ruling), claims.digest);
  return claims;
}

/**
 * Like `verifyCertificate`, for a show's question.
 * @param {string | undefined} certificate From `HostClient.shows.getCertificate`.
 * @param {SigningKeySet} keySet
 * @param {ShowQuestionId & {digest?: string}} expected
 * @returns {Promise<ShowCertificate>}
 */
export async function verifyShowCertificate(certificate, keySet, expected) {
  return verifyClaims(certificate, keySet, 'fairbuzz-show-certificate', 'show_id', expected);
}

/**
 * Like `verifyRuling`, for a show. It checks `ranking`, from which `winner_entry` and the counts follow.
 * @param {string | undefined} certificate
 * @param {SigningKeySet} keySet
 * @param {ShowRuling} ruling Its `ranking` must hold every entry of `listRanking`.
 * @returns {Promise<ShowCertificate>}
 */
export async function verifyShowRuling(certificate, keySet, ruling) {
  const claims = await verifyShowCertificate(certificate, keySet, ruling);
  checkRanking(ruling, claims.digest);
  checkField('the computed digest', await computeShowDigest(ruling), claims.digest);
  return claims;
}

/**
 * @param {FullRuling | ShowRuling} ruling
 * @param {string} signedDigest
 */
function checkRanking(ruling, signedDigest) {
  checkField('digest', ruling.digest, signedDigest);
  checkField('ranking.length', ruling.ranking.length, ruling.ranked_count);
  for (const [index, { rank }] of ruling.ranking.entries()) checkField(`ranking[${index}].rank`, rank, index + 1);
}

/**
 * @param {string | undefined} certificate
 * @param {SigningKeySet} keySet
 * @param {string} type The required `typ`.
 * @param {'room_id' | 'show_id'} idField
 * @param {{room_id?: string, show_id?: string, question: number, digest?: string}} expected
 */
async function verifyClaims(certificate, keySet, type, idField, expected) {
  if (!Array.isArray(keySet?.keys)) throw new TypeError('keySet.keys must be an array of JSON Web Keys');
  if (!expected?.[idField]) throw new TypeError(`expected must have ${idField} and question`);
  const [, header, payload, signature] = COMPACT_JWS_PATTERN.exec(`${certificate}`.trim()) ?? [];
  if (!signature) throw new VerificationError('certificate is not a compact JWS with an Ed25519 signature');

  const { alg, typ, kid, crit } = decodeJson('header', header);
  checkField('alg', alg, 'EdDSA');
  // `typ` is a media type (RFC 7515, section 4.1.9).
  if (!new RegExp(`^(application/)?${type}$`, 'i').test(typ)) checkField('typ', typ, type);
  if (crit !== undefined)
    throw new VerificationError(`the header requires unsupported extensions: crit=${JSON.stringify(crit)}`);
  const jwk = keySet.keys.find((candidate) => isVerificationKey(candidate) && candidate.kid === kid);
  if (!jwk) throw new VerificationError(`keySet has no Ed25519 key with kid=${JSON.stringify(kid)}`);
  const key = await crypto.subtle.importKey('raw', decodeBase64Url(jwk.x), 'Ed25519', false, ['verify']);
  const signedBytes = new TextEncoder().encode(`${header}.${payload}`);
  if (!(await crypto.subtle.verify('Ed25519', key, decodeBase64Url(signature), signedBytes))) {
    throw new VerificationError(`the certificate's signature is invalid for kid=${JSON.stringify(kid)}`);
  }

  const claims = decodeJson('payload', payload);
  checkField(idField, claims[idField], expected[idField]);
  checkField('question', claims.question, expected.question);
  if (expected.digest !== undefined) checkField('digest', claims.digest, expected.digest);
  return claims;
}

/**
 * Returns whether `jwk` is an Ed25519 key with an ID, and permits verification (RFC 7517, section 4).
 * @param {any} jwk
 */
function isVerificationKey(jwk) {
  const { kty, crv, x, kid, use = 'sig', alg = 'EdDSA', key_ops: operations = ['verify'] } = jwk ?? {};
  const isEd25519 = kty === 'OKP' && crv === 'Ed25519' && typeof x === 'string' && /^[\w-]{43}$/.test(x);
  const permitsVerification =
    use === 'sig' && alg === 'EdDSA' && Array.isArray(operations) && operations.includes('verify');
  return isEd25519 && typeof kid === 'string' && permitsVerification;
}

/**
 * @param {string} name
 * @param {unknown} actual
 * @param {unknown} expected
 */
function checkField(name, actual, expected) {
  if (actual === expected) return;
  throw new VerificationError(`${name} is ${JSON.stringify(actual)}, but ${JSON.stringify(expected)} was expected`);
}

/** @param {string} text */
function decodeBase64Url(text) {
  return Uint8Array.from(atob(text.replaceAll('-', '+').replaceAll('_', '/')), (character) => character.charCodeAt(0));
}

/**
 * @param {string} name
 * @param {string} text
 */
function decodeJson(name, text) {
  try {
    return Object(JSON.parse(new TextDecoder().decode(decodeBase64Url(text))));
  } catch (cause) {
    throw new VerificationError(`the certificate's ${name} is not base64url-encoded JSON`, { cause });
  }
}
