import { callApi } from './api.js';
import { createChart, sortByArrival } from './chart.js';
import { createElement, formatDuration, getElement } from './dom.js';
/** @import { ChartEntry } from './chart.js' */

/** Each charted entry costs one request for its evidence. */
const MAX_CHART_ENTRY_COUNT = 20;
const LONG_POLL_MS = 10_000;

/** @typedef {{question: number, winner: string | null, ranked_count: number, ranking: ChartEntry[]}} Result */

/**
 * Waits for the ruling, and adds the arrival time to each of its first entries.
 * @param {string} questionPath
 * @returns {Promise<Result>}
 */
export async function fetchResult(questionPath) {
  /** @type {Result | undefined} */
  let ruling;
  while (!ruling)
    ruling = await callApi('GET', `${questionPath}/ruling?wait_ms=${LONG_POLL_MS}&limit=${MAX_CHART_ENTRY_COUNT}`);
  const entries = ruling.ranking.map(async (entry) => ({
    ...entry,
    arrival_us: await fetchArrivalUs(questionPath, entry.player_id),
  }));
  return { ...ruling, ranking: await Promise.all(entries) };
}

/** @param {number} question 0 if the room has no question yet. */
export function showPendingResult(question) {
  getElement('result-question').textContent = question > 0 ? `Question ${question}` : 'Result';
  getElement('result-title').textContent = question > 0 ? 'Collecting answers…' : 'No question yet';
  getElement('result-detail').textContent =
    question > 0 ? '' : 'Share a join link with each player, then open a question.';
  getElement('chart').replaceChildren();
}

/** @param {Result} result */
export function showResult({ winner, ranking, ranked_count: rankedCount }) {
  const winningEntry = ranking.find((entry) => entry.player_id === winner);
  const title = getElement('result-title');
  if (winner === null) title.textContent = rankedCount === 0 ? 'No accepted answers' : 'No correct answers';
  else
    title.replaceChildren(
      createElement('bdi', {}, winner),
      winningEntry ? ` won in ${formatDuration(winningEntry.reaction_us)}` : ' won',
    );

  const detail = getElement('result-detail');
  const firstArrival = sortByArrival(ranking).find((entry) => entry.correct !== false);
  if (rankedCount > ranking.length) {
    detail.textContent = `The fastest ${ranking.length} of ${rankedCount.toLocaleString('en')} answers.`;
  } else if (firstArrival && firstArrival !== winningEntry && ranking.every((entry) => entry.arrival_us !== null)) {
    detail.replaceChildren('By arrival order, ', createElement('bdi', {}, firstArrival.player_id), ' would have won.');
  }
  getElement('chart').replaceChildren(...createChart(ranking, winner));
}

/**
 * @param {string} questionPath
 * @param {string} playerId
 * @returns {Promise<number | null>}
 */
async function fetchArrivalUs(questionPath, playerId) {
  // Browsers remove dot segments from a URL path, also when they are percent-encoded.
  if (playerId === '.' || playerId === '..') return null;
  const { evidence } = await callApi('GET', `${questionPath}/answers/${encodeURIComponent(playerId)}`);
  return evidence.arrival_us ?? null;
}
