// Replays the writes of each scored game in a history, and yields the states that a read may return.
import { isRetryable } from '../host.js';
import { computeStandings } from './scoring.js';

/**
 * @import {HistoryEvent, HttpEvent, Json} from '../history.js'
 * @import {QuestionState} from './scoring.js'
 * @typedef {{startAt: number, at: number, questions: QuestionState[], page: ReturnType<typeof computeStandings>}} GameState
 *   It took effect between `startAt` and `at`.
 * @typedef {{path: string, requests: HttpEvent[], states: GameState[],
 *   frames: {at: number, playerId: string, frame: Json}[]}} GameHistory
 */

/** By route. @type {Record<string, string>} */
const JUDGEMENT_KINDS = { void: 'void', disqualifications: 'disqualification', regrades: 'regrade' };

/** Splits `/v1/rooms/ID/questions/3/regrades/1`, or another path of a room or a show. @param {string} path */
export function parsePath(path) {
  const segments = path.split('?')[0].split('/');
  const [collection, item, route, argument] = segments.slice(4).map(decodeURIComponent);
  return { gamePath: segments.slice(0, 4).join('/'), collection, item, route, argument };
}

/** Merges the attempts of each write to a question. `at` is infinite without a definite reply. @param {HttpEvent[]} requests */
function listWrites(requests) {
  /** @type {Map<string, HttpEvent>} */
  const writes = new Map();
  for (const attempt of requests.filter(({ method, path }) => method !== 'GET' && path.includes('/questions/'))) {
    const { startAt } = writes.get(attempt.path) ?? attempt;
    writes.set(attempt.path, { ...attempt, startAt, at: isRetryable(attempt.status) ? Infinity : attempt.at });
  }
  return [...writes.values()];
}

/** @param {HttpEvent[]} requests @param {string} questionPath */
function listUnrankedAnswers(requests, questionPath) {
  return requests
    .filter(({ path, body }) => path.startsWith(`${questionPath}/answers/`) && body.status === 'unranked')
    .map(({ path, body }) => ({ player_id: parsePath(path).argument, ...body.evidence }))
    .sort((first, second) => first.reaction_us - second.reaction_us);
}

/** @param {HttpEvent[]} requests */
function replayWrites(requests) {
  /** @type {QuestionState[]} */
  let questions = [];
  const states = [{ startAt: -Infinity, at: -Infinity, questions, page: computeStandings([]) }];
  for (const { path, request, startAt, at } of listWrites(requests)) {
    const { item, route, argument } = parsePath(path);
    const question = Number(item);
    const previous = questions[question - 1];
    questions = [...questions];
    let effectAt = at;
    if (route === 'release') {
      questions[question - 1] = { ...previous, isPublished: true };
    } else if (route) {
      const kind = JUDGEMENT_KINDS[route];
      const judgement = { kind, playerId: kind === 'disqualification' ? argument : undefined, request };
      questions[question - 1] = { ...previous, judgements: [...previous.judgements, judgement] };
    } else {
      const read = requests.find((other) => other.path.startsWith(`${path}/ruling`) && other.status === 200);
      if (!read) break;
      effectAt = read.at;
      const answers = { ruling: read.body, unrankedAnswers: listUnrankedAnswers(requests, path) };
      questions.push({ question, body: request, ...answers, judgements: [], isPublished: !request.publish });
    }
    states.push({ startAt, at: effectAt, questions, page: computeStandings(questions) });
  }
  return states;
}

/** @param {HistoryEvent[]} events @returns {GameHistory[]} */
export function listGames(events) {
  const allRequests = events.filter((event) => event.kind === 'http');
  const owners = new Map(
    events.filter((event) => event.kind === 'connect').map((event) => [event.connectionId, event]),
  );
  const paths = new Set(
    allRequests.filter(({ request }) => request?.points).map(({ path }) => parsePath(path).gamePath),
  );
  return [...paths].map((path) => {
    const requests = allRequests.filter((request) => request.path.startsWith(`${path}/`));
    const frames = events.flatMap((event) => {
      if (event.kind !== 'received') return [];
      const owner = owners.get(event.connectionId);
      return owner?.roomId === path ? [{ ...event, playerId: owner.playerId }] : [];
    });
    return { path, requests, frames, states: replayWrites(requests) };
  });
}

/**
 * Returns the states that may have been current at some time from `startAt` to `at`.
 * @param {GameHistory} game @param {{startAt?: number, at: number}} observation Without `startAt`, it may be of any age.
 */
export function listPossibleStates({ states }, { startAt = -Infinity, at }) {
  return states.filter((state, index) => state.startAt <= at && (states[index + 1]?.at ?? Infinity) >= startAt);
}
