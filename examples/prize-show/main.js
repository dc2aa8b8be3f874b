import { existsSync, mkdirSync, readFileSync } from 'node:fs';
import { dirname, join } from 'node:path';
import { HostClient } from '@fairbuzz/host-client';
import { Ledger } from './ledger.js';
import { payWinners } from './payouts.js';
import { publishPictures } from './pictures.js';
import { replaceFile, ReviewQueue } from './reviews.js';
import { createRooms, runShow } from './rooms.js';
/** @import { Show } from './rooms.js' */

const [manifestPath, showPath, stateDirectory] = process.argv.slice(2);
if (!stateDirectory) {
  console.error('Usage: node main.js CLUSTER_JSON SHOW_JSON STATE_DIRECTORY');
  process.exit(2);
}

// TextDecoder removes a byte order mark.
const readJson = (/** @type {string} */ path) => JSON.parse(new TextDecoder().decode(readFileSync(path)));
/** @type {{api_key: string, nodes: {http_url: string}[]}} */
const manifest = readJson(manifestPath);
/** @type {Show} */
const show = readJson(showPath);
if (!show.id || !Number.isInteger(show.prize_cents)) throw new Error(`${showPath} needs an id and integer prize_cents`);
const host = new HostClient({ urls: manifest.nodes.map((node) => node.http_url), apiKey: manifest.api_key });

mkdirSync(stateDirectory, { recursive: true });
const keysPath = join(stateDirectory, 'jwks.json');
if (!existsSync(keysPath)) replaceFile(keysPath, JSON.stringify(await host.getSigningKeys()));
const reviewQueue = new ReviewQueue(stateDirectory);
const ledger = new Ledger(join(stateDirectory, 'ledger.jsonl'));
await publishPictures(show, dirname(showPath), stateDirectory);
await createRooms(host, show, ledger);

const controller = new AbortController();
await Promise.all([
  payWinners(host, show, { ledger, reviewQueue, keySet: readJson(keysPath), signal: controller.signal }),
  runShow(host, show, ledger, reviewQueue).then(() => controller.abort()),
]);
