// Combines the output of all machines: the load report, CPU time by thread, and the lag of each stage of a round.
import { spawnSync } from 'node:child_process';
import { readdir, readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { computeMedian } from '../table.mjs';
import { listLoadOptions } from './plan.mjs';

const MIN_REPORTED_RUN_MS = 3;

/** @typedef {Record<'idle' | 'burst', Record<string, import('./thread-usage.mjs').Usage>>} RoundUsage */

/** @param {string} directory @param {string} prefix @returns {Promise<string[]>} */
async function readFiles(directory, prefix) {
  const names = (await readdir(directory)).filter((name) => name.startsWith(prefix));
  return Promise.all(names.map((name) => readFile(join(directory, name), 'utf8')));
}

/** @param {RoundUsage[]} rounds Of all machines. */
function printUsage(rounds) {
  console.log('Median of machines and rounds, in 2 s: CPU ms / ms waiting for a core / context switches');
  for (const name of new Set(rounds.flatMap((round) => Object.keys(round.burst)))) {
    const [burst, idle] = /** @type {const} */ (['burst', 'idle']).map((phase) =>
      /** @type {const} */ (['runMs', 'waitMs', 'switchCount']).map((field) =>
        Math.round(computeMedian(rounds.map((round) => round[phase][name]?.[field] ?? 0))),
      ),
    );
    if (Math.max(burst[0], idle[0]) >= MIN_REPORTED_RUN_MS) {
      console.log(`  ${name.padEnd(16)} burst ${burst.join(' / ').padEnd(20)} idle ${idle.join(' / ')}`);
    }
  }
}

/** @param {string} metrics The Prometheus text of all nodes. */
function printStages(metrics) {
  /** @type {Record<string, Map<number, number>>} Cumulative counts by stage and upper bound in ms. */
  const histograms = {};
  const bucketPattern = /^fairbuzz_round_stage_seconds_bucket\{stage="(\w+)",le="(.+)"} (\d+)/gm;
  for (const [, stage, bound, count] of metrics.matchAll(bucketPattern)) {
    const counts = (histograms[stage] ??= new Map());
    const boundMs = bound === '+Inf' ? Infinity : Number(bound) * 1000;
    counts.set(boundMs, (counts.get(boundMs) ?? 0) + Number(count));
  }
  for (const [stage, counts] of Object.entries(histograms)) {
    const totalCount = counts.get(Infinity) ?? 0;
    const bounds = [0.5, 0.9, 0.99].map((share) => [...counts].find(([, count]) => count >= share * totalCount)?.[0]);
    console.log(`Stage ${stage}: count=${totalCount}, p50 / p90 / p99 at most ${bounds.join(' / ')} ms`);
  }
}

/** @param {import('./plan.mjs').Plan} plan @param {string} outputDirectory @returns {Promise<number>} The exit code. */
export async function mergeResults(plan, outputDirectory) {
  const merge = spawnSync(plan.launcher, ['load', 'merge', ...listLoadOptions(plan, outputDirectory)], {
    stdio: 'inherit',
  });
  printUsage((await readFiles(outputDirectory, 'usage-')).flatMap((text) => JSON.parse(text)));
  printStages((await readFiles(outputDirectory, 'metrics-')).join('\n'));
  return merge.status ?? 1;
}
