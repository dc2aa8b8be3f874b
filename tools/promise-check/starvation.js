// Measures, from the kernel's counters and not the node's own, when the machine kept a node's gateway from running.
import { readdirSync, readFileSync } from 'node:fs';
import { readClock } from './time.js';

const SAMPLE_INTERVAL_MS = 50;
const THREAD_SCAN_INTERVAL_MS = 1000;
/** A shorter wait is normal scheduling, for which a node must leave slack. */
const MIN_STARVATION_MS = 30;

class StarvationMeter {
  /** Each gateway thread's total time in a run queue, by its directory. @type {Map<string, number>} */
  #runDelaysMs = new Map();
  #scannedAt = -Infinity;

  /**
   * Returns the longest time for which a gateway thread could not run since the previous call.
   * @param {number} pid @param {number} elapsedMs The time since that call.
   */
  measureStarvationMs(pid, elapsedMs) {
    try {
      if (readFileSync(`/proc/${pid}/status`, 'utf8').includes('State:\tT')) return elapsedMs;
      if (readClock() - this.#scannedAt > THREAD_SCAN_INTERVAL_MS) this.#findGatewayThreads(pid);
      let starvationMs = 0;
      for (const [directory, previousMs] of this.#runDelaysMs) {
        const runDelayMs = readRunDelayMs(directory);
        this.#runDelaysMs.set(directory, runDelayMs);
        starvationMs = Math.max(starvationMs, runDelayMs - previousMs);
      }
      return starvationMs;
    } catch {
      // The process or one of its threads has ended.
      this.#runDelaysMs.clear();
      this.#scannedAt = -Infinity;
      return 0;
    }
  }

  /** @param {number} pid */
  #findGatewayThreads(pid) {
    this.#scannedAt = readClock();
    for (const directory of readdirSync(`/proc/${pid}/task`).map((threadId) => `/proc/${pid}/task/${threadId}`)) {
      if (!this.#runDelaysMs.has(directory) && readFileSync(`${directory}/comm`, 'utf8').startsWith('gateway-')) {
        this.#runDelaysMs.set(directory, readRunDelayMs(directory));
      }
    }
  }
}

/** @param {string} threadDirectory */
function readRunDelayMs(threadDirectory) {
  return Number(readFileSync(`${threadDirectory}/schedstat`, 'utf8').split(' ')[1]) / 1e6;
}

/** Records `starvation` events until the process exits. @param {import('./cluster.js').Cluster} cluster */
export function monitorStarvation({ manifest, recorder }) {
  for (const node of manifest.nodes) {
    const meter = new StarvationMeter();
    let sampledAt = readClock();
    setInterval(() => {
      const at = readClock();
      const durationMs = meter.measureStarvationMs(node.pid, at - sampledAt);
      // The kernel adds a wait to the counter when it ends.
      const startAt = sampledAt - durationMs;
      if (durationMs >= MIN_STARVATION_MS) {
        recorder.recordEvent({ kind: 'starvation', startAt, at, nodeId: node.node_id, durationMs });
      }
      sampledAt = at;
    }, SAMPLE_INTERVAL_MS).unref();
  }
}
