// One machine's part of a run: its server processes or its load workers.
import { spawn } from 'node:child_process';
import { lookup } from 'node:dns/promises';
import { once } from 'node:events';
import { openSync } from 'node:fs';
import { mkdir, mkdtemp, rm, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { BASELINE_COMMANDS, PING_INTERVAL_MS } from '../baselines.mjs';
import { listLoadOptions, listProcesses, readJson } from './plan.mjs';
import { sampleThreads, subtractSamples } from './thread-usage.mjs';

/** CPU time is measured for this long before each round (idle) and from its start (burst). */
const USAGE_WINDOW_MS = 2000;

/** Keeps the sampling itself out of the round. */
const SAMPLE_LEAD_MS = 50;

/** A killed server returns, because the history check reads every replica. */
const RESTART_DELAY_MS = 10_000;

/**
 * @typedef {import('./plan.mjs').Plan} Plan
 * @typedef {{host: string, startSeconds: number, checkSeconds: number, outputDirectory: string, dataDirectory: string}} Run
 * @typedef {{child: import('node:child_process').ChildProcess, exited: Promise<unknown[]>}} StartedProcess
 */

/** @type {(timeMs: number) => Promise<void>} */
const sleepUntil = (timeMs) => sleep(Math.max(0, timeMs - Date.now()));

/** @param {string[]} command @param {string} logPath @returns {StartedProcess} */
function startProcess(command, logPath) {
  const log = openSync(logPath, 'a');
  const child = spawn(command[0], command.slice(1), {
    stdio: ['ignore', log, log],
    env: { ...process.env, NODE_ENV: 'production' },
  });
  process.setMaxListeners(0).once('exit', () => child.kill('SIGKILL'));
  return { child, exited: once(child, 'exit') };
}

/** @param {Plan} plan @param {Run} run @returns {Promise<number>} */
async function runWorkers(plan, { host, startSeconds, outputDirectory }) {
  const firstIndex = plan.generators.indexOf(host) * plan.workerCount;
  const command = [plan.launcher, 'load', 'worker', ...listLoadOptions(plan, outputDirectory), ...plan.workerOptions];
  if (plan.tls) command.push(`--trusted-certificates=${plan.directory}/certificate.pem`);
  const workers = Array.from({ length: plan.workerCount }, (_, offset) =>
    startProcess(
      [...command, `--start-time=${startSeconds}`, `--index=${firstIndex + offset}`],
      join(outputDirectory, `worker-${firstIndex + offset}.log`),
    ),
  );
  await Promise.all(workers.map(({ exited }) => exited));
  return workers.every(({ child }) => child.exitCode === 0) ? 0 : 1;
}

/** @param {Plan} plan @param {number} startMs @param {StartedProcess[]} servers */
async function measureUsage({ workload }, startMs, servers) {
  const rounds = [];
  for (let index = 0; index < workload.rounds; index++) {
    const samples = [];
    for (const offsetMs of [-USAGE_WINDOW_MS, 0, USAGE_WINDOW_MS]) {
      await sleepUntil(startMs + index * workload.round_interval_ms + offsetMs - SAMPLE_LEAD_MS);
      const running = servers.filter(({ child }) => child.exitCode === null && child.signalCode === null);
      samples.push(sampleThreads(running.map(({ child }) => Number(child.pid))));
    }
    rounds.push({ idle: subtractSamples(samples[0], samples[1]), burst: subtractSamples(samples[1], samples[2]) });
  }
  return rounds;
}

/** @param {Plan} plan @param {string} nodeId @param {string} outputDirectory */
async function saveMetrics({ directory, tls }, nodeId, outputDirectory) {
  /** @type {{api_key: string, nodes: {node_id: string, http_url: string}[]}} */
  const manifest = await readJson(join(directory, 'cluster.json'));
  const url = `${manifest.nodes.find((node) => node.node_id === nodeId)?.http_url}/metrics`;
  const command = ['curl', '-sm5', '--noproxy', '*', '--oauth2-bearer', manifest.api_key, url];
  if (tls) command.push('--cacert', `${directory}/certificate.pem`);
  await startProcess(command, join(outputDirectory, `metrics-${nodeId}.txt`)).exited;
}

/** @param {Plan} plan @param {Run} run @returns {Promise<number>} */
async function runServers(plan, { host, startSeconds, checkSeconds, outputDirectory, dataDirectory }) {
  const { address } = await lookup(host, 4);
  const processes = listProcesses(plan).filter((server) => server.host === host);
  const runDirectory = await mkdtemp(join(dataDirectory, 'data-'));
  const startServers = () =>
    processes.map(({ nodeId, port }) => {
      const nodeOptions = [
        `--node-id=${nodeId}`,
        `--host=${host}`,
        `--port=${port}`,
        `--data-dir=${runDirectory}/${nodeId}`,
      ];
      const command =
        plan.system === 'fairbuzz'
          ? [plan.launcher, 'node', `--config=${plan.directory}/config/fairbuzz.properties`, ...nodeOptions]
          : [...BASELINE_COMMANDS[plan.system], address, String(port), String(PING_INTERVAL_MS)];
      return startProcess(command, join(outputDirectory, `${nodeId}.log`));
    });
  let servers = startServers();
  const killServers = () => servers.forEach(({ child }) => child.kill('SIGKILL'));
  /** @type {(round: number) => number} */
  const getRoundStartMs = (round) => startSeconds * 1000 + (round - 1) * plan.workload.round_interval_ms;
  if (plan.kill && host === plan.servers.at(-1)) {
    sleepUntil(getRoundStartMs(plan.kill.round) + plan.kill.offsetMs).then(async () => {
      killServers();
      await sleep(RESTART_DELAY_MS);
      servers = startServers();
    });
  }
  const usage = await measureUsage(plan, getRoundStartMs(1), servers);
  await writeFile(join(outputDirectory, `usage-${processes[0].nodeId}.json`), JSON.stringify(usage));
  await sleepUntil(getRoundStartMs(plan.workload.rounds) + checkSeconds * 1000);
  if (plan.system === 'fairbuzz') await saveMetrics(plan, processes[0].nodeId, outputDirectory);
  const hasFailed = servers.some(({ child }) => child.exitCode !== null);
  killServers();
  await Promise.all(servers.map(({ exited }) => exited));
  await rm(runDirectory, { recursive: true });
  return hasFailed ? 1 : 0;
}

/** @param {Plan} plan @param {Run} run @returns {Promise<number>} The exit code. */
export async function runHost(plan, run) {
  await mkdir(run.outputDirectory, { recursive: true });
  if (plan.servers.includes(run.host)) return runServers(plan, run);
  if (plan.generators.includes(run.host)) return runWorkers(plan, run);
  throw new Error(`--host=${run.host} is neither a server nor a generator of ${plan.directory}`);
}
