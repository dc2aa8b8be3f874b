// Combines the output of all machines: the load report, CPU time by thread, and the lag of each stage of a round.
import { spawnSync } from 'node:child_process';
import { readdir, readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { computeMedian } from '../table.mjs';
import { printRounds } from './balance.mjs';
import { printPackets } from './packets.mjs';
import { printPhases } from './phases.mjs';
import { GENERATOR_LAUNCHER, listLoadOptions, readJson } from './plan.mjs';

const MIN_REPORTED_RUN_MS = 3;
const STAGE_BUCKET_PATTERN = /^fairbuzz_round_stage_seconds_bucket\{stage="(\w+)",le="(.+)"} (\d+)/gm;

/**
 * @typedef {Record<'idle' | 'burst', Record<string, import('./thread-usage.mjs').Usage>>} RoundUsage
 * @typedef {Record<string, Record<'idle' | 'burst', number[]>>} MedianUsage By thread name: runMs, waitMs, switchCount.
 */

/** @param {string} outputDirectory @param {string[]} hosts @returns {Promise<MedianUsage>} Over machines and rounds. */
async function readMedianUsage(outputDirectory, hosts) {
  /** @type {RoundUsage[]} */
  const rounds = (await Promise.all(hosts.map((host) => readJson(join(outputDirectory, `usage-${host}.json`))))).flat();
  /** @type {MedianUsage} */
  const usage = {};
  for (const name of new Set(rounds.flatMap((round) => Object.keys(round.burst)))) {
    const [burst, idle] = /** @type {const} */ (['burst', 'idle']).map((phase) =>
      /** @type {const} */ (['runMs', 'waitMs', 'switchCount']).map((field) =>
        Math.round(computeMedian(rounds.map((round) => round[phase][name]?.[field] ?? 0))),
      ),
    );
    if (Math.max(burst[0], idle[0]) >= MIN_REPORTED_RUN_MS) usage[name] = { burst, idle };
  }
  return usage;
}

/** @param {string} outputDirectory @returns {Promise<Record<string, string>>} By stage: bounds of p50, p90 and p99 in ms. */
async function readStageDelays(outputDirectory) {
  /** @type {Record<string, Map<number, number>>} Cumulative counts since the joins, by stage and upper bound in ms. */
  const histograms = {};
  const names = await readdir(outputDirectory);
  for (const name of names) {
    const sign = name.startsWith('initial-') ? -1 : 1;
    if (!name.includes('metrics-') || !names.includes(name.replace('initial-', ''))) continue;
    const metrics = await readFile(join(outputDirectory, name), 'utf8');
    for (const [, stage, bound, count] of metrics.matchAll(STAGE_BUCKET_PATTERN)) {
      const counts = (histograms[stage] ??= new Map());
      const boundMs = bound === '+Inf' ? Infinity : Number(bound) * 1000;
      counts.set(boundMs, (counts.get(boundMs) ?? 0) + sign * Number(count));
    }
  }
  return Object.fromEntries(
    Object.entries(histograms).map(([stage, counts]) => {
      const totalCount = counts.get(Infinity) ?? 0;
      const bounds = [0.5, 0.9, 0.99].map((share) => [...counts].find(([, count]) => count >= share * totalCount)?.[0]);
      return [stage, totalCount > 0 ? bounds.join(' / ') : 'no samples'];
    }),
  );
}

/** @param {string} role @param {MedianUsage} usage */
function printUsage(role, usage) {
  console.log(`Median of ${role} and rounds, in 2 s: CPU ms / ms waiting for a core / context switches`);
  for (const [name, { burst, idle }] of Object.entries(usage)) {
    console.log(`  ${name.padEnd(16)} burst ${burst.join(' / ').padEnd(20)} idle ${idle.join(' / ')}`);
  }
}

/** @param {import('./plan.mjs').Plan} plan @param {string} outputDirectory @returns {Promise<number>} The exit code. */
export async function mergeResults(plan, outputDirectory) {
  const merge = spawnSync(GENERATOR_LAUNCHER, ['load', 'merge', ...listLoadOptions(plan, outputDirectory)], {
    stdio: 'inherit',
  });
  const servers = await readMedianUsage(outputDirectory, plan.servers);
  const generators = await readMedianUsage(outputDirectory, plan.generators);
  const stages = await readStageDelays(outputDirectory);
  await printRounds(outputDirectory);
  await printPhases(plan, outputDirectory);
  printUsage('servers', servers);
  printUsage('generators', generators);
  await printPackets(plan, outputDirectory);
  for (const [stage, bounds] of Object.entries(stages))
    console.log(`Stage ${stage}, p50 / p90 / p99 in ms at most: ${bounds}`);
  await writeFile(join(outputDirectory, 'machines.json'), JSON.stringify({ servers, generators, stages }));
  return merge.status ?? 1;
}
