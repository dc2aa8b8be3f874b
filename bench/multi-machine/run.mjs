// One machine's part of a run. All machines pass each phase together.
import { lookup } from 'node:dns/promises';
import { mkdir, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { joinBarrier, serveBarrier } from './barrier.mjs';
import { startCollector, uploadResults } from './collector.mjs';
import { readPacketCounts, subtractCounts } from './packets.mjs';
import { waitForRound } from './plan.mjs';
import { startServers } from './servers.mjs';
import { sampleThreads, subtractSamples } from './thread-usage.mjs';
import { recordTimelines } from './timeline.mjs';
import { startWorkers } from './workers.mjs';

/** CPU time is measured for this long before each round (idle) and from its start (burst). */
const USAGE_WINDOW_MS = 2000;

/** Keeps the sampling itself out of the round. */
const SAMPLE_LEAD_MS = 50;

/** Keeps the work that follows the joins out of the first idle window. */
const JOIN_SETTLING_MS = 4000;

/**
 * @typedef {import('./plan.mjs').Plan} Plan
 * @typedef {{host: string, outputDirectory: string, dataDirectory: string}} Run
 * @typedef {object} Role What a server or a generator does in each phase.
 * @property {() => number[]} listProcessIds
 * @property {() => Promise<void>} [waitForLeaders]
 * @property {() => Promise<string>} [createRooms] Returns the IDs that all workers share, on one machine.
 * @property {(roomIds: string) => Promise<void>} [warmUp]
 * @property {() => Promise<number>} [joinPlayers] Returns the least time until round 1, in ms.
 * @property {(prefix: string) => Promise<void>} [saveMetrics]
 * @property {(startMs: number) => Promise<void>} playRounds
 * @property {() => Promise<void>} [restartServers]
 * @property {() => Promise<boolean>} [checkHistory] Returns whether the check passed.
 * @property {() => Promise<boolean>} [stopServers] Returns whether all were still running.
 */

/** @param {Plan} plan @param {number} startMs @param {Role} role */
async function measureUsage({ workload }, startMs, role) {
  const rounds = [];
  for (let index = 0; index < workload.rounds; index++) {
    const samples = [];
    const packetCounts = [];
    for (const offsetMs of [-USAGE_WINDOW_MS, 0, USAGE_WINDOW_MS]) {
      await sleep(Math.max(0, startMs + index * workload.round_interval_ms + offsetMs - SAMPLE_LEAD_MS - Date.now()));
      samples.push(sampleThreads(role.listProcessIds()));
      packetCounts.push(readPacketCounts());
    }
    rounds.push({
      idle: subtractSamples(samples[0], samples[1]),
      burst: subtractSamples(samples[1], samples[2]),
      packets: {
        idle: subtractCounts(packetCounts[0], packetCounts[1]),
        burst: subtractCounts(packetCounts[1], packetCounts[2]),
      },
    });
  }
  return rounds;
}

/** @param {Plan} plan @param {Run} run @returns {Promise<number>} The exit code. */
export async function runHost(plan, run) {
  const hosts = [...plan.generators, ...plan.servers];
  if (!hosts.includes(run.host)) {
    throw new Error(`--host=${run.host} is neither a server nor a generator of ${plan.directory}`);
  }
  await mkdir(run.outputDirectory, { recursive: true });
  const { address } = await lookup(hosts[0], 4);
  if (run.host === hosts[0]) serveBarrier(address, plan.basePort - 1, plan.runId, hosts.length);
  const waitForMachines = await joinBarrier(address, plan.basePort - 1, plan.runId);
  const firstMs = Date.now();
  /** @param {string} phase @param {number} [value] */
  async function endPhase(phase, value) {
    const highestValue = await waitForMachines(value);
    console.log(`${((Date.now() - firstMs) / 1000).toFixed(1)} s: ${phase}`);
    return highestValue;
  }

  const role = await (plan.servers.includes(run.host) ? startServers : startWorkers)(plan, run);
  await endPhase('started');
  await role.waitForLeaders?.();
  await endPhase('leaders elected');
  const roomIds = await waitForMachines((await role.createRooms?.()) ?? '');
  await role.warmUp?.(roomIds);
  await endPhase('warmed up');
  const leadMs = await endPhase('joined', await role.joinPlayers?.());
  const startMs = await waitForMachines(Date.now() + JOIN_SETTLING_MS + leadMs);
  console.log(`Round 1 starts at ${((startMs - firstMs) / 1000).toFixed(1)} s`);
  await role.saveMetrics?.('initial-metrics');
  async function restartServersInTurn() {
    if (!plan.restartRound) return;
    await waitForRound(plan, startMs, plan.restartRound + 0.25);
    for (const server of plan.servers) {
      if (server === run.host) await role.restartServers?.();
      await endPhase(`restarted ${server}`);
    }
  }
  const [usage, timelines] = await Promise.all([
    measureUsage(plan, startMs, role),
    recordTimelines(plan, startMs, role.listProcessIds),
    role.playRounds(startMs),
    restartServersInTurn(),
  ]);
  await writeFile(join(run.outputDirectory, `usage-${run.host}.json`), JSON.stringify(usage));
  await writeFile(join(run.outputDirectory, `timeline-${run.host}.json`), JSON.stringify(timelines));
  await endPhase('played');
  await role.saveMetrics?.('metrics');
  const hasCheckPassed = (await role.checkHistory?.()) ?? true;
  await endPhase('checked');
  if (plan.collects) {
    const collector = /** @type {const} */ ([address, plan.basePort - 2, plan.runId, run.outputDirectory]);
    if (run.host === hosts[0]) await startCollector(...collector);
    await waitForMachines();
    if (run.host !== hosts[0]) await uploadResults(...collector);
    await endPhase(`collected on ${hosts[0]}`);
  }
  return ((await role.stopServers?.()) ?? hasCheckPassed) ? 0 : 1;
}
