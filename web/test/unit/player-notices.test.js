import assert from 'node:assert/strict';
import { test } from 'node:test';
import { describeOpenRound, describeResult } from '../../pages/player/notices.js';

/** @type {Record<string, {you: object, round?: object, disqualified?: string[]}>} */
const CASES = {
  silent: { you: { status: 'no_answer' } },
  passing: { you: { status: 'no_answer', passed: true }, round: { passCause: 'declined' } },
  'timed-out': { you: { status: 'no_answer', passed: true }, round: { passCause: 'window' } },
  'cut-off': { you: { status: 'no_answer', passed: true }, round: { passCause: 'cutoff' } },
  late: { you: { status: 'no_answer' }, round: { answer: {} } },
  excluded: { you: { status: 'no_answer', eligible: false } },
  refused: { you: { status: 'refused', reason: 'false_start' } },
  wrong: { you: { status: 'ranked', rank: 1, correct: false } },
  unranked: { you: { status: 'unranked' } },
  disqualified: { you: { status: 'ranked', rank: 1 }, disqualified: ['ada'] },
};

for (const [name, { you, round, disqualified = [] }] of Object.entries(CASES)) {
  test(`the ${name} player is told once that nobody won, and only if that is so`, () => {
    for (const winner of [null, 'bo']) {
      const result = /** @type {any} */ ({ you, winner, disqualified, voided: false });
      const { detail = '' } = describeResult(result, /** @type {any} */ (round), 'ada');
      assert.match(detail, winner === null ? /^[A-Z][^N]+\. Nobody won\.$/ : /^[A-Z][^N]+\.$/);
    }
  });
}

test('a pass from another session is described with both possible causes', () => {
  const result = { you: { status: 'no_answer', passed: true }, winner: 'bo', cutoff_us: 1000, disqualified: [] };
  const round = { answerWindowMs: 5000 };
  assert.equal(
    describeResult(/** @type {any} */ (result), /** @type {any} */ (round), 'ada').title,
    'Someone was faster, or you passed',
  );
});

test('a player who has responded is told what the room waits for', () => {
  const getDetail = (/** @type {object} */ round, respondedCount = 3) => {
    const progress = /** @type {any} */ ({ responded_count: respondedCount, player_count: 5 });
    return describeOpenRound(/** @type {any} */ ({ eligible: true, ...round }), true, progress)?.detail;
  };
  assert.equal(getDetail({ answer: {} }), 'Answer saved. Waiting for 2 of 5 players.');
  assert.equal(getDetail({ answer: {} }, 5), 'Answer saved. Waiting for the result.');
  assert.equal(
    getDetail({ passCause: 'declined' }),
    'You chose not to answer this question. Waiting for 2 of 5 players.',
  );
  assert.equal(getDetail({}), undefined);
});

test('a player who was offline at an early close is not told that time ran out', () => {
  /** @type {any} */
  const result = { you: { status: 'no_answer' }, winner: 'bo', close_reason: 'closed_by_host', disqualified: [] };
  assert.deepEqual(describeResult(result, /** @type {any} */ ({ passCause: 'window' }), 'ada'), {
    title: 'No answer',
    detail: 'The question closed without an answer from you. The host closed this question early.',
  });
});
