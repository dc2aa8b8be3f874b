import { spawn } from 'node:child_process';
import { closeSync, existsSync, openSync, readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { readClock, waitUntil } from './time.js';

/** @typedef {{node_id: string, pid: number, http_url: string, data_dir: string, command: string[]}} ClusterNode */
/** @typedef {{api_key: string, nodes: ClusterNode[]}} Manifest */

const BUILD_TIMEOUT_MS = 600_000;
const NODE_TIMEOUT_MS = 90_000;

/** A zombie counts as ended once its last thread has released the sockets. @param {number} pid */
export function isRunning(pid) {
  try {
    return !/State:\tZ.*Threads:\t1\n/s.test(readFileSync(`/proc/${pid}/status`, 'utf8'));
  } catch {
    return false;
  }
}

/** Returns false also if a thread ends during the call. @param {number} pid */
function isPaused(pid) {
  try {
    const readStatus = (/** @type {string} */ threadId) => readFileSync(`/proc/${pid}/task/${threadId}/status`, 'utf8');
    return readdirSync(`/proc/${pid}/task`).every((threadId) => readStatus(threadId).includes('State:\tT'));
  } catch {
    return false;
  }
}

/** @param {Manifest} manifest */
export async function waitUntilReady({ nodes }) {
  for (const node of nodes) {
    const isReady = () =>
      fetch(`${node.http_url}/readyz`, { signal: AbortSignal.timeout(2000) }).then(
        ({ ok }) => ok,
        () => false,
      );
    await waitUntil(isReady, `/readyz of ${node.node_id}`, NODE_TIMEOUT_MS, 100);
  }
}

/** The processes of a local cluster, controlled through `cluster start` and its manifest. */
export class Cluster {
  /** @type {Manifest} */
  manifest = { api_key: '', nodes: [] };
  /** @type {import('node:child_process').ChildProcess | undefined} */
  launcher;
  /** @type {Set<number | undefined>} */
  #stoppedPids = new Set();

  /**
   * @param {{executable: string, outputDirectory: string, nodeCount: number, basePort: number}} options
   * @param {import('./history.js').Recorder} recorder
   */
  constructor(options, recorder) {
    this.options = options;
    this.recorder = recorder;
    this.directory = join(options.outputDirectory, 'cluster');
    this.manifestPath = join(this.directory, 'cluster.json');
  }

  async startLauncher() {
    const { executable, nodeCount, basePort } = this.options;
    const previousPid = this.manifest.nodes[0]?.pid;
    const flags = ['--nodes', `${nodeCount}`, '--data-dir', this.directory, '--base-port', `${basePort}`];
    const launcher = this.#spawnProcess([executable, 'cluster', 'start', ...flags], 'launcher');
    this.launcher = launcher;
    const readNewManifest = () => {
      if (launcher.exitCode !== null)
        throw new Error(`cluster start exited with ${launcher.exitCode}; see launcher.log`);
      const manifest = existsSync(this.manifestPath) && JSON.parse(readFileSync(this.manifestPath, 'utf8'));
      return manifest && manifest.nodes[0].pid !== previousPid && manifest;
    };
    this.manifest = await waitUntil(readNewManifest, 'cluster.json', BUILD_TIMEOUT_MS);
  }

  async stopLauncher() {
    this.launcher?.kill('SIGTERM');
    await waitUntil(() => !isRunning(this.launcher?.pid ?? 0), 'the exit of the launcher', NODE_TIMEOUT_MS);
  }

  /** Takes effect at each node's next start. @param {import('./network.js').Network} network */
  async routePeersThrough(network) {
    for (const source of this.manifest.nodes) {
      for (const target of this.manifest.nodes.filter((node) => node !== source)) {
        const peerPort = Number(new URL(target.http_url).port) + 1;
        const proxyPort = await network.startProxy(source.node_id, target.node_id, peerPort);
        source.command.push('--peer-route', `${target.node_id}=127.0.0.1:${proxyPort}`);
      }
    }
  }

  /** @param {ClusterNode} node @param {NodeJS.Signals} signal */
  async stopNode(node, signal = 'SIGKILL') {
    const startAt = readClock();
    this.#stoppedPids.add(node.pid);
    if (isRunning(node.pid)) process.kill(node.pid, signal);
    await waitUntil(() => !isRunning(node.pid), `the exit of ${node.node_id}`, NODE_TIMEOUT_MS);
    this.recorder.recordEvent({ kind: 'outage', startAt, at: readClock(), nodeId: node.node_id, cause: 'kill' });
  }

  /** @param {ClusterNode[]} nodes @param {() => Promise<unknown>} runWhilePaused */
  async pauseNodes(nodes, runWhilePaused) {
    const startAt = readClock();
    nodes.forEach(({ pid }) => process.kill(pid, 'SIGSTOP'));
    try {
      await waitUntil(() => nodes.every(({ pid }) => isPaused(pid)), 'the effect of SIGSTOP', NODE_TIMEOUT_MS, 1);
      await runWhilePaused();
    } finally {
      for (const { pid, node_id } of nodes) {
        process.kill(pid, 'SIGCONT');
        this.recorder.recordEvent({ kind: 'outage', startAt, at: readClock(), nodeId: node_id, cause: 'pause' });
      }
    }
  }

  /** @param {ClusterNode} node @param {string[]} extraArguments */
  startNode(node, extraArguments = []) {
    const child = this.#spawnProcess([...node.command, ...extraArguments], node.node_id);
    node.pid = /** @type {number} */ (child.pid);
    child.on('exit', (code, signal) => {
      if (this.#stoppedPids.has(child.pid)) return;
      const detail = `${node.node_id} exited unexpectedly with ${code ?? signal}`;
      this.recorder.recordEvent({ kind: 'failure', at: readClock(), detail });
    });
  }

  async killAllNodes() {
    await Promise.all(this.manifest.nodes.map((node) => this.stopNode(node)));
  }

  async restartAllNodes() {
    await this.killAllNodes();
    this.manifest.nodes.forEach((node) => this.startNode(node));
    await waitUntilReady(this.manifest);
  }

  /** @param {string[]} command @param {string} logName */
  #spawnProcess([program, ...args], logName) {
    const log = openSync(join(this.options.outputDirectory, `${logName}.log`), 'a');
    const child = spawn(program, args, { cwd: '/', stdio: ['ignore', log, log] });
    closeSync(log);
    return child;
  }
}
