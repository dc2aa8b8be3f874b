import { createElement, createPlayerLabel, createSvgElement, formatDuration } from './dom.js';

/**
 * A ranking entry with the arrival time from its evidence.
 * @typedef {object} ChartEntry
 * @property {number} rank
 * @property {string} player_id
 * @property {number} reaction_us
 * @property {string | null} choice
 * @property {boolean | null} correct
 * @property {string[]} flags
 * @property {number | null} arrival_us Since the question opened; `null` if a failover made it unknown.
 */

/**
 * Returns a copy of `entries` in arrival order, with unknown arrival times last.
 * @param {ChartEntry[]} entries
 */
export function sortByArrival(entries) {
  return [...entries].sort(
    (left, right) => (left.arrival_us ?? Number.MAX_VALUE) - (right.arrival_us ?? Number.MAX_VALUE),
  );
}

/**
 * Creates the children of `#chart`: the arrival order, connected to the ranking by reaction time.
 * @param {ChartEntry[]} ranking
 * @param {string | null} winner
 */
export function createChart(ranking, winner) {
  if (ranking.length === 0) return [];
  const arrivals = sortByArrival(ranking);
  const scaleUs = Math.max(1, ...ranking.flatMap((entry) => [entry.reaction_us, entry.arrival_us ?? 0]));
  const getAttributes = (/** @type {ChartEntry} */ entry) => ({ class: entry.player_id === winner ? 'winner' : '' });

  const connectors = createSvgElement(
    'svg',
    { viewBox: `0 0 1 ${ranking.length}`, preserveAspectRatio: 'none', 'aria-hidden': 'true' },
    ...arrivals.map((entry, arrivalIndex) => {
      const [startY, endY] = [arrivalIndex + 0.5, ranking.indexOf(entry) + 0.5];
      return createSvgElement('path', { ...getAttributes(entry), d: `M0 ${startY}C.5 ${startY} .5 ${endY} 1 ${endY}` });
    }),
  );
  connectors.style.setProperty('--row-count', `${ranking.length}`);

  return [
    createElement('h3', { class: 'overline' }, 'Arrival order'),
    createElement('h3', { class: 'overline ranking-heading' }, 'Ranking by reaction time'),
    createElement(
      'ol',
      { 'aria-label': 'Arrival order' },
      ...arrivals.map((entry) => createElement('li', getAttributes(entry), ...createArrivalLabel(entry))),
    ),
    connectors,
    createElement(
      'ol',
      { 'aria-label': 'Ranking' },
      ...ranking.map((entry) =>
        createElement(
          'li',
          getAttributes(entry),
          createRankLabel(entry),
          createBar(entry, scaleUs),
          createAnnotations(entry),
        ),
      ),
    ),
    createElement(
      'small',
      { class: 'legend' },
      createElement('span', { class: 'reaction' }),
      'Reaction',
      createElement('span', { class: 'delay' }),
      'Delivery delay',
    ),
  ];
}

/** @param {ChartEntry} entry */
function createArrivalLabel(entry) {
  const arrival = entry.arrival_us === null ? 'unknown' : formatDuration(entry.arrival_us);
  return [createPlayerLabel(entry.player_id), createElement('small', { class: 'number' }, arrival)];
}

/** @param {ChartEntry} entry */
function createRankLabel(entry) {
  return createElement(
    'div',
    { class: 'entry-label' },
    createElement('span', { class: 'number' }, `${entry.rank}.`),
    createPlayerLabel(entry.player_id),
    createElement('span', { class: 'number' }, formatDuration(entry.reaction_us)),
  );
}

/** @param {ChartEntry} entry */
function createAnnotations({ correct, choice, flags }) {
  const annotations = createElement('small', { class: 'entry-label' });
  if (correct !== null) {
    const [symbol, severity, title] = correct ? ['✓', 'success', 'Correct'] : ['✗', 'failure', 'Incorrect'];
    annotations.append(createElement('span', { class: 'number', 'data-severity': severity, title }, symbol));
  }
  if (choice !== null) annotations.append(createElement('span', { class: 'truncated', dir: 'auto' }, choice));
  for (const flag of flags) {
    const attributes = { class: 'truncated', 'data-severity': 'warning', title: flag };
    annotations.append(createElement('span', attributes, `⚑ ${flag.replaceAll('_', ' ')}`));
  }
  return annotations;
}

/**
 * @param {ChartEntry} entry
 * @param {number} scaleUs The duration that spans the full width.
 */
function createBar(entry, scaleUs) {
  const durationsUs = { reaction: entry.reaction_us, delay: Math.max(0, (entry.arrival_us ?? 0) - entry.reaction_us) };
  const segments = Object.entries(durationsUs).map(([className, durationUs]) => {
    const segment = createElement('span', { class: className, title: `${className}: ${formatDuration(durationUs)}` });
    segment.style.width = `${(100 * durationUs) / scaleUs}%`;
    return segment;
  });
  return createElement('div', { class: 'bar' }, ...segments);
}
