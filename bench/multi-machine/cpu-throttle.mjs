// Takes half of each of this process's CPUs from all other programs, as a busy host does from a virtual machine.
import { readFileSync } from 'node:fs';
import { startProcess } from './processes.mjs';

const SLICE_MS = 2;
const SPIN_SCRIPT = `const word = new Int32Array(new SharedArrayBuffer(4));
for (;; Atomics.wait(word, 0, 0, ${SLICE_MS})) for (const end = performance.now() + ${SLICE_MS}; performance.now() < end;);`;

function listAllowedCpus() {
  const ranges = /Cpus_allowed_list:\s*(\S+)/.exec(readFileSync('/proc/self/status', 'utf8'))?.[1] ?? '';
  return ranges.split(',').flatMap((range) => {
    const [first, last = first] = range.split('-').map(Number);
    return Array.from({ length: last - first + 1 }, (_, index) => first + index);
  });
}

/**
 * Needs permission for real-time scheduling.
 * @param {string} logPath @returns {import('./processes.mjs').StartedProcess[]}
 */
export function startCpuThrottle(logPath) {
  return listAllowedCpus().map((cpu) =>
    startProcess(['taskset', '-c', `${cpu}`, 'chrt', '--fifo', '1', process.execPath, '-e', SPIN_SCRIPT], logPath),
  );
}
