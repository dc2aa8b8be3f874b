// Approves every review on a worker thread. A decision's fsync would otherwise block the players that a test simulates.
import { setTimeout as sleep } from 'node:timers/promises';
import { isMainThread, Worker, workerData } from 'node:worker_threads';
import { ReviewQueue } from '../../../examples/prize-show/reviews.js';
import { listPendingReviews } from './installation.js';

const POLL_INTERVAL_MS = 20;

/** @param {string} stateDirectory */
export function startApprover(stateDirectory) {
  return new Worker(new URL(import.meta.url), { workerData: stateDirectory });
}

/** @param {string} stateDirectory */
async function approveReviews(stateDirectory) {
  const queue = new ReviewQueue(stateDirectory);
  for (; ; await sleep(POLL_INTERVAL_MS)) {
    for (const { review_id } of listPendingReviews(stateDirectory)) queue.saveDecision(review_id, 'approve');
  }
}

if (!isMainThread) await approveReviews(workerData);
