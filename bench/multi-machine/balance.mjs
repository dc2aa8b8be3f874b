// Prints each round's service lag beside the placement of players just before it.
import { existsSync } from 'node:fs';
import { join } from 'node:path';
import { readJson } from './plan.mjs';

/** @typedef {{node_id: string, player_count: number, remote_player_count?: number, share_percent?: number}} NodeStatus */

/** @param {NodeStatus[]} nodes */
function describePlacement(nodes) {
  /** @type {(getValue: (node: NodeStatus) => number) => number} */
  const sumNodes = (getValue) => nodes.reduce((sum, node) => sum + getValue(node), 0);
  /** @type {(node: NodeStatus) => number} */
  const getShare = (node) => node.share_percent ?? 100;
  const playerCount = sumNodes((node) => node.player_count);
  const maxLoad = Math.max(...nodes.map((node) => node.player_count / getShare(node)));
  return [
    `busiest node ${((maxLoad * sumNodes(getShare)) / playerCount).toFixed(2)} times its share`,
    `${((100 * sumNodes((node) => node.remote_player_count ?? (node.player_count && NaN))) / playerCount).toFixed(1)}% remote`,
    ...nodes.filter((node) => getShare(node) < 100).map((node) => `${node.node_id} at ${getShare(node)}%`),
  ].join(', ');
}

/** @param {string} outputDirectory */
export async function printRounds(outputDirectory) {
  for (const { round, ...latencies } of (await readJson(join(outputDirectory, 'report.json'))).rounds) {
    const statusPath = join(outputDirectory, `status-${round}.json`);
    const placement = existsSync(statusPath) ? `, ${describePlacement((await readJson(statusPath)).nodes)}` : '';
    const percentiles = ['service_lag_ms', 'seal_to_rank_ms', 'window_end_to_rank_ms']
      .filter((name) => latencies[name].count > 0)
      .map((name) => `${name} ${latencies[name].p50} / ${latencies[name].p99}`);
    console.log(`Round ${round}, p50 / p99: ${percentiles.join(', ')}${placement}`);
  }
}
