// The server processes of one machine.
import { execFile } from 'node:child_process';
import { lookup } from 'node:dns/promises';
import { mkdtemp, rm, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { buildBaselineCommand } from '../baselines.mjs';
import { startCpuThrottle } from './cpu-throttle.mjs';
import { findZone, listKilledServers, listProcesses, readJson, waitForRound } from './plan.mjs';
import { startProcess } from './processes.mjs';

/** A killed server returns, because the history check reads every replica. */
const RESTART_DELAY_MS = 10_000;
const START_TIMEOUT_MS = 120_000;

/** The status is read this long before each round, which is before its idle CPU time is measured. */
const STATUS_LEAD_MS = 2500;

/**
 * @typedef {import('./plan.mjs').Plan} Plan
 * @typedef {{nodes: {state: string, leader_count: number}[], shards: {state: string}[]}} ClusterStatus
 */

/**
 * Until this holds, new rooms go to the nodes that started first.
 * @param {ClusterStatus} status @param {number} nodeCount
 */
function hasBalancedLeaders({ nodes, shards }, nodeCount) {
  const leaderCounts = nodes.filter(({ state }) => state === 'up').map((node) => node.leader_count);
  return (
    leaderCounts.length === nodeCount &&
    shards.every(({ state }) => state === 'healthy') &&
    Math.min(...leaderCounts) >= Math.max(1, Math.floor(shards.length / nodeCount))
  );
}

/** @param {Plan} plan @param {string} host @param {string} dataDirectory @returns {Promise<Map<string, string[]>>} By node ID. */
async function buildCommands(plan, host, dataDirectory) {
  const processes = listProcesses(plan).filter((server) => server.host === host);
  if (plan.system === 'fairbuzz') {
    const command = [plan.launcher, 'node', `--config=${plan.directory}/config/fairbuzz.properties`, `--host=${host}`];
    const zone = findZone(plan, host);
    if (zone !== null) command.push(`--set=node.zone=${zone}`);
    return new Map(
      processes.map(({ nodeId, port }) => [
        nodeId,
        [...command, `--node-id=${nodeId}`, `--port=${port}`, `--data-dir=${dataDirectory}/${nodeId}`],
      ]),
    );
  }
  const { address } = await lookup(host, 4);
  return new Map(processes.map(({ nodeId, port }) => [nodeId, buildBaselineCommand(plan.system, address, port)]));
}

/** @param {Plan} plan @param {string} nodeId @param {string} path @returns {Promise<string | null>} Null on failure. */
async function readPath({ directory, tls }, nodeId, path) {
  /** @type {{api_key: string, nodes: {node_id: string, http_url: string}[]}} */
  const manifest = await readJson(join(directory, 'cluster.json'));
  const url = `${manifest.nodes.find((node) => node.node_id === nodeId)?.http_url}${path}`;
  const options = ['-fsm5', '--noproxy', '*', '--oauth2-bearer', manifest.api_key, url];
  if (tls) options.push('--cacert', `${directory}/certificate.pem`);
  return (await promisify(execFile)('curl', options, { maxBuffer: Infinity }).catch(() => null))?.stdout ?? null;
}

/** @param {Plan} plan @param {import('./run.mjs').Run} run @returns {Promise<import('./run.mjs').Role>} */
export async function startServers(plan, { host, outputDirectory, dataDirectory }) {
  const runDirectory = await mkdtemp(join(dataDirectory, 'data-'));
  const commands = [...(await buildCommands(plan, host, runDirectory))];
  const [[firstNodeId]] = commands;
  const startProcesses = () =>
    commands.map(([nodeId, command]) => startProcess(command, join(outputDirectory, `${nodeId}.log`)));
  let servers = startProcesses();
  /** @type {typeof servers} */
  let throttlers = [];
  const killProcesses = () => servers.forEach(({ child }) => child.kill('SIGKILL'));
  const hasFailed = () =>
    [...servers, ...throttlers].some(({ child }) => child.exitCode !== null || child.signalCode !== null);

  /** @param {string} nodeId @param {string} path @param {(body: string) => boolean} isExpected */
  async function waitForResponse(nodeId, path, isExpected) {
    for (const deadlineMs = Date.now() + START_TIMEOUT_MS; ; await sleep(300)) {
      const body = await readPath(plan, nodeId, path);
      if (body !== null && isExpected(body)) return;
      if (hasFailed() || Date.now() > deadlineMs) throw new Error(`${path} of ${nodeId} is not ready: ${body}`);
    }
  }

  async function replaceProcesses() {
    // The new process counts from 0.
    await rm(join(outputDirectory, `initial-metrics-${firstNodeId}.txt`), { force: true });
    servers = startProcesses();
  }

  async function waitUntilReady() {
    for (const [nodeId] of commands) await waitForResponse(nodeId, '/readyz', () => true);
  }

  /** @param {number} startMs */
  async function saveStatuses(startMs) {
    if (plan.system !== 'fairbuzz' || host !== plan.servers[0]) return;
    for (let round = 1; round <= plan.workload.rounds; round++) {
      await waitForRound(plan, startMs - STATUS_LEAD_MS, round);
      const status = await readPath(plan, firstNodeId, '/v1/cluster');
      if (status !== null) await writeFile(join(outputDirectory, `status-${round}.json`), status);
    }
  }

  /** @param {number} startMs */
  async function throttleCpus(startMs) {
    if (!plan.throttleRound || host !== plan.servers.at(-1)) return;
    await waitForRound(plan, startMs, plan.throttleRound + 0.5);
    throttlers = startCpuThrottle(join(outputDirectory, 'throttle.log'));
  }

  /** @param {number} startMs */
  async function killAndRestart(startMs) {
    if (!plan.kill || !listKilledServers(plan).includes(host)) return;
    await waitForRound(plan, startMs + plan.kill.offsetMs, plan.kill.round);
    killProcesses();
    await sleep(RESTART_DELAY_MS);
    await replaceProcesses();
  }

  await waitUntilReady();
  return {
    listProcessIds: () => servers.map(({ child }) => Number(child.pid)),
    async waitForLeaders() {
      if (plan.system !== 'fairbuzz' || host !== plan.servers[0]) return;
      const nodeCount = listProcesses(plan).length;
      await waitForResponse(firstNodeId, '/v1/cluster', (body) => hasBalancedLeaders(JSON.parse(body), nodeCount));
    },
    async saveMetrics(prefix) {
      if (plan.system !== 'fairbuzz') return;
      const metrics = await readPath(plan, firstNodeId, '/metrics');
      if (metrics !== null) await writeFile(join(outputDirectory, `${prefix}-${firstNodeId}.txt`), metrics);
    },
    async playRounds(startMs) {
      await Promise.all([saveStatuses(startMs), throttleCpus(startMs), killAndRestart(startMs)]);
    },
    async restartServers() {
      servers.forEach(({ child }) => child.kill('SIGTERM'));
      await Promise.all(servers.map(({ exited }) => exited));
      await replaceProcesses();
      await waitUntilReady();
      await waitForResponse(firstNodeId, '/v1/cluster', (body) => JSON.parse(body).risks.length === 0);
    },
    async stopServers() {
      const hasPassed = !hasFailed();
      killProcesses();
      await Promise.all(servers.map(({ exited }) => exited));
      await rm(runDirectory, { recursive: true });
      return hasPassed;
    },
  };
}
