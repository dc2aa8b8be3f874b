// The example's test verifies certificates and digests that a real cluster made.
import assert from 'node:assert/strict';
import { generateKeyPairSync, sign } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { verifyCertificate, verifyRuling } from '../../host-client/index.js';
import { computeDigest, computeShowDigest } from '../../host-client/ruling-digest.js';

const { publicKey, privateKey } = generateKeyPairSync('ed25519');
const KEY_SET = { keys: [/** @type {any} */ ({ ...publicKey.export({ format: 'jwk' }), kid: 'k1' })] };
const ENTRY = { rank: 1, player_id: 'ana', reaction_us: 200_000, choice: 'b', correct: true, flags: [] };
const RULING = {
  room_id: 'r1',
  question: 1,
  cutoff_us: 10_000_000,
  winner: 'ana',
  ranked_count: 1,
  digest: '',
  winner_verified: false,
  close_reason: 'deadline',
  ranking: [ENTRY],
};
RULING.digest = await computeDigest(RULING);
const CLAIMS = { room_id: 'r1', question: 1, digest: RULING.digest, winner: 'ana' };

const encodeJson = (/** @type {unknown} */ value) => Buffer.from(JSON.stringify(value)).toString('base64url');

function createCertificate(headerOverrides = {}, key = privateKey) {
  const header = { alg: 'EdDSA', typ: 'fairbuzz-certificate', kid: 'k1', ...headerOverrides };
  const input = `${encodeJson(header)}.${encodeJson(CLAIMS)}`;
  return `${input}.${sign(null, Buffer.from(input), key).toString('base64url')}`;
}

test('accepts a signed ruling, also with a trailing line end', async () => {
  assert.deepEqual(await verifyRuling(`${createCertificate()}\r\n`, KEY_SET, RULING), CLAIMS);
});

test("a show's digest equals one that was computed from docs/protocol.md, in rooms and in partitions", async () => {
  const ranking = [
    {
      rank: 1,
      player_id: 'é',
      room_id: 'r2',
      reaction_us: 100,
      choice: 'x',
      correct: false,
      flags: ['unexplained_delay'],
    },
    { rank: 2, player_id: 'c', room_id: 'r1', reaction_us: 200, choice: 'y', correct: true, flags: [] },
    { rank: 3, player_id: 'b', room_id: 'r2', reaction_us: 200, choice: null, correct: false, flags: [] },
  ];
  const header = { show_id: 's', question: 1, cutoff_us: 500, winner: 'c', ranked_count: 3 };
  const ruling = /** @type {any} */ ({ ...header, close_reason: 'deadline', winner_verified: true, ranking });
  const expectedDigest = '182614e82428989bcee8e98abc8186c9afbea1e6fa072bb4803e2e111e00bb4d';
  assert.equal(await computeShowDigest(ruling), expectedDigest);
  ruling.ranking = ranking.map(({ room_id, ...entry }) => ({ ...entry, partition: room_id === 'r1' ? 0 : 1 }));
  assert.equal(await computeShowDigest(ruling), expectedDigest);
});

test('accepts typ as a full media type', async () => {
  const certificate = createCertificate({ typ: 'application/Fairbuzz-Certificate' });
  assert.deepEqual(await verifyCertificate(certificate, KEY_SET, RULING), CLAIMS);
});

test('ignores keys that cannot verify a certificate', async () => {
  const [key] = KEY_SET.keys;
  const changes = [
    { kty: 'EC' },
    { crv: 'X25519' },
    { x: '!' },
    { use: 'enc' },
    { alg: 'ES256' },
    { key_ops: ['sign'] },
  ];
  const keys = [null, {}, ...changes.map((change) => ({ ...key, ...change }))];
  await assert.rejects(verifyCertificate(createCertificate(), { keys }, RULING), /no Ed25519 key with kid="k1"/);
  keys.push({ ...key, key_ops: ['verify'] });
  assert.deepEqual(await verifyCertificate(createCertificate(), { keys }, RULING), CLAIMS);
});

test('rejects an altered or foreign certificate', async () => {
  /** @type {[string | undefined, RegExp][]} */
  const cases = [
    [createCertificate().replace(encodeJson(CLAIMS), encodeJson({ ...CLAIMS, winner: 'bo' })), /signature is invalid/],
    [createCertificate({}, generateKeyPairSync('ed25519').privateKey), /signature is invalid/],
    [createCertificate({ kid: 'k2' }), /kid="k2"/],
    [createCertificate({ alg: 'none' }), /alg is "none"/],
    [createCertificate({ typ: 'JWT' }), /typ is "JWT"/],
    [createCertificate({ b: 1, crit: ['b'] }), /unsupported extensions/],
    [`${createCertificate()}==`, /not a compact JWS/],
    [createCertificate().replace(/.$/, (last) => String.fromCharCode(last.charCodeAt(0) + 1)), /not a compact JWS/],
    [createCertificate().slice(3), /header is not/],
    [undefined, /not a compact JWS/],
  ];
  for (const [certificate, message] of cases) {
    await assert.rejects(verifyCertificate(certificate, KEY_SET, RULING), { name: 'VerificationError', message });
  }
});

test('rejects a change to any field of a ruling', async () => {
  const entryChanges = [
    { rank: 2 },
    { player_id: 'bo' },
    { reaction_us: 200_001 },
    { reaction_us: 200_000.5 },
    { choice: null },
    { correct: null },
    { flags: ['unexplained_delay'] },
  ];
  const changes = [
    ...[
      { room_id: 'r2' },
      { question: 2 },
      { cutoff_us: 1 },
      { winner: null },
      { digest: '00' },
      { digest: /** @type {any} */ (undefined) },
      { ranking: [] },
    ],
    ...[{ winner_verified: true }, { close_reason: 'all_responded' }, { close_reason: undefined }],
    ...entryChanges.map((change) => ({ ranking: [{ ...ENTRY, ...change }] })),
  ];
  for (const change of changes) {
    const verification = verifyRuling(createCertificate(), KEY_SET, { ...RULING, ...change });
    await assert.rejects(verification, { name: 'VerificationError' }, JSON.stringify(change));
  }
});

test('gives no digest for values that would encode like others', async () => {
  for (const change of [{ flags: '' }, { player_id: '\ud800' }, { choice: 'a\udc00' }, { correct: 'true' }]) {
    const ruling = /** @type {any} */ ({ ...RULING, ranking: [{ ...ENTRY, ...change }] });
    await assert.rejects(computeDigest(ruling), { name: 'VerificationError' }, JSON.stringify(change));
  }
});

test('computes the digests of the rulings that release 0.1.0 stored', async () => {
  const url = new URL('../../../fairbuzz-cli/src/test/resources/stored-format-1/responses.json', import.meta.url);
  const responses = Object.entries(JSON.parse(readFileSync(url, 'utf8')));
  const rulings = responses.filter(([path]) => path.endsWith('/ruling')).map(([, text]) => JSON.parse(text));
  assert.ok(rulings.length > 0);
  for (const ruling of rulings) {
    assert.equal(await computeDigest(ruling), ruling.digest);
    assert.notEqual(await computeDigest({ ...ruling, winner_verified: true }), ruling.digest);
  }
});
