import { execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { mkdtemp, readFile, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { promisify } from 'node:util';
import { setTimeout as sleep } from 'node:timers/promises';
import { expect } from '@playwright/test';
import { getClusterBasePort } from './ports.js';
/** @import { ChildProcess } from 'node:child_process' */

export const REPOSITORY_DIRECTORY = join(import.meta.dirname, '../../../..');
const MAX_ATTEMPT_COUNT = 100;

/** @typedef {{node_id: string, pid: number, http_url: string, command: string[]}} ClusterNode */

/** A real 3-node cluster, started with `bin/fairbuzz` on free ports. */
export class Cluster {
  apiKey = '';
  /** @type {ClusterNode[]} */
  nodes = [];
  #dataDirectory = '';
  /** @type {ChildProcess[]} */
  #processes = [];
  /** @type {ClusterNode[]} */
  #killedNodes = [];

  async start() {
    this.#dataDirectory = await mkdtemp(join(tmpdir(), 'fairbuzz-browser-'));
    const args = [
      'cluster',
      'start',
      '--nodes',
      '3',
      '--data-dir',
      this.#dataDirectory,
      '--base-port',
      `${getClusterBasePort()}`,
    ];
    const launcher = spawn(join(REPOSITORY_DIRECTORY, 'bin/fairbuzz'), args, {
      stdio: ['ignore', 'ignore', 'inherit'],
    });
    this.#processes.push(launcher);
    // An interrupted run can exit without calling stop().
    process.once('exit', () => this.#processes.forEach((child) => child.kill()));
    const manifestPath = join(this.#dataDirectory, 'cluster.json');
    while (!existsSync(manifestPath)) {
      if (launcher.exitCode !== null) throw new Error(`cluster start exited with code ${launcher.exitCode}`);
      await sleep(100);
    }
    ({ api_key: this.apiKey, nodes: this.nodes } = JSON.parse(await readFile(manifestPath, 'utf8')));
  }

  async stop() {
    await Promise.all(this.#processes.map(stopProcess));
    await rm(this.#dataDirectory, { recursive: true });
  }

  /**
   * Returns the secret of a new API key, which the nodes load within 2 s.
   * @param {string} keyId
   * @param {string[]} options
   */
  async addKey(keyId, ...options) {
    const args = ['keys', 'add', keyId, '--keys-file', join(this.#dataDirectory, 'keys/client-keys.json'), ...options];
    return (await promisify(execFile)(join(REPOSITORY_DIRECTORY, 'bin/fairbuzz'), args)).stdout.trim();
  }

  /** @param {ClusterNode} node */
  killNode(node) {
    process.kill(node.pid, 'SIGKILL');
    this.#killedNodes.push(node);
  }

  async restartKilledNodes() {
    for (const node of this.#killedNodes.splice(0)) {
      const child = spawn(node.command[0], node.command.slice(1), { stdio: 'ignore' });
      this.#processes.push(child);
      await once(child, 'spawn');
      node.pid = /** @type {number} */ (child.pid);
    }
    for (const node of this.nodes) {
      await expect(async () => expect((await fetch(`${node.http_url}/readyz`)).status).toBe(200)).toPass();
    }
  }

  /**
   * Calls the host API on the last running node, and retries after status 202 and 503.
   * @param {string} method
   * @param {string} path Relative to `/v1/`.
   * @param {object} [body]
   * @returns {Promise<any>}
   */
  async callApi(method, path, body) {
    const node = this.nodes.findLast((candidate) => !this.#killedNodes.includes(candidate));
    const headers = { Authorization: `Bearer ${this.apiKey}`, 'Content-Type': 'application/json' };
    for (let attemptCount = 1; ; attemptCount++) {
      const response = await fetch(`${node?.http_url}/v1/${path}`, { method, headers, body: JSON.stringify(body) });
      const text = await response.text();
      if (response.status === 204) return undefined;
      if ([200, 201].includes(response.status)) return JSON.parse(text);
      if (![202, 503].includes(response.status) || attemptCount === MAX_ATTEMPT_COUNT) {
        throw new Error(`${method} /v1/${path} returned status ${response.status}: ${text}`);
      }
      await sleep(200);
    }
  }
}

/** @param {ChildProcess} child */
export async function stopProcess(child) {
  if (child.kill()) await once(child, 'exit');
}
