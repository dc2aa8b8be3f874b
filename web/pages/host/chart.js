import { createElement, createSvgElement, createUserText } from '../shared/dom.js';
import { formatDuration } from '../shared/format.js';
/** @import { PlayerAnswer } from '../../host-client/index.js' */

/**
 * Returns the player whose correct answer arrived first, or `undefined` if a failover made an arrival time unknown.
 * @param {PlayerAnswer[]} answers The accepted answers.
 */
export function findWinnerByArrival(answers) {
  if (answers.some((answer) => getArrivalUs(answer) === undefined)) return undefined;
  return sortByArrival(answers).find((answer) => answer.correct !== false)?.player_id;
}

/**
 * Creates the children of `#chart`: the arrival order, connected to the ranking by reaction time.
 * @param {PlayerAnswer[]} ranking
 * @param {string | null} winner
 * @param {(answer: PlayerAnswer) => Element} createRow The answer's bar is appended to its result.
 */
export function createChart(ranking, winner, createRow) {
  if (ranking.length === 0) return [];
  const arrivals = sortByArrival(ranking);
  const scaleUs = Math.max(1, ...ranking.flatMap((answer) => [answer.reaction_us ?? 0, getArrivalUs(answer) ?? 0]));
  const getAttributes = (/** @type {PlayerAnswer} */ answer) => ({
    class: answer.player_id === winner ? 'winner' : '',
  });
  const connectors = arrivals.map((answer, arrivalIndex) => {
    const [startY, endY] = [arrivalIndex + 0.5, ranking.indexOf(answer) + 0.5];
    return createSvgElement('path', { ...getAttributes(answer), d: `M0 ${startY}C.5 ${startY} .5 ${endY} 1 ${endY}` });
  });
  const arrivalItems = arrivals.map((answer) =>
    createElement('li', getAttributes(answer), ...createArrivalLabel(answer)),
  );
  const rankingItems = ranking.map((answer) => {
    const row = createRow(answer);
    row.append(createBar(answer, scaleUs));
    return createElement('li', getAttributes(answer), row);
  });
  const legend = [
    createElement('span', { class: 'reaction' }),
    'Reaction',
    createElement('span', { class: 'delay' }),
    'Network',
  ];
  return [
    createElement('h3', { class: 'overline arrivals' }, 'Arrival order'),
    createElement(
      'div',
      { class: 'row ranking-heading' },
      createElement('h3', { class: 'overline' }, 'Ranking by reaction time'),
      createElement('small', { class: 'legend' }, ...legend),
    ),
    createElement('ol', { class: 'arrivals', 'aria-label': 'Arrival order' }, ...arrivalItems),
    createSvgElement(
      'svg',
      { class: 'arrivals', viewBox: `0 0 1 ${ranking.length}`, preserveAspectRatio: 'none', 'aria-hidden': 'true' },
      ...connectors,
    ),
    createElement('ol', { class: 'link-list', 'aria-label': 'Ranking' }, ...rankingItems),
  ];
}

/**
 * @param {PlayerAnswer} answer
 * @returns {number | undefined} The time since the question opened.
 */
function getArrivalUs(answer) {
  return answer.evidence.arrival_us ?? undefined;
}

/**
 * Returns a copy of `answers` in arrival order, with unknown arrival times last.
 * @param {PlayerAnswer[]} answers
 */
function sortByArrival(answers) {
  return [...answers].sort(
    (left, right) => (getArrivalUs(left) ?? Number.MAX_VALUE) - (getArrivalUs(right) ?? Number.MAX_VALUE),
  );
}

/** @param {PlayerAnswer} answer */
function createArrivalLabel(answer) {
  const arrivalUs = getArrivalUs(answer);
  const time = arrivalUs === undefined ? 'unknown' : formatDuration(arrivalUs);
  return [createUserText(answer.player_id), createElement('small', { class: 'number' }, time)];
}

/**
 * @param {PlayerAnswer} answer
 * @param {number} scaleUs The duration that spans the full width.
 */
function createBar(answer, scaleUs) {
  const reactionUs = answer.reaction_us ?? 0;
  const durationsUs = { reaction: reactionUs, delay: Math.max(0, (getArrivalUs(answer) ?? 0) - reactionUs) };
  const segments = Object.entries(durationsUs).map(([className, durationUs]) => {
    const segment = createElement('span', { class: className, title: `${className}: ${formatDuration(durationUs)}` });
    segment.style.width = `${(100 * durationUs) / scaleUs}%`;
    return segment;
  });
  return createElement('span', { class: 'bar', 'aria-hidden': 'true' }, ...segments);
}
