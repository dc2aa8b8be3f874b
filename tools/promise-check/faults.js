import { execFile } from 'node:child_process';
import { cp, mkdir, readFile, rename, rm } from 'node:fs/promises';
import { promisify } from 'node:util';
import { waitUntilReady } from './cluster.js';
import { getQuestionPath, Host } from './host.js';
import { PLAYERS } from './network.js';
import { readClock, sleep, waitUntil } from './time.js';

/**
 * @typedef {import('./cluster.js').ClusterNode} ClusterNode
 * @typedef {{cluster: import('./cluster.js').Cluster, network: import('./network.js').Network,
 *   random: import('./random.js').Random, proxy?: import('./proxy.js').ReverseProxy}} FaultEnvironment
 * @typedef {FaultEnvironment & {target: ClusterNode, others: ClusterNode[], durationMs: number}} Fault
 */

const runProgram = promisify(execFile);
// These faults hit at least a quarter of a node's connections. The simulation covers smaller ones.
const MIN_STALLED_CONNECTION_COUNT = 2;
const MIN_STALL_MS = 1000;
const BUSY_PROCESS_COUNT = 16;
const DRAIN_TIMEOUT_MS = 120_000;

/** Takes a crash-consistent copy of the target's disk. @param {Fault} fault */
function copyDisk({ cluster, target }) {
  const { data_dir } = target;
  return cluster.pauseNodes([target], () =>
    sleep(100).then(() => cp(data_dir, `${data_dir}.old`, { recursive: true })),
  );
}

/** @param {ClusterNode} node @param {'old' | 'empty'} replacement */
async function replaceDisk({ data_dir }, replacement) {
  await rm(data_dir, { recursive: true });
  await (replacement === 'old' ? rename(`${data_dir}.old`, data_dir) : mkdir(data_dir));
}

/** @param {Fault} fault @param {{signal?: NodeJS.Signals, disk?: 'old' | 'empty'}} options */
async function restartNode({ cluster, target, durationMs }, { signal, disk } = {}) {
  await cluster.stopNode(target, signal);
  if (disk) await replaceDisk(target, disk);
  await sleep(durationMs / 2);
  cluster.startNode(target);
}

/** @param {Fault} fault @param {ClusterNode} node */
function isolateNode({ cluster, network }, node) {
  for (const other of cluster.manifest.nodes) network.blockBothDirections(node.node_id, other.node_id);
}

/** Writes 20 MB of questions to an empty room, which makes its shard truncate its log. @param {Host} host */
async function fillShardLog(host) {
  const roomId = await host.createRoom({});
  const excluded_players = Array.from({ length: 10_000 }, (_, index) => `${index}`.padStart(64, 'x'));
  for (let question = 1; question <= 31; question++) {
    await host.sendRequest('PUT', getQuestionPath(roomId, question), { prompt: null, excluded_players });
    await host.pollResource(`${getQuestionPath(roomId, question)}/ruling?wait_ms=5000`);
  }
}

/** Selects `percent` of each node's player connections. @param {Fault} fault @param {number} percent */
function selectPlayerSockets({ cluster, network, random }, percent) {
  return cluster.manifest.nodes.flatMap(({ node_id }) => {
    const sockets = [...network.playerSockets].filter(({ nodeId }) => nodeId === node_id);
    const socketCount = Math.max(MIN_STALLED_CONNECTION_COUNT, Math.ceil((sockets.length * percent) / 100));
    return random.deriveStream(node_id).shuffleItems(sockets).slice(0, socketCount);
  });
}

/** @param {Fault} fault @param {NodeJS.Signals} signal @param {number} durationMs */
async function interruptProxy({ cluster, proxy }, signal, durationMs) {
  const startAt = readClock();
  proxy?.sendSignal(signal);
  await sleep(durationMs);
  await (signal === 'SIGSTOP' ? proxy?.sendSignal('SIGCONT') : proxy?.startProcess());
  for (const { node_id: nodeId } of cluster.manifest.nodes) {
    cluster.recorder.recordEvent({ kind: 'outage', startAt, at: readClock(), nodeId, cause: 'proxy' });
  }
}

/** Confines all nodes to one CPU, which they share with busy processes. @param {Fault} fault */
async function overloadNodes({ cluster, durationMs }) {
  const [, allowedCpus] = /Cpus_allowed_list:\t(.*)/.exec(await readFile('/proc/self/status', 'utf8')) ?? [];
  const [lastCpu] = allowedCpus.split(/[,-]/).slice(-1);
  // taskset fails if a thread ends during the call.
  const setAffinity = (/** @type {string} */ cpus) =>
    Promise.allSettled(cluster.manifest.nodes.map(({ pid }) => runProgram('taskset', ['-apc', cpus, `${pid}`])));
  await setAffinity(lastCpu);
  const busyLoop = ['-c', lastCpu, 'timeout', `${5 + durationMs / 1000}`, 'sh', '-c', 'while :; do :; done'];
  await Promise.allSettled(Array.from({ length: BUSY_PROCESS_COUNT }, () => runProgram('taskset', busyLoop)));
  const restoreAffinity = async () => (await setAffinity(allowedCpus)).every(({ status }) => status === 'fulfilled');
  await waitUntil(restoreAffinity, 'taskset to succeed for every node', 10_000);
}

/** Each action leaves all nodes running; the caller unblocks the routes. @type {Record<string, (fault: Fault) => Promise<void>>} */
export const FAULT_ACTIONS = {
  kill: (fault) => restartNode(fault),
  terminate: (fault) => restartNode(fault, { signal: 'SIGTERM' }),
  async rolling_restart(fault) {
    for (const target of [fault.target, ...fault.others]) {
      await restartNode({ ...fault, target, durationMs: 0 }, { signal: 'SIGTERM' });
      await waitUntilReady(fault.cluster.manifest);
    }
  },
  async drain({ cluster, target }) {
    const command = ['drain', target.node_id, '--cluster', cluster.manifestPath];
    await runProgram(cluster.options.executable, command, { timeout: DRAIN_TIMEOUT_MS });
    await runProgram(cluster.options.executable, [...command, '--cancel'], { timeout: DRAIN_TIMEOUT_MS });
  },
  overload: overloadNodes,
  async stall_clients(fault) {
    selectPlayerSockets(fault, fault.random.drawItem([25, 50, 100])).forEach((socket) => socket.stallConnection());
    await sleep(Math.max(MIN_STALL_MS, fault.durationMs));
  },
  async reset_clients(fault) {
    selectPlayerSockets(fault, fault.random.drawItem([25, 50, 100])).forEach((socket) => socket.resetConnection());
    await sleep(fault.durationMs);
  },
  proxy_pause: (fault) => interruptProxy(fault, 'SIGSTOP', 1.5 * fault.durationMs),
  proxy_kill: (fault) => interruptProxy(fault, 'SIGKILL', fault.durationMs),
  empty_disk: (fault) => restartNode(fault, { disk: 'empty' }),
  async old_disk(fault) {
    await copyDisk(fault);
    await sleep(3000);
    await restartNode(fault, { disk: 'old' });
  },
  async log_truncation({ cluster, target }) {
    await cluster.stopNode(target);
    await Promise.all(cluster.manifest.nodes.map(() => fillShardLog(new Host(cluster.manifest))));
    cluster.startNode(target);
  },
  async kill_all({ cluster, target, others, durationMs }) {
    await cluster.killAllNodes();
    others.forEach((node) => cluster.startNode(node));
    await sleep(durationMs / 2);
    cluster.startNode(target);
  },
  pause: ({ cluster, target, durationMs }) => cluster.pauseNodes([target], () => sleep(durationMs)),
  async short_pauses({ cluster, random, target }) {
    for (let index = 0; index < 6; index++) {
      await cluster.pauseNodes([target], () => sleep(200));
      await sleep(random.drawInteger(50, 600));
    }
  },
  pause_all: ({ cluster, durationMs }) => cluster.pauseNodes(cluster.manifest.nodes, () => sleep(durationMs)),
  async peer_partition(fault) {
    isolateNode(fault, fault.target);
    await sleep(fault.durationMs);
  },
  // Whatever the target decides while it is isolated is never committed.
  async partition_then_kill(fault) {
    isolateNode(fault, fault.target);
    await sleep(1000);
    await restartNode(fault);
    fault.network.resetPeerConnections();
  },
  async one_way_partition({ network, random, target, others, durationMs }) {
    const isOutbound = random.drawBoolean(50);
    for (const { node_id } of others) {
      if (isOutbound) network.blockRoute(target.node_id, node_id);
      else network.blockRoute(node_id, target.node_id);
    }
    await sleep(durationMs);
  },
  // A player's fallback endpoint may be cut off from the primary too.
  async split_partition({ network, target, others: [partner, ...remaining], durationMs }) {
    for (const { node_id } of remaining) {
      for (const node of [target, partner]) network.blockBothDirections(node.node_id, node_id);
    }
    await sleep(10_000 + durationMs);
  },
  async pair_partition({ network, target, others, durationMs }) {
    network.blockBothDirections(target.node_id, others[0].node_id);
    await sleep(durationMs);
  },
  async client_partition({ cluster, network, target: { node_id: nodeId }, durationMs }) {
    const startAt = readClock();
    network.blockBothDirections(nodeId, PLAYERS);
    await sleep(durationMs);
    cluster.recorder.recordEvent({ kind: 'outage', startAt, at: readClock(), nodeId, cause: 'client_partition' });
  },
  async full_partition(fault) {
    isolateNode(fault, fault.target);
    await FAULT_ACTIONS.client_partition(fault);
  },
  async connection_resets({ network, random }) {
    for (let index = 0; index < 4; index++) {
      network.resetPeerConnections();
      await sleep(random.drawInteger(100, 1000));
    }
  },
  // Recent rulings exist on `upToDate` and `target` only. Then `upToDate` is down and `target` has lost them.
  async stale_majority(fault) {
    const { cluster, network, random, target, others } = fault;
    const [upToDate, lagging] = others;
    const disk = random.drawBoolean(50) ? 'old' : 'empty';
    if (disk === 'old') await copyDisk(fault);
    isolateNode(fault, lagging);
    await sleep(5000);
    await Promise.all([cluster.stopNode(upToDate), cluster.stopNode(target)]);
    await replaceDisk(target, disk);
    network.resetPeerConnections();
    network.unblockRoutes();
    cluster.startNode(target);
    await sleep(7000);
    cluster.startNode(upToDate);
  },
};

/** Injects one fault and waits for recovery, so that at most one disk is ever behind. @param {FaultEnvironment} environment @param {string} action */
export async function injectFault(environment, action) {
  const { cluster, network, random } = environment;
  const [target, ...others] = random.shuffleItems(cluster.manifest.nodes);
  const durationMs = random.drawItem([900, 1800, 3000, 5000, 9000]);
  const startAt = readClock();
  console.error(`${(startAt / 1000).toFixed(1)} s: ${action}, target ${target.node_id}, duration ${durationMs} ms`);
  await FAULT_ACTIONS[action]({ ...environment, target, others, durationMs });
  network.unblockRoutes();
  await waitUntilReady(cluster.manifest);
  cluster.recorder.recordEvent({ kind: 'fault', startAt, at: readClock(), action, nodeId: target.node_id });
  await sleep(random.drawInteger(500, 4000));
}
