import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkQuizHistory } from '../quiz/checks.js';
import { foldText, parseNumber } from '../quiz/grading.js';

/** @import {Json} from '../history.js' */

const ROOM_PATH = '/v1/rooms/r';

/** @param {number} judgement_count @param {[string, number][]} totals */
function createPage(judgement_count, ...totals) {
  const standings = totals.map(([player_id, points], index) => {
    const count = Number(points > 0);
    return { rank: index + 1, player_id, points, win_count: count, correct_count: count };
  });
  return { question: totals.length > 0 ? 1 : 0, judgement_count, player_count: totals.length, standings };
}

/** One withheld question that `ann` wins, and a regrade that `bo` wins. The events are in order, 10 ms apart. @returns {Record<string, Json>} */
function createEvents() {
  const createRequest = (
    /** @type {string} */ line,
    /** @type {Json} */ body,
    /** @type {Json} */ request = undefined,
  ) => {
    const [method, route] = line.split(' ');
    return { kind: 'http', method, path: `${ROOM_PATH}/${route}`, status: 200, body, request };
  };
  const createFrame = (/** @type {Json} */ frame) => ({ kind: 'received', connectionId: 1, frame });
  const points = { win: 100, correct: 10, speed: 5 };
  const key = { grading: 'text', correct_choices: ['Rio'] };
  const ranking = [
    { player_id: 'ann', reaction_us: 100_000, choice: 'RIO', correct: true },
    { player_id: 'bo', reaction_us: 500_000, choice: 'sao paulo', correct: false },
  ];
  const finalPage = createPage(1, ['bo', 112], ['ann', 0]);
  const events = {
    connect: { kind: 'connect', connectionId: 1, roomId: ROOM_PATH, playerId: 'bo' },
    opening: createRequest('PUT questions/1', {}, { ...key, points, answer_window_ms: 1000, publish: 'on_release' }),
    ruling: createRequest('GET questions/1/ruling', { winner: 'ann', ranking }),
    withheldPage: createRequest('GET standings', createPage(0)),
    release: createRequest('POST questions/1/release', {}),
    rulingFrame: createFrame({ type: 'ruling', question: 1, winner: 'ann' }),
    releasedPage: createRequest('GET standings', createPage(0, ['ann', 114], ['bo', 0])),
    regrade: createRequest(
      'PUT questions/1/regrades/1',
      { winner: 'bo', voided: false },
      { correct_choices: ['São Paulo'] },
    ),
    outcomeFrame: createFrame({ type: 'outcome', question: 1, judgement_count: 1, winner: 'bo' }),
    finalPage: createRequest('GET standings', finalPage),
    standingsFrame: createFrame({
      type: 'standings',
      ...finalPage,
      top: finalPage.standings,
      you: { rank: 1, points: 112 },
    }),
  };
  Object.values(events).forEach((event, index) => Object.assign(event, { startAt: 10 * index, at: 10 * index + 5 }));
  return events;
}

/** @type {Record<string, [string, (events: Record<string, Json>) => unknown]>} The check's ID, and the mutation. */
const DEFECTS = {
  'an internal error': ['Q1', ({ finalPage }) => (finalPage.status = 500)],
  'a timeout': ['Q1', (events) => (events.failure = { kind: 'failure', at: 999, detail: 'timeout' })],
  'a comparison of bytes': ['Q2', ({ ruling }) => (ruling.body.ranking[0].correct = false)],
  'an ignored regrade': ['Q3', ({ regrade }) => (regrade.body.winner = 'ann')],
  'speed points that are rounded up': ['Q4', ({ releasedPage }) => releasedPage.body.standings[0].points++],
  'a stale page': ['Q4', ({ finalPage, releasedPage }) => (finalPage.body = releasedPage.body)],
  'a page with a withheld ruling': ['Q4', ({ withheldPage, releasedPage }) => (withheldPage.body = releasedPage.body)],
  'a wrong rank': ['Q5', ({ standingsFrame }) => standingsFrame.frame.you.rank++],
  'standings before the release': ['Q5', ({ standingsFrame, withheldPage }) => (standingsFrame.at = withheldPage.at)],
  'a ruling before the release': ['Q6', ({ rulingFrame, withheldPage }) => (rulingFrame.at = withheldPage.at)],
  'an outcome with the former winner': ['Q6', ({ outcomeFrame }) => (outcomeFrame.frame.winner = 'ann')],
};

/** Returns the IDs of the checks that did not pass. @param {Record<string, Json>} events */
function listFailedChecks(events) {
  return checkQuizHistory(Object.values(events)).flatMap(({ name, verdict }) =>
    verdict === 'PASS' ? [] : name.split(' ')[0],
  );
}

test('a correct quiz passes every check', () => assert.deepEqual(listFailedChecks(createEvents()), []));

for (const [description, [checkId, injectDefect]] of Object.entries(DEFECTS)) {
  test(`${checkId} detects ${description}`, () => {
    const events = createEvents();
    injectDefect(events);
    assert.deepEqual(listFailedChecks(events), [checkId]);
  });
}

test('the model folds the examples of the manual', () => {
  assert.deepEqual([' SÃO  Paulo', 'Łódź', 'STRAẞE', 'St. Louis', '٣–４'].map(foldText), [
    'sao paulo',
    'lodz',
    'strasse',
    'st. louis',
    '3-4',
  ]);
  assert.deepEqual(['10²', '101₂', 'H₂O', '1½', '㎡', 'Ёлка', 'МОЙ', 'أحمد', '≠'].map(foldText), [
    '10²',
    '101₂',
    'h2o',
    '1 1/2',
    'm²',
    'елка',
    'мои\u0306',
    'احمد',
    '=\u0338',
  ]);
  assert.deepEqual(
    ['1,234', '1 234,5', '1.234.567', '0,125', '-.5', '7.'].map(parseNumber),
    ['1234', '1234.5', '1234567', '0.125', '-0.5', '7'].map(parseNumber),
  );
  assert.deepEqual(['1e3', '10²', '½', '12 km', '.', '1,234,5'].map(parseNumber), Array(6).fill(undefined));
});
