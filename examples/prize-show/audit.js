// Checks a ledger against the saved signing keys. Needs no cluster.
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { verifyCertificate, verifyShowCertificate } from '@fairbuzz/host-client';
import { readTransactions } from './ledger.js';

const [stateDirectory] = process.argv.slice(2);
if (!stateDirectory) {
  console.error('Usage: node audit.js STATE_DIRECTORY');
  process.exit(2);
}

const keySet = JSON.parse(readFileSync(join(stateDirectory, 'jwks.json'), 'utf8'));
const paidQuestions = new Set();
for (const payout of readTransactions(join(stateDirectory, 'ledger.jsonl')).flatMap(({ payouts }) => payouts)) {
  const { room_id, show_id, question, certificate } = payout;
  const key = `${show_id ? `show_id=${show_id}` : `room_id=${room_id}`} question=${question}`;
  const { winner } = show_id
    ? await verifyShowCertificate(certificate, keySet, { show_id, question })
    : await verifyCertificate(certificate, keySet, { room_id, question });
  if (winner !== payout.player_id) throw new Error(`${key} has winner=${winner}, but paid ${payout.player_id}`);
  if (paidQuestions.has(key)) throw new Error(`${key} was paid twice`);
  paidQuestions.add(key);
}
console.log(`Verified ${paidQuestions.size} payouts`);
