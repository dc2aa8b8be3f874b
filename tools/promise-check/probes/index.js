import { Host } from '../host.js';
import { FRAME_PROBES } from './frames.js';
import { closeAllClients } from './game.js';
import { HOST_API_PROBES } from './host-api.js';
import { LAUNCHER_PROBES } from './launcher.js';
import { OUTAGE_PROBES } from './outages.js';
import { OUTCOME_PROBES } from './outcomes.js';
import { SESSION_PROBES } from './sessions.js';
import { WAIT_PROBES } from './waits.js';

/** @param {string} evidence @param {() => Promise<void>} probe @returns {Promise<import('../main.js').Result>} */
async function runProbe(evidence, probe) {
  try {
    await probe();
    return { name: 'probe', verdict: 'PASS', evidence, violations: [] };
  } catch (error) {
    const { message, stack } = /** @type {Error} */ (error);
    const location = stack?.match(/probes\/(?!game)[\w-]+\.js:\d+/) ?? 'probe';
    return { name: 'probe', verdict: 'FAIL', evidence, violations: [`${location}: ${message.replace(/\s+/g, ' ')}`] };
  }
}

/** Runs concurrently the probes that need only a room of their own. @param {Host} host */
export function runProtocolProbes(host) {
  const probes = Object.entries({ ...HOST_API_PROBES, ...FRAME_PROBES, ...SESSION_PROBES, ...OUTCOME_PROBES });
  return Promise.all(probes.map(([evidence, probe]) => runProbe(evidence, () => probe(host))));
}

/** @param {import('../cluster.js').Cluster} cluster */
export async function runProbes(cluster) {
  /** @type {import('../main.js').Result[]} */
  const results = [];
  const runInOrder = async (/** @type {import('./game.js').ClusterProbes} */ probes) => {
    for (const [evidence, probe] of Object.entries(probes)) {
      await closeAllClients();
      results.push(await runProbe(evidence, () => probe(cluster)));
    }
  };
  // Other probes leave lost players on shards that hear no client, which stops those shards' waits for up to 7 s.
  await runInOrder(WAIT_PROBES);
  results.push(...(await runProtocolProbes(new Host(cluster.manifest))));
  await runInOrder(LAUNCHER_PROBES);
  await cluster.restartAllNodes();
  await runInOrder(OUTAGE_PROBES);
  return results;
}
