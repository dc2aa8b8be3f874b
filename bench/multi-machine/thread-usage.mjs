// Scheduler statistics of processes, from /proc, summed by thread name.
import { readdirSync, readFileSync } from 'node:fs';

/**
 * @typedef {{runMs: number, waitMs: number, switchCount: number}} Usage `waitMs` is the time spent waiting for a core.
 * @typedef {Map<string, Usage & {name: string}>} Sample By thread.
 */

export const MS_PER_CLOCK_TICK = 10;

/** Starts the names of the entries for the whole machine, which are no part of `total`. */
const MACHINE_PREFIX = 'machine ';

/** Ignores that the process or thread has exited. @param {() => void} readProcFiles */
export function runIfAlive(readProcFiles) {
  try {
    readProcFiles();
  } catch (error) {
    if (!['ENOENT', 'ESRCH'].includes(/** @type {NodeJS.ErrnoException} */ (error).code ?? '')) throw error;
  }
}

/** @returns {Record<'busy' | 'idle' | 'disk' | 'stolen', number>} In ms since the boot, summed over all CPUs. */
export function readMachineTimes() {
  const [, user, nice, system, idle, disk, irq, softIrq, stolen] = readFileSync('/proc/stat', 'utf8')
    .split(/ +/, 9)
    .map((tickCount) => Number(tickCount) * MS_PER_CLOCK_TICK);
  return { busy: user + nice + system + irq + softIrq, idle, disk, stolen };
}

/** @returns {Sample} The CPU time of all processes, and the time that the hypervisor took. */
function sampleMachine() {
  const { busy, stolen } = readMachineTimes();
  return new Map(
    Object.entries({ busy, stolen }).map(([name, runMs]) => [
      name,
      { name: MACHINE_PREFIX + name, runMs, waitMs: 0, switchCount: 0 },
    ]),
  );
}

/** @param {number[]} processIds @returns {Sample} Omits threads that exit meanwhile. */
export function sampleThreads(processIds) {
  const sample = sampleMachine();
  /** @param {string} directory */
  function addThread(directory) {
    const [runNanos, waitNanos, switchCount] = readFileSync(`${directory}/schedstat`, 'utf8').split(' ').map(Number);
    const name = readFileSync(`${directory}/comm`, 'utf8')
      .replace(/^C\d Compiler.*/, 'compiler')
      .replace(/[-# ]*(\d.*)?\n/, '');
    sample.set(directory, { name, runMs: runNanos / 1e6, waitMs: waitNanos / 1e6, switchCount });
  }
  for (const directory of processIds.map((processId) => `/proc/${processId}/task`)) {
    runIfAlive(() =>
      readdirSync(directory).forEach((threadId) => runIfAlive(() => addThread(`${directory}/${threadId}`))),
    );
  }
  return sample;
}

/** @param {Sample} first @param {Sample} last @returns {Record<string, Usage>} By thread name, and as `total`. */
export function subtractSamples(first, last) {
  /** @type {Record<string, Usage>} */
  const usageByName = {};
  for (const [threadId, thread] of last) {
    for (const name of thread.name.startsWith(MACHINE_PREFIX) ? [thread.name] : [thread.name, 'total']) {
      const usage = (usageByName[name] ??= { runMs: 0, waitMs: 0, switchCount: 0 });
      for (const field of /** @type {const} */ (['runMs', 'waitMs', 'switchCount'])) {
        usage[field] += thread[field] - (first.get(threadId)?.[field] ?? 0);
      }
    }
  }
  return usageByName;
}
