import assert from 'node:assert/strict';
import { test } from 'node:test';
import { describeEvidence } from '../../pages/host/evidence-text.js';
import { describeMissingWinner, describeVerification } from '../../pages/host/result-text.js';
import { groupRooms } from '../../pages/host/room-order.js';
import { describeLead } from '../../pages/shared/standings-text.js';

const BUZZER = { close_after: { answer_count: 1, trailing_ms: 1000 } };
const ANSWER = { reaction_us: 300_000, round_trip_us: 350_000 };
/** @type {Record<string, any>} */
const MODES = {
  everyone: {},
  'buzzer with a reduced limit': { body: BUZZER, limitUs: 1_400_000 },
  'buzzer with the whole window': { body: BUZZER, limitUs: 30_000_000 },
  'buzzer of release 0.2.0': { body: BUZZER },
};
/** @type {Record<string, any>} */
const PLAYERS = {
  ranked: { status: 'ranked', rank: 2, evidence: ANSWER },
  unranked: { status: 'unranked', evidence: ANSWER },
  refused: { status: 'refused', reason: 'exceeds_round_trip', evidence: { ...ANSWER, round_trip_us: 100_000 } },
  passed: { evidence: { passed: true } },
  'passed and late': { evidence: { passed: true, late_answer: ANSWER } },
  late: { evidence: { late_answer: ANSWER } },
  silent: { evidence: {} },
  excluded: { evidence: { eligible: false } },
};
/** @type {Record<string, any>} The evidence is that of ada. */
const OUTCOMES = {
  'bo wins': { winner: 'bo' },
  'nobody wins': { winner: null },
  'bo is disqualified': { winner: null, judgements: [{ kind: 'disqualification', player_id: 'bo', reason: 'R' }] },
  'ada succeeds bo': { winner: 'ada', judgements: [{ kind: 'disqualification', player_id: 'bo', reason: 'R' }] },
  'ada is disqualified': { winner: 'bo', judgements: [{ kind: 'disqualification', player_id: 'ada', reason: 'R' }] },
  void: { winner: null, voided: true, judgements: [{ kind: 'void', player_id: null, reason: 'R' }] },
};

/** @returns {any} */
function createState(outcome = {}, body = {}) {
  return {
    body: { answer_window_ms: 30_000, ...body },
    outcome: { ranked_count: 2, winner_flags: [], judgements: [], ...outcome },
  };
}

for (const reason of ['all_responded', 'deadline', 'players_away', 'time_limit', 'voided', 'of_a_later_release']) {
  test(`with close reason ${reason}, each sentence of the evidence appears exactly when it is true`, () => {
    const cases = Object.keys(MODES).flatMap((mode) =>
      Object.keys(PLAYERS).flatMap((player) => Object.keys(OUTCOMES).map((outcome) => ({ mode, player, outcome }))),
    );
    for (const { mode, player, outcome } of cases) {
      if (reason === 'voided' && (outcome !== 'void' || player === 'ranked')) continue;
      if (outcome === 'ada succeeds bo' && !player.endsWith('ranked')) continue;
      const close = { reason, silent_count: 2, collection_limit_us: MODES[mode].limitUs };
      const evidence = { eligible: true, passed: false, close, ...PLAYERS[player].evidence };
      const answer = { player_id: 'ada', status: 'no_answer', ...PLAYERS[player], evidence };
      const text = describeEvidence(answer, createState(OUTCOMES[outcome], MODES[mode].body)).join(' ');

      const isReduced = mode === 'buzzer with a reduced limit';
      const truthByPhrase = {
        'let the time run out': evidence.passed && ['everyone', 'buzzer with the whole window'].includes(mode),
        'cut off by a faster answer': evidence.passed && isReduced,
        Passed: evidence.passed,
        'from 30 s to 1,400.0 ms': isReduced,
        'Ranked 2 of 2': player === 'ranked',
        'Too far behind':
          player === 'unranked' && !['voided', 'time_limit'].includes(reason) && outcome !== 'ada succeeds bo',
        'Not ranked, because': player === 'unranked' && reason === 'time_limit',
        'No response': player === 'silent',
        'Not in this question': player === 'excluded',
        'after the question had closed': player.endsWith('late'),
        'less than the reported time': player === 'refused',
        'up to 50.0 ms for the network': /ranked|late/.test(player),
        'Wins this question': outcome === 'ada succeeds bo',
        'disqualified this player': outcome === 'ada is disqualified',
        'host voided': outcome === 'void',
        'no player could still answer': reason === 'all_responded',
        'stopped waiting for 2 players': reason === 'deadline',
        'lost their connection': reason === 'players_away',
        'answers may be missing': reason === 'time_limit',
        'was voided': reason === 'voided',
      };
      for (const [phrase, isTrue] of Object.entries(truthByPhrase)) {
        assert.equal(text.includes(phrase), isTrue, `"${phrase}" for ${mode}, ${player}, ${outcome}: ${text}`);
      }
      assert.doesNotMatch(text, /time was up|undefined|null|NaN/);
    }
  });
}

test('the evidence of a successor has the flags of the outcome', () => {
  const answer = { player_id: 'ada', ...PLAYERS.unranked };
  const state = createState({ winner: 'ada', winner_flags: ['unexplained_delay'] });
  assert.match(describeEvidence(answer, state).join(), /understates its time/);
});

test('the evidence of an erased player says so, and states no measurement', () => {
  const answer = {
    player_id: 'ada',
    ...PLAYERS.ranked,
    evidence: { reaction_us: 300_000, choice: null, erased: true },
  };
  assert.deepEqual(describeEvidence(answer, createState()).slice(1), [
    'The device reported a press 300.0 ms after it showed the question.',
    'The server’s measurements were erased with this player’s data.',
  ]);
});

test('a verdict names every doubt, and calls no doubtful win verified', () => {
  const doubts = {
    restored: { judgements_may_be_missing: true },
    flagged: { winner_flags: ['unexplained_delay'] },
    incomplete: { close_reason: 'time_limit' },
    contested: { late_winners: [{}] },
  };
  for (const [expectedLabel, fields] of Object.entries({ ...doubts, verified: {} })) {
    assert.equal(describeVerification(createState({ winner_verified: true, ...fields }).outcome).label, expectedLabel);
  }
  const { label, explanation } = describeVerification(createState(Object.assign({}, ...Object.values(doubts))).outcome);
  assert.equal(label, 'restored, flagged, incomplete, contested');
  assert.match(explanation, /a restore or a recovery.*understates.*may be missing.*late answer/);
});

test('a verdict without a winner gives the cause', () => {
  const disqualified = OUTCOMES['bo is disqualified'];
  assert.deepEqual(
    [
      createState(OUTCOMES.void),
      createState({ ranked_count: 0 }),
      createState({}, { correct_choices: ['a'] }),
      createState(disqualified, { correct_choices: ['a'] }),
      createState(disqualified),
    ].map(describeMissingWinner),
    [
      'Voided: nobody wins',
      'No winner: no answer was accepted',
      'No winner: no correct answer',
      'No winner: no correct answer remains',
      'No winner: no answer remains',
    ],
  );
});

test('the lead is named only if one player has it, with points', () => {
  const [ada, bo] = ['ada', 'bo'].map((player_id) => ({ rank: 1, player_id, points: 2 }));
  assert.deepEqual(describeLead([ada, { ...bo, rank: 2 }], true), {
    leaderId: 'ada',
    text: ' won the quiz with 2 points.',
  });
  assert.deepEqual(describeLead([ada, bo], false), { leaderId: '', text: 'The lead is shared, with 2 points each.' });
  assert.deepEqual(describeLead([{ ...ada, points: 0 }], true), { leaderId: '', text: 'Nobody scored.' });
});

test('rooms without a date come last, and the limit keeps the running and the newest ones', () => {
  /** @type {any[]} */
  const rooms = [
    { room_id: 'undated' },
    { room_id: 'older', created_at: '2027-01-08T19:00:00Z' },
    { room_id: 'newer', created_at: '2027-01-08T19:00:00.500Z', closed: true, player_count: 1 },
    { room_id: 'running', player_count: 1 },
  ];
  const listIds = (/** @type {number} */ maxRoomCount) =>
    groupRooms(rooms, maxRoomCount).map(({ members }) => members.map((room) => room.room_id));
  assert.deepEqual(listIds(4), [['running'], ['newer', 'older', 'undated']]);
  assert.deepEqual(listIds(2), [['running'], ['newer']]);
});

test('a time_limit ruling without ranks does not claim that no answer was accepted', () => {
  const state = createState({ winner: null, ranked_count: 0, close_reason: 'time_limit' });
  assert.match(describeMissingWinner(state), /answers may be missing, so nobody is ranked/);
});
