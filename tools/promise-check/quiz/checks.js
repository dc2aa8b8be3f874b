// Compares what hosts and players got in scored games with the model's grades, winners and standings.
import { isDeepStrictEqual } from 'node:util';
import { runChecks } from '../checks/index.js';
import { isRetryable } from '../host.js';
import { gradeAnswers } from './grading.js';
import { listGames, listPossibleStates, parsePath } from './model.js';
import { computeOutcome } from './scoring.js';

/**
 * @import {HistoryEvent, Json} from '../history.js'
 * @import {Expect} from '../checks/model.js'
 * @import {GameHistory} from './model.js'
 * @typedef {{games: GameHistory[], events: HistoryEvent[]}} QuizModel
 */

const PLAYER_TOP_COUNT = 3;

/** Returns whether `actual` has every field of `expected`. Arrays need equal lengths. @param {Json} actual @param {Json} expected @returns {boolean} */
function matchesFields(actual, expected) {
  if (typeof expected !== 'object' || expected === null) return isDeepStrictEqual(actual, expected);
  if (Array.isArray(expected) && actual?.length !== expected.length) return false;
  return Object.entries(expected).every(([name, value]) => matchesFields(actual?.[name], value));
}

/** @param {Expect} expect @param {string} subject @param {Json} actual @param {Json[]} candidates */
function expectOneOf(expect, subject, actual, candidates) {
  expect(
    candidates.some((candidate) => matchesFields(actual, candidate)),
    () => `${subject}: got ${JSON.stringify(actual)}, expected one of ${JSON.stringify(candidates.slice(-2))}`,
  );
}

/** @param {GameHistory[]} games */
function listReplies(games) {
  return games.flatMap((game) =>
    game.requests
      .filter(({ status }) => status === 200 || status === 201)
      .map((reply) => ({ game, reply, subject: `${reply.path} at ${reply.at}`, ...parsePath(reply.path) })),
  );
}

/** @param {GameHistory[]} games @param {string[]} types */
function listFrames(games, ...types) {
  return games.flatMap((game) =>
    game.frames
      .filter(({ frame }) => types.includes(frame.type))
      .map(({ at, playerId, frame }) => {
        const subject = `${game.path} ${playerId} at ${at}`;
        return { subject, playerId, frame, states: listPossibleStates(game, { at }) };
      }),
  );
}

/** @type {{name: string, subject: string, run(model: QuizModel, expect: Expect): void}[]} */
const QUIZ_CHECKS = [
  {
    name: 'Q1 games_complete',
    subject: 'requests succeeded or could be retried, and no step timed out',
    run({ games, events }, expect) {
      for (const { detail } of events.filter((event) => event.kind === 'failure')) expect(false, () => detail);
      for (const { path, status, body } of games.flatMap(({ requests }) => requests)) {
        // The reader may ask for the outcome of a question that is not yet ruled.
        const isEarly = path.endsWith('/outcome') && ['question_not_found', 'question_open'].includes(body.code);
        expect(status < 300 || isRetryable(status) || isEarly, () => `${path}: ${status} ${JSON.stringify(body)}`);
      }
    },
  },
  {
    name: 'Q2 rulings_are_graded',
    subject: 'rulings had the grades and the winner of their answer key',
    run({ games }, expect) {
      for (const { path, states } of games) {
        for (const state of states.at(-1)?.questions ?? []) {
          const { question, body, ruling } = state;
          const ranking = gradeAnswers(body, ruling.ranking).map((correct) => ({ correct }));
          const { winner } = computeOutcome({ ...state, judgements: [] });
          expectOneOf(expect, `${path} question ${question}`, ruling, [{ winner, ranking }]);
        }
      }
    },
  },
  {
    name: 'Q3 outcomes_follow_judgements',
    subject: 'outcomes and judgements named the current winner',
    run({ games }, expect) {
      for (const { game, reply, subject, item, route } of listReplies(games)) {
        if (route !== 'outcome' && !(route && reply.method === 'PUT')) continue;
        const questionStates = listPossibleStates(game, reply).flatMap(({ questions }) => questions[+item - 1] ?? []);
        // A judgement's reply holds the outcome after it.
        const candidates = questionStates.slice(route === 'outcome' ? 0 : -1).map((state) => {
          const { winner, voided } = computeOutcome(state);
          const judgements = state.judgements.map(({ kind }) => ({ kind }));
          return route === 'outcome' ? { winner, voided, judgements } : { winner, voided };
        });
        expectOneOf(expect, subject, reply.body, candidates);
      }
    },
  },
  {
    name: 'Q4 standings_are_current',
    subject: 'pages of standings had every earlier ruling and judgement, and nothing withheld',
    run({ games }, expect) {
      for (const { game, reply, subject, collection, item } of listReplies(games)) {
        if (collection !== 'standings') continue;
        const candidates = listPossibleStates(game, reply).map(({ page: { getStanding, ...page } }) =>
          item ? { ...page, standings: [getStanding(item)] } : page,
        );
        expectOneOf(expect, subject, reply.body, candidates);
      }
    },
  },
  {
    name: 'Q5 players_get_true_standings',
    subject: 'standings frames had the totals of their version, and nothing withheld',
    run({ games }, expect) {
      for (const { subject, playerId, frame, states } of listFrames(games, 'standings')) {
        const selectFields = (/** @type {Json} */ { rank, points }) => ({ rank, points });
        const candidates = states.map(({ page: { getStanding, standings, ...version } }) => ({
          ...version,
          top: standings
            .slice(0, PLAYER_TOP_COUNT)
            .map((entry) => ({ player_id: entry.player_id, ...selectFields(entry) })),
          you: selectFields(getStanding(playerId)),
        }));
        expectOneOf(expect, subject, frame, candidates);
      }
    },
  },
  {
    name: 'Q6 players_get_true_winners',
    subject: 'ruling and outcome frames had the winner of their version, and followed the release',
    run({ games }, expect) {
      for (const { subject, frame, states } of listFrames(games, 'ruling', 'outcome')) {
        const state = states.at(-1)?.questions[frame.question - 1];
        const judgements = state?.judgements.slice(0, frame.judgement_count ?? 0) ?? [];
        const candidates = state?.isPublished ? [{ winner: computeOutcome({ ...state, judgements }).winner }] : [];
        expectOneOf(expect, subject, frame, candidates);
      }
    },
  },
];

/** @param {HistoryEvent[]} events */
export function checkQuizHistory(events) {
  return runChecks(QUIZ_CHECKS, { games: listGames(events), events });
}
