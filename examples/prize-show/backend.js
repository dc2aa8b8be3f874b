import { existsSync, mkdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { HostClient } from '@fairbuzz/host-client';
import { Ledger } from './ledger.js';
import { replaceFile, ReviewQueue } from './reviews.js';

/**
 * Reads the command line's files, and opens the state directory. The first start saves the signing keys.
 * @param {string} scriptName For the usage message.
 */
export async function startBackend(scriptName) {
  const [manifestPath, showPath, stateDirectory] = process.argv.slice(2);
  if (!stateDirectory) {
    console.error(`Usage: node ${scriptName} CLUSTER_JSON SHOW_JSON STATE_DIRECTORY`);
    process.exit(2);
  }
  /** @type {{api_key: string, nodes: {http_url: string}[]}} */
  const manifest = readJson(manifestPath);
  const show = readJson(showPath);
  if (!show.id || !Number.isInteger(show.prize_cents))
    throw new Error(`${showPath} needs an id and integer prize_cents`);
  const host = new HostClient({ urls: manifest.nodes.map((node) => node.http_url), apiKey: manifest.api_key });

  mkdirSync(stateDirectory, { recursive: true });
  const keysPath = join(stateDirectory, 'jwks.json');
  if (!existsSync(keysPath)) replaceFile(keysPath, JSON.stringify(await host.getSigningKeys()));
  const reviewQueue = new ReviewQueue(stateDirectory);
  const ledger = new Ledger(join(stateDirectory, 'ledger.jsonl'));
  return { host, show, showPath, stateDirectory, keySet: readJson(keysPath), reviewQueue, ledger };
}

/** @param {string} path */
function readJson(path) {
  // TextDecoder removes a byte order mark.
  return JSON.parse(new TextDecoder().decode(readFileSync(path)));
}
