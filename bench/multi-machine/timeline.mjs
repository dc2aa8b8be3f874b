// What a machine's CPUs do in each step of each round.
import { readFileSync } from 'node:fs';
import { waitForRound } from './plan.mjs';
import { MS_PER_CLOCK_TICK, readMachineTimes, runIfAlive } from './thread-usage.mjs';

export const STEP_MS = 100;
const STEP_COUNT = 40;

/**
 * `user` and `kernel` are those of the measured processes, and `other` is that of all others and of interrupts.
 * `disk` is idle time with a disk request pending, and `stolen` is the time that the hypervisor took.
 */
export const ACTIVITIES = /** @type {const} */ (['user', 'kernel', 'other', 'disk', 'stolen', 'idle']);

/** @typedef {Record<(typeof ACTIVITIES)[number], number>} Step In ms, summed over all CPUs. */

/** @param {number[]} processIds @returns {Step} The totals so far. */
function sampleActivities(processIds) {
  const { busy, ...times } = readMachineTimes();
  let [user, kernel] = [0, 0];
  for (const processId of processIds) {
    runIfAlive(() => {
      const fields = readFileSync(`/proc/${processId}/stat`, 'utf8').split(') ')[1].split(' ');
      user += Number(fields[11]) * MS_PER_CLOCK_TICK;
      kernel += Number(fields[12]) * MS_PER_CLOCK_TICK;
    });
  }
  return { user, kernel, other: busy - user - kernel, ...times };
}

/**
 * @param {import('./plan.mjs').Plan} plan @param {number} startMs @param {() => number[]} listProcessIds
 * @returns {Promise<Step[][]>} For each round, the totals at its start and at the end of each step.
 */
export async function recordTimelines(plan, startMs, listProcessIds) {
  const stepCount = Math.min(STEP_COUNT, plan.workload.round_interval_ms / STEP_MS);
  const timelines = [];
  for (let round = 1; round <= plan.workload.rounds; round++) {
    const samples = [];
    for (let index = 0; index <= stepCount; index++) {
      await waitForRound(plan, startMs + index * STEP_MS, round);
      samples.push(sampleActivities(listProcessIds()));
    }
    timelines.push(samples);
  }
  return timelines;
}
