// Starts a baseline as one process for each CPU and describes it in a manifest for `fairbuzz load --cluster`.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';

const PING_INTERVAL_MS = 2000;
const START_TIMEOUT_MS = 30_000;
const HOST = '127.0.0.1';

/** @type {Record<string, string[]>} */
export const BASELINE_COMMANDS = {
  // A larger young generation keeps most scavenges out of a burst.
  'socket.io': [process.execPath, '--max-semi-space-size=64', join(import.meta.dirname, 'socket-io/server.mjs')],
};

/**
 * @param {string} name A key of BASELINE_COMMANDS.
 * @param {string} address @param {number} port
 * @returns {string[]}
 */
export function buildBaselineCommand(name, address, port) {
  return [...BASELINE_COMMANDS[name], address, String(port), String(PING_INTERVAL_MS)];
}

/** @param {import("node:child_process").ChildProcess} child @param {string} httpUrl @returns {Promise<void>} */
async function waitUntilReady(child, httpUrl) {
  const deadlineMs = performance.now() + START_TIMEOUT_MS;
  while (child.exitCode === null && performance.now() < deadlineMs) {
    await sleep(200);
    const response = await fetch(`${httpUrl}/readyz`).catch(() => null);
    if (response?.ok && child.exitCode === null) return;
  }
  throw new Error(`${httpUrl} did not become ready: exitCode=${child.exitCode}`);
}

/**
 * @param {string} name A key of BASELINE_COMMANDS.
 * @param {number[]} cpus @param {number} basePort @param {string} directory
 * @returns {Promise<{manifestPath: string, stopProcesses: () => Promise<void>}>}
 */
export async function startBaseline(name, cpus, basePort, directory) {
  const servers = cpus.map((cpu, index) => {
    const port = basePort + 2 * index;
    const command = ['taskset', '-c', String(cpu), ...buildBaselineCommand(name, HOST, port)];
    const child = spawn(command[0], command.slice(1), {
      stdio: 'inherit',
      env: { ...process.env, NODE_ENV: 'production' },
    });
    const node = {
      node_id: `n${port}`,
      pid: child.pid,
      http_url: `http://${HOST}:${port}`,
      data_dir: directory,
      command,
    };
    return { child, node, exited: once(child, 'exit') };
  });
  const killProcesses = () => servers.forEach(({ child }) => child.kill());
  process.once('exit', killProcesses);
  await Promise.all(servers.map(({ child, node }) => waitUntilReady(child, node.http_url)));
  const manifestPath = join(directory, 'cluster.json');
  await writeFile(manifestPath, JSON.stringify({ api_key: 'unused', nodes: servers.map(({ node }) => node) }));
  return {
    manifestPath,
    async stopProcesses() {
      process.off('exit', killProcesses);
      killProcesses();
      await Promise.all(servers.map(({ exited }) => exited));
    },
  };
}
