#!/usr/bin/env -S node --experimental-websocket
// Generates a Java and a TypeScript client from docs/openapi.yaml, and checks that both parse a real node's replies.
// With --build-only, it only builds them, which downloads their dependencies.
import { execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import fs from 'node:fs';
import os from 'node:os';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';

const GENERATOR_VERSION = '7.14.0';
const root = path.resolve(import.meta.dirname, '../..');
const directory = fs.mkdtempSync(path.join(os.tmpdir(), 'fairbuzz-generated-clients-'));

/** @type {(executable: string, ...args: string[]) => Promise<string>} */
const runCommand = async (executable, ...args) =>
  (await promisify(execFile)(executable, args, { cwd: directory })).stdout.trim();

/** @type {(...args: string[]) => Promise<string>} */
const runMaven = (...args) => runCommand(`${root}/mvnw`, '--quiet', '--batch-mode', ...args);

/** @returns {Promise<string[][]>} the command of each host program */
async function buildHosts() {
  const java = `${await runCommand(`${root}/bin/fairbuzz`, '--print-java-home')}/bin/java`;
  const artifact = `org.openapitools:openapi-generator-cli:${GENERATOR_VERSION}`;
  await runMaven('dependency:copy', `-Dartifact=${artifact}`, `-DoutputDirectory=${directory}`);
  for (const generator of ['java', 'typescript-fetch']) {
    const options = ['-i', `${root}/docs/openapi.yaml`, '-g', generator, '-o', generator];
    await runCommand(java, '-jar', `openapi-generator-cli-${GENERATOR_VERSION}.jar`, 'generate', ...options);
  }
  await runMaven('-f', 'java/pom.xml', 'compile', 'dependency:copy-dependencies', '-DincludeScope=compile');
  fs.copyFileSync(`${import.meta.dirname}/host.ts`, `${directory}/host.ts`);
  await runCommand(`${root}/web/node_modules/.bin/tsc`, '--strict', '--module', 'nodenext', 'host.ts');
  return [
    [java, '-cp', 'java/target/classes:java/target/dependency/*', `${import.meta.dirname}/Host.java`],
    [process.execPath, 'host.js'],
  ];
}

/**
 * Seats a player who answers each prompt with `choice`, or never if it is null.
 * @param {{token: string, endpoints: string[]}} grant
 * @param {string | null} choice
 * @param {number} reactionMs
 */
async function joinPlayer({ token, endpoints }, choice, reactionMs) {
  const socket = new WebSocket(endpoints[0]);
  const sendFrame = (/** @type {object} */ frame) => socket.send(JSON.stringify(frame));
  socket.addEventListener('message', async ({ data }) => {
    const { type, id, question, stamp } = JSON.parse(data);
    if (type === 'ping') sendFrame({ type: 'pong', id });
    if (type === 'prompt' && choice !== null) {
      await sleep(reactionMs);
      sendFrame({ type: 'answer', question, stamp, reaction_us: reactionMs * 1000, choice });
    }
  });
  await once(socket, 'open');
  sendFrame({ type: 'join', token, session_id: 'session' });
  await once(socket, 'message');
}

/**
 * @param {string} url
 * @param {string} apiKey
 * @returns {Promise<string>} a room with a correct, a wrong, a refused and a silent player
 */
async function createRoom(url, apiKey) {
  const postJson = async (/** @type {string} */ route, /** @type {object} */ body) => {
    const headers = { authorization: `Bearer ${apiKey}` };
    return (await fetch(url + route, { method: 'POST', headers, body: JSON.stringify(body) })).json();
  };
  const { room_id: roomId } = await postJson('/v1/rooms', {});
  const { tokens } = await postJson(`/v1/rooms/${roomId}/tokens`, { player_ids: ['ana', 'bo', 'cy', 'di'] });
  await joinPlayer(tokens[0], 'a', 200);
  await joinPlayer(tokens[1], 'b', 150);
  await joinPlayer(tokens[2], 'a', 1);
  await joinPlayer(tokens[3], null, 0);
  return roomId;
}

const hostCommands = await buildHosts();
if (process.argv.includes('--build-only')) {
  fs.rmSync(directory, { recursive: true });
  process.exit();
}
const options = [
  '--nodes',
  '1',
  '--data-dir',
  `${directory}/data`,
  '--base-port',
  process.env.FAIRBUZZ_BASE_PORT ?? '0',
];
const cluster = spawn(`${root}/bin/fairbuzz`, ['cluster', 'start', ...options], {
  stdio: ['ignore', 'ignore', 'inherit'],
});
const clusterExit = once(cluster, 'exit');
try {
  const manifestFile = `${directory}/data/cluster.json`;
  while (!fs.existsSync(manifestFile) && cluster.exitCode === null) await sleep(100);
  const { api_key: apiKey, nodes } = JSON.parse(fs.readFileSync(manifestFile, 'utf8'));
  const url = nodes[0].http_url;
  for (const [executable, ...args] of hostCommands) {
    console.log(await runCommand(executable, ...args, url, apiKey, await createRoom(url, apiKey)));
  }
} finally {
  cluster.kill();
  await clusterExit;
  fs.rmSync(directory, { recursive: true });
}
