// Child processes that write to a log file and end with this process.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { openSync } from 'node:fs';

/** @typedef {{child: import('node:child_process').ChildProcess, exited: Promise<unknown[]>}} StartedProcess */

/**
 * @param {string[]} command @param {string} logPath
 * @param {boolean} [hasPipes] Whether the standard input and output are pipes.
 * @returns {StartedProcess}
 */
export function startProcess(command, logPath, hasPipes = false) {
  const log = openSync(logPath, 'a');
  const child = spawn(command[0], command.slice(1), {
    stdio: hasPipes ? ['pipe', 'pipe', log] : ['ignore', log, log],
    env: { ...process.env, NODE_ENV: 'production' },
  });
  process.setMaxListeners(0).once('exit', () => child.kill('SIGKILL'));
  return { child, exited: once(child, 'exit') };
}
