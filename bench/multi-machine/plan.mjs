// The directory that describes one run to every machine: plan, workload, manifest and keys.
import { execFileSync } from 'node:child_process';
import { randomUUID } from 'node:crypto';
import { mkdir, readFile, writeFile } from 'node:fs/promises';
import { isIP } from 'node:net';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { BASELINE_COMMANDS } from '../baselines.mjs';

/** Every system and revision gets the load of this checkout's generator. */
export const GENERATOR_LAUNCHER = join(import.meta.dirname, '../../bin/fairbuzz');
const SEED_COUNT = 3;

/**
 * @typedef {object} Options
 * @property {string} system
 * @property {string[]} servers
 * @property {string[]} generators
 * @property {boolean} tls
 * @property {boolean} collects Whether the first generator receives the output of all machines.
 * @property {number} processCount On each server.
 * @property {number} workerCount On each generator.
 * @property {string[]} workerOptions
 * @property {number | null} zoneCount
 * @property {number | null} roundCount
 * @property {{round: number, offsetMs: number} | null} kill
 * @property {number | null} restartRound A rolling restart follows this round.
 * @property {number | null} throttleRound The last server has half its CPU time after this round.
 * @property {string} launcher Of the nodes.
 * @property {number} basePort The barrier uses the port before it.
 * @typedef {Options & {runId: string, directory: string, workload: {rounds: number, round_interval_ms: number, show?: object}}} Plan
 * @typedef {{nodeId: string, host: string, port: number}} ServerProcess
 */

/** @type {(path: string) => Promise<any>} */
export const readJson = async (path) => JSON.parse(await readFile(path, 'utf8'));

/**
 * Ports are distinct across machines, because a baseline puts its port in its room IDs and takes its ID from it.
 * @param {Options} options @returns {ServerProcess[]}
 */
export function listProcesses({ system, servers, processCount, basePort }) {
  return Array.from({ length: servers.length * processCount }, (_, index) => {
    const port = basePort + 2 * index;
    return { nodeId: `n${system === 'fairbuzz' ? index + 1 : port}`, host: servers[index % servers.length], port };
  });
}

/** @param {Options} options @param {string} host @returns {string | null} Null without `zoneCount`. */
export function findZone({ servers, zoneCount }, host) {
  return zoneCount === null ? null : `z${(servers.indexOf(host) % zoneCount) + 1}`;
}

/** @param {Options} options @returns {string[]} The servers that `kill` affects. */
export function listKilledServers(options) {
  const lastZone = findZone(options, options.servers[options.servers.length - 1]);
  return lastZone === null
    ? options.servers.slice(-1)
    : options.servers.filter((host) => findZone(options, host) === lastZone);
}

/** @param {Plan} plan @param {number} startMs @param {number} round Counted from 1; it may have a fraction. */
export function waitForRound({ workload }, startMs, round) {
  return sleep(Math.max(0, startMs + (round - 1) * workload.round_interval_ms - Date.now()));
}

/** @param {Plan} plan @param {string} outputDirectory @returns {string[]} The options of `load worker` and `load merge`. */
export function listLoadOptions({ directory, generators, workerCount }, outputDirectory) {
  return [
    `--workload=${directory}/workload.json`,
    `--cluster=${directory}/cluster.json`,
    `--workers=${generators.length * workerCount}`,
    `--output=${outputDirectory}`,
  ];
}

/** @param {string} directory @param {string[]} hosts */
function createCertificate(directory, hosts) {
  const names = hosts.map((host) => `${isIP(host) ? 'IP' : 'DNS'}:${host}`);
  const request = 'req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 7 -subj /CN=fairbuzz-bench';
  const files = ['-keyout', 'key.pem', '-out', 'certificate.pem'];
  execFileSync('openssl', [...request.split(' '), '-addext', `subjectAltName=${names}`, ...files], {
    cwd: directory,
    stdio: 'pipe',
  });
}

/** @param {string} directory @param {string[]} settings @param {Options} options @returns {Promise<string>} The API key. */
async function initializeCluster(directory, settings, options) {
  const processes = listProcesses(options);
  const seeds = processes.slice(0, SEED_COUNT).map(({ nodeId, host, port }) => `${nodeId}@${host}:${port + 1}`);
  const tlsSettings = options.tls
    ? ['client.tls.certificate_file=../certificate.pem', 'client.tls.private_key_file=../key.pem']
    : ['client.behind_tls_proxy=true'];
  if (options.tls) createCertificate(directory, options.servers);
  execFileSync(options.launcher, [
    ...['cluster', 'init', `--output=${directory}/config`, `--nodes=${processes.length}`, `--seeds=${seeds}`],
    ...[...tlsSettings, ...settings].map((setting) => `--set=${setting}`),
  ]);
  return (await readJson(join(directory, 'config/keys/client-keys.json'))).api_keys[0];
}

/** @param {string} directory @param {string} workloadPath @param {string[]} settings @param {Options} options */
export async function prepareRun(directory, workloadPath, settings, options) {
  const isBaseline = Object.hasOwn(BASELINE_COMMANDS, options.system);
  if (!isBaseline && options.system !== 'fairbuzz') throw new Error(`--system=${options.system} is unknown`);
  if (isBaseline && options.tls) throw new Error(`--system=${options.system} does not support --tls`);
  const hosts = [...options.servers, ...options.generators];
  if (new Set(hosts).size < hosts.length) throw new Error(`--servers and --generators repeat a host: ${hosts}`);
  await mkdir(directory, { recursive: true });
  const workload = await readJson(workloadPath);
  const manifest = {
    api_key: isBaseline ? 'unused' : await initializeCluster(directory, settings, options),
    nodes: listProcesses(options).map(({ nodeId, host, port }) => ({
      node_id: nodeId,
      http_url: `${options.tls ? 'https' : 'http'}://${host}:${port}`,
    })),
  };
  workload.rounds = options.roundCount ?? workload.rounds;
  await writeFile(join(directory, 'workload.json'), JSON.stringify(workload));
  await writeFile(join(directory, 'cluster.json'), JSON.stringify(manifest), { mode: 0o600 });
  await writeFile(join(directory, 'plan.json'), JSON.stringify({ ...options, runId: randomUUID() }));
}

/** @param {string} directory @returns {Promise<Plan>} */
export async function readPlan(directory) {
  const workload = await readJson(join(directory, 'workload.json'));
  return { ...(await readJson(join(directory, 'plan.json'))), directory, workload };
}
