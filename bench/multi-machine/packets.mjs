// Counts a server's packets by network interface, and its nodes' socket calls and frames by kind.
import { readFileSync } from 'node:fs';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { computeMedian } from '../table.mjs';
import { listProcesses, readJson } from './plan.mjs';

const COUNTER_PATTERN = /^fairbuzz_(gateway_socket_\w+|transport_sent_frames)_total(?:\{type="(\w+)"})? (\S+)/gm;

/** @typedef {Record<string, number>} Counts */

/** @returns {Counts} Packets since the boot, by interface and direction. A tunnel's packets pass two interfaces. */
export function readPacketCounts() {
  const rows = readFileSync('/proc/net/dev', 'utf8').trim().split('\n').slice(2);
  return Object.fromEntries(
    rows.flatMap((row) => {
      const [name, ...fields] = row.trim().split(/[: ]+/);
      return [
        [`${name} in`, Number(fields[1])],
        [`${name} out`, Number(fields[9])],
      ];
    }),
  );
}

/** @param {Counts} first @param {Counts} last @returns {Counts} */
export function subtractCounts(first, last) {
  return Object.fromEntries(Object.entries(last).map(([name, count]) => [name, count - (first[name] ?? 0)]));
}

/** @param {string} path @returns {Promise<Counts>} Empty if the file is missing, as after a restart of the node. */
async function readNodeCounts(path) {
  const matches = (await readFile(path, 'utf8').catch(() => '')).matchAll(COUNTER_PATTERN);
  return Object.fromEntries([...matches].map(([, name, type, count]) => [`${name} ${type ?? ''}`, Number(count)]));
}

/** @param {import('./plan.mjs').Plan} plan @param {string} outputDirectory */
export async function printPackets(plan, outputDirectory) {
  /** @type {{packets: Record<'idle' | 'burst', Counts>}[]} */
  const rounds = (
    await Promise.all(plan.servers.map((host) => readJson(join(outputDirectory, `usage-${host}.json`))))
  ).flat();
  console.log("Median of servers and rounds, in 2 s: the machine's packets");
  for (const name of Object.keys(rounds[0].packets.burst)) {
    const [burstCount, idleCount] = /** @type {const} */ (['burst', 'idle']).map((phase) =>
      Math.round(computeMedian(rounds.map(({ packets }) => packets[phase][name] ?? 0))),
    );
    if (burstCount > 0) console.log(`  ${name.padEnd(16)} burst ${String(burstCount).padEnd(20)} idle ${idleCount}`);
  }

  /** @type {Counts} */
  const totals = {};
  for (const { nodeId } of listProcesses(plan)) {
    const [first, last] = await Promise.all(
      ['initial-metrics', 'metrics'].map((prefix) => readNodeCounts(join(outputDirectory, `${prefix}-${nodeId}.txt`))),
    );
    for (const [name, count] of Object.entries(subtractCounts(first, last))) totals[name] = (totals[name] ?? 0) + count;
  }
  const promptCount = totals['gateway_socket_writes prompt'];
  if (!promptCount) return;
  console.log('For each prompt, from the joins to the end of the last round:');
  for (const [name, count] of Object.entries(totals)) {
    if (count >= promptCount / 1000) console.log(`  ${name.padEnd(44)} ${(count / promptCount).toFixed(3)}`);
  }
}
