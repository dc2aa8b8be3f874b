// Scheduler statistics of processes, from /proc, summed by thread name.
import { readdirSync, readFileSync } from 'node:fs';

/**
 * @typedef {{runMs: number, waitMs: number, switchCount: number}} Usage `waitMs` is the time spent waiting for a core.
 * @typedef {Map<string, Usage & {name: string}>} Sample By thread ID.
 */

/** @param {number[]} processIds @returns {Sample} Omits threads that exit meanwhile. */
export function sampleThreads(processIds) {
  /** @type {Sample} */
  const sample = new Map();
  for (const processId of processIds) {
    for (const threadId of readdirSync(`/proc/${processId}/task`)) {
      const directory = `/proc/${processId}/task/${threadId}`;
      try {
        const [runNanos, waitNanos, switchCount] = readFileSync(`${directory}/schedstat`, 'utf8')
          .split(' ')
          .map(Number);
        const name = readFileSync(`${directory}/comm`, 'utf8').replace(/[-# ]*(\d.*)?\n/, '');
        sample.set(threadId, { name, runMs: runNanos / 1e6, waitMs: waitNanos / 1e6, switchCount });
      } catch (error) {
        if (!['ENOENT', 'ESRCH'].includes(/** @type {NodeJS.ErrnoException} */ (error).code ?? '')) throw error;
      }
    }
  }
  return sample;
}

/** @param {Sample} first @param {Sample} last @returns {Record<string, Usage>} By thread name, and as `total`. */
export function subtractSamples(first, last) {
  /** @type {Record<string, Usage>} */
  const usageByName = {};
  for (const [threadId, thread] of last) {
    for (const name of [thread.name, 'total']) {
      const usage = (usageByName[name] ??= { runMs: 0, waitMs: 0, switchCount: 0 });
      for (const field of /** @type {const} */ (['runMs', 'waitMs', 'switchCount'])) {
        usage[field] += thread[field] - (first.get(threadId)?.[field] ?? 0);
      }
    }
  }
  return usageByName;
}
