#!/usr/bin/env node
// Plays a workload with a continuous backup, and prints how long each feed event took to be archived.
// Usage: bench/archive-lag.mjs ARCHIVE|none LOAD_OPTION...
// With `none`, only the feed is read, which gives the ruling wait to compare with.
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, readdirSync, readFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { consumeFeed, HostClient } from '../web/host-client/index.js';

const CLOCK_TICKS_PER_SECOND = 100;
const launcher = fileURLToPath(new URL('../bin/fairbuzz', import.meta.url));
const [archive, ...loadOptions] = process.argv.slice(2);
const outputDirectory = mkdtempSync(join(tmpdir(), 'archive-lag-'));

const load = spawn(launcher, ['load', '--output', outputDirectory, ...loadOptions], {
  stdio: ['ignore', 'pipe', 'inherit'],
});
const loadExit = once(load, 'exit');
createInterface(load.stdout).on('line', (line) => console.log(line.replace(/ +/g, ' ')));
const manifestFile = await waitForCluster();
const follower =
  archive === 'none'
    ? undefined
    : spawn(launcher, ['backup', '--cluster', manifestFile, '--follow', archive], { stdio: 'inherit' });

/** @type {Map<string, number>[]} When each consumer got an event: the plain one, and the one for archived events. */
const arrivals = [new Map(), new Map()];
const controller = new AbortController();
const consumers = Promise.all(arrivals.map((times, index) => recordArrivals(times, index === 1)));
const [exitCode] = await loadExit;
controller.abort();
await consumers;
if (follower) {
  printLags();
  const fields = readFileSync(`/proc/${follower.pid}/stat`, 'utf8').split(' ');
  console.log(`follower_cpu_s ${(Number(fields[13]) + Number(fields[14])) / CLOCK_TICKS_PER_SECOND}`);
  follower.kill();
  const startedAt = performance.now();
  execFileSync(launcher, ['backup', '--from', archive, '--output', join(outputDirectory, 'newest.backup')], {
    stdio: 'inherit',
  });
  console.log(`extraction_ms ${Math.round(performance.now() - startedAt)}`);
}
process.exitCode = exitCode;

async function waitForCluster() {
  while (load.exitCode === null) {
    const name = readdirSync(outputDirectory).find((entry) => entry.startsWith('cluster-'));
    const file = join(outputDirectory, name ?? '', 'cluster.json');
    if (existsSync(file) && (await once(spawn(launcher, ['status', '--cluster', file]), 'exit'))[0] === 0) return file;
    await sleep(1000);
  }
  throw new Error('the load test ended before its cluster was ready');
}

/**
 * @param {Map<string, number>} times
 * @param {boolean} archived
 */
function recordArrivals(times, archived) {
  /** @type {{nodes: {http_url: string}[], api_key: string}} */
  const manifest = JSON.parse(readFileSync(manifestFile, 'utf8'));
  return consumeFeed(
    new HostClient({
      urls: manifest.nodes.map((node) => node.http_url),
      apiKey: manifest.api_key,
    }),
    {
      archived,
      signal: controller.signal,
      onError() {},
      handlePage(partition, { events }) {
        for (const event of events) times.set(`${partition}/${event.position}`, performance.now());
      },
    },
  );
}

/** The cluster stops with the load test, so its last events may never be archived. */
function printLags() {
  const [committed, archived] = arrivals;
  const lags = [...archived]
    .map(([event, time]) => Math.round(time - (committed.get(event) ?? time)))
    .sort((first, second) => first - second);
  const [p50, p99, max] = [0.5, 0.99, 1].map((share) => lags[Math.ceil(share * lags.length) - 1]);
  console.log(`archive_lag_ms p50 ${p50} p99 ${p99} max ${max} events ${lags.length} of ${committed.size}`);
}
