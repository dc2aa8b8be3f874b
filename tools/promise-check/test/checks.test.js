import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkHistory } from '../checks/index.js';
import { PRIVATE_REASON } from '../moderation.js';
import { createHistory } from './history-fixture.js';

/** @import {Json} from '../history.js' */

/** @param {Json[]} events @param {string} type */
function findFrame(events, type) {
  return events.find(({ frame }) => frame?.type === type).frame;
}

/** @param {Json[]} events @param {string} pathSuffix */
function findRequest(events, pathSuffix) {
  return events.findLast(({ path }) => path?.endsWith(pathSuffix));
}

/** @param {Json[]} events */
function findRuling(events, question = 1) {
  return findRequest(events, `/${question}/ruling`).body;
}

/** @param {Json[]} events @param {number} question */
function findSoloRuling(events, question) {
  return findRequest(events, `/m/questions/${question}/ruling?wait_ms=1`).body;
}

/** Replaces the feed's `late_winner` event with `count` copies. @param {Json[]} events @param {number} count */
function repeatLateWinner(events, count) {
  const { body } = findRequest(events, 'limit=9');
  body.events = body.events.flatMap((/** @type {Json} */ event) =>
    event.late_answer ? Array(count).fill(event) : event,
  );
}

/** @param {Json[]} events @param {number} fromAt @param {number} delayMs */
function delayEvents(events, fromAt, delayMs) {
  for (const event of events.filter(({ at }) => at >= fromAt)) event.at += delayMs;
}

/** @param {Json[]} events @param {string} checkName */
function getVerdict(events, checkName) {
  return checkHistory(events).find(({ name }) => name === checkName)?.verdict;
}

/** For each check, the defects that it must detect. @type {Record<string, Record<string, (events: Json[]) => unknown>>} */
const DEFECTS = {
  'P1 identical_bytes': { 'a replica with other bytes': (events) => (findRequest(events, 'local').bodyHash = 'other') },
  'P1 players_see_the_stored_ruling': { 'another winner': (events) => (findFrame(events, 'ruling').winner = 'fast') },
  'P1 durable_on_every_replica': { 'a lost ruling': (events) => (findRequest(events, 'local').status = 503) },
  'P1 no_stale_negative': {
    'status 202 after the ruling': (events) => (findRequest(events, '/ruling').status = 202),
    'pending after the ruling': (events) => (findRequest(events, '/fast').body.status = 'pending'),
    'an old last_question': (events) =>
      Object.assign(findRequest(events, '/fast'), { path: '/v1/rooms/r', body: { room_id: 'r', last_question: 2 } }),
  },
  'P1 digest': { 'an altered entry': (events) => findRuling(events).ranking[1].flags.push('flag') },
  'P2 order': {
    'a slower reaction first': (events) => (findRuling(events).ranking[0].reaction_us = 300_001),
    'a tie in the wrong order': (events) =>
      [1, 2, 3].forEach((question) => (findRuling(events, question).ranking[0].reaction_us = 300_000)),
  },
  'P2 winner': { 'the first arrival as the winner': (events) => (findRuling(events).winner = 'fast') },
  'P2 cutoff': { 'a cutoff below the window': (events) => findRuling(events).cutoff_us-- },
  'P3 every_answer_gets_a_reply': {
    'a copy without a reply': (events) => (findFrame(events, 'receipt').type = 'ping'),
  },
  'P3 receipts_are_ranked': { 'a dropped answer': (events) => findRuling(events).ranking.pop() },
  'P3 only_valid_answers_are_ranked': {
    'an invented time': (events) => findRuling(events).ranking[0].reaction_us--,
    'an unverified round trip without a failover': (events) =>
      findRuling(events).ranking[0].flags.push('unverified_round_trip'),
    'an impossible time': (events) =>
      events.filter(({ method }) => method === 'PUT').forEach((put) => (put.startAt += 200)),
  },
  'P3 refusals_are_justified': Object.fromEntries(
    [
      'conflicting_retry',
      'not_eligible',
      'already_passed',
      'exceeds_round_trip',
      'window_expired',
      'false_start',
      'excessive_delay',
    ].map((reason) => [
      `an untrue ${reason}`,
      (/** @type {Json[]} */ events) => (findFrame(events, 'refusal').reason = reason),
    ]),
  ),
  'P3 outcomes_are_frozen': { 'a changed status': (events) => (findRequest(events, '/fast').body.status = 'refused') },
  'P4 one_entry': { 'a counted retry': (events) => (findRuling(events).ranking[1].player_id = 'slow') },
  'P4 one_verdict': { 'two receipts that differ': (events) => findFrame(events, 'receipt').reaction_us-- },
  'P5 every_question_is_ruled': {
    'a crash': (events) => events.push({ kind: 'failure', at: 1, detail: 'n1 exited' }),
    'a missing ruling': (events) =>
      events.filter(({ path }) => path?.includes('/3/ruling')).forEach((read) => (read.status = 202)),
  },
  'P5 failures_lose_no_answer': { 'an answer lost in a kill': (events) => findRuling(events, 3).ranking.shift() },
  'P6 slow_links_lose_no_answer': { 'an early close': (events) => findRuling(events, 1).ranking.shift() },
  'P6 reloads_lose_no_answer': { 'a close during a reload': (events) => findRuling(events, 3).ranking.pop() },
  'P7 pauses_lose_no_answer': { 'an answer lost in a pause': (events) => findRuling(events, 2).ranking.shift() },
  'P7 pauses_leave_estimates': {
    'a pause counted as link delay': (events) => (findRequest(events, '/fast').body.evidence.predicted_delay_ms = 101),
  },
  'P7 pauses_leave_usual_round_trips': {
    'a pause subtracted from a sample': (events) =>
      (findRequest(events, '/slow').body.evidence.usual_round_trip_us = 400_000),
  },
  'F1 verified_wins_are_proven': {
    'a verified understatement': (events) => (findSoloRuling(events, 2).winner_verified = true),
    'a verified win after a late prompt': (events) => {
      findRequest(events, 'wait_ms=2').body.winner_verified = true;
      events.find(({ connectionId, frame }) => connectionId === 10 && frame?.type === 'prompt').at = 6390;
    },
    'a verified win at the time limit': (events) => (findSoloRuling(events, 1).close_reason = 'time_limit'),
  },
  'F2 understated_wins_are_flagged': { 'a missing flag': (events) => findSoloRuling(events, 2).ranking[0].flags.pop() },
  'F3 explained_wins_are_not_flagged': {
    'a flag on a steady link': (events) => findSoloRuling(events, 1).ranking[0].flags.push('unexplained_delay'),
    'a proven win that is not verified': (events) => (findSoloRuling(events, 1).winner_verified = false),
  },
  'J1 judgements_apply_once': {
    'a counted retry': (events) => findRequest(events, 'disqualifications/solo').body.sequence++,
    'a replaced reason': (events) => (findRequest(events, 'disqualifications/solo').body.reason = 'other'),
    'a void without a request': (events) => (findRuling(events).close_reason = 'voided'),
  },
  'J2 outcomes_follow_judgements': {
    'a lost judgement': (events) =>
      Object.assign(findRequest(events, '/outcome').body, { judgements: [], winner: 'solo' }),
    'a disqualified winner': (events) => (findRequest(events, '/outcome').body.winner = 'solo'),
    'a disqualified winner in a frame': (events) => (findFrame(events, 'outcome').winner = 'solo'),
  },
  'J3 reasons_are_private': { 'a leaked reason': (events) => (findFrame(events, 'outcome').reason = PRIVATE_REASON) },
  'R1 bans_hold': {
    'a welcome': (events) => events.push({ kind: 'received', at: 8160, connectionId: 4, frame: { type: 'welcome' } }),
    'a rank': (events) => Object.assign(findRequest(events, '/bans/solo'), { startAt: 4950, at: 4960 }),
  },
  'R2 closed_rooms_are_final': {
    'a new question': (events) => (findRequest(events, '/m/questions/3').status = 201),
    'a new judgement': (events) => (findRequest(events, '/close').at = 5950),
  },
  'R3 deleted_rooms_stay_deleted': {
    'a readable room': (events) => (findRequest(events, '/rooms/m').status = 200),
    'a result in the feed': (events) => findRequest(events, 'limit=100').body.rulings.push(findSoloRuling(events, 1)),
  },
  'R4 stale_writes_are_fenced': { 'an accepted ban': (events) => (findRequest(events, 'token=1').status = 204) },
  'H1 one_body_opens': { 'two accepted bodies': (events) => (findRequest(events, '/r/questions/1').status = 200) },
  'H2 errors_are_problem_documents': {
    'status 500': (events) => (findRequest(events, '/r/questions/1').status = 500),
    'status 503 without Retry-After': (events) => (findRequest(events, '/r/questions/1').status = 503),
  },
  'H3 feed_is_complete': {
    'a gap': (events) => findRequest(events, 'limit=100').body.rulings.splice(1, 1),
    'another winner_verified': (events) => (findRequest(events, 'limit=100').body.rulings[0].winner_verified = true),
  },
  'H3 events_are_complete': {
    'a gap': (events) => findRequest(events, 'limit=9').body.events.at(-1).position++,
    'a lost deletion': (events) => findRequest(events, 'limit=9').body.events.pop(),
    'another winner': (events) => (findRequest(events, 'limit=9').body.events[0].winner = 'fast'),
  },
  'H3 feed_is_stable': { 'another order': (events) => findRequest(events, 'limit=3').body.rulings.reverse() },
  'H4 late_winners_are_reported': {
    'a missing event': (events) => repeatLateWinner(events, 0),
    'a repeated event': (events) => repeatLateWinner(events, 2),
    'an answer that would have lost': (events) => (findRequest(events, 'wait_ms=2').body.ranking[0].reaction_us = 1),
  },
  'C1 prompts_match_questions': {
    'a leaked solution': (events) => (findFrame(events, 'prompt').extra = ['secret']),
    "the losing host's prompt": (events) => (findFrame(events, 'prompt').prompt = 'other'),
  },
  'C2 elapsed_time': {
    'elapsed_us for the seated session': (events) => (findFrame(events, 'prompt').elapsed_us = 1),
    'no elapsed_us after a prompted session': (events) =>
      events.push({ kind: 'received', at: 3420, connectionId: 5, frame: findFrame(events, 'prompt') }),
  },
  'C3 rulings_reach_players': { 'a skipped ruling': (events) => (findFrame(events, 'ruling').type = 'ping') },
  'C4 close_codes': { '4003 without a reload': (events) => (events.find(({ kind }) => kind === 'close').code = 4003) },
  'C5 frame_gap': { 'a gap above next_ms': (events) => (findFrame(events, 'ping').next_ms = 2500) },
  'C5 frame_after_answer': {
    'silence after an answer': (events) =>
      events.push({ kind: 'sent', at: 7000, connectionId: 1, frame: findFrame(events, 'answer') }),
  },
  'W1 waits_are_bounded': { 'an endless wait': (events) => delayEvents(events, 7650, 25_000) },
  'W2 complete_questions_close_at_once': { 'a wait for nobody': (events) => delayEvents(events, 5850, 7000) },
  'B1 runners_up_are_collected': {
    'a close at the cutoff': (events) =>
      Object.assign(events.findLast(({ connectionId }) => connectionId === 11).frame, {
        type: 'refusal',
        reason: 'late',
      }),
  },
  'B2 cutoff_frames_are_held': {
    'the cutoff in place of the limit': (events) => (findFrame(events, 'cutoff').cutoff_us = 200_000),
    'an early frame': (events) => (events.find(({ frame }) => frame?.type === 'cutoff').at = 6250),
  },
  'M1 moves_lose_no_answer': { 'a lost answer': (events) => findRequest(events, 'wait_ms=2').body.ranking.pop() },
  'M2 moved_connections_stay_open': {
    'a close by a running node': (events) =>
      events.push({ kind: 'close', at: 8000, connectionId: 10, code: 4002, byClient: false }),
  },
};

test('a correct history passes every check, and every check has a defect test', () => {
  assert.deepEqual(
    checkHistory(createHistory()).map(({ name, verdict }) => [name, verdict]),
    Object.keys(DEFECTS).map((name) => [name, 'PASS']),
  );
});

test('an empty history passes no check', () => {
  assert.ok(checkHistory([]).every(({ verdict }) => verdict === 'UNTESTED'));
});

test('a stall of the checker explains a lost answer only if its measured delay exceeds the allowance', () => {
  for (const [stallMs, delayMs, expected] of /** @type {const} */ ([
    [700, 0, 'FAIL'],
    [400, 700, 'FAIL'],
    [700, 700, 'PASS'],
  ])) {
    const events = [...createHistory(), { kind: 'stall', startAt: 1100, at: 1100 + stallMs }];
    findRuling(events).ranking.shift();
    for (const event of events.filter(({ frame }) => frame?.type === 'answer')) event.at += delayMs;
    assert.equal(getVerdict(events, 'P6 slow_links_lose_no_answer'), expected);
  }
});

test('the time limit explains a lost answer only after 60 s', () => {
  for (const [durationMs, expected] of Object.entries({ 50_000: 'FAIL', 60_000: 'UNTESTED' })) {
    const events = createHistory();
    Object.assign(findRuling(events, 3), { close_reason: 'time_limit', winner_verified: false, ranking: [] });
    delayEvents(events, 3900, Number(durationMs));
    assert.equal(getVerdict(events, 'P5 failures_lose_no_answer'), expected);
  }
});

test('a time_limit ruling is valid only after 60 s, unverified and without a ranking', () => {
  for (const [durationMs, change, expected] of /** @type {[number, Json, string][]} */ ([
    [50_000, { ranking: [] }, 'FAIL'],
    [60_000, {}, 'FAIL'],
    [60_000, { ranking: [], winner_verified: true }, 'FAIL'],
    [60_000, { ranking: [] }, 'PASS'],
  ])) {
    const events = createHistory();
    Object.assign(findRuling(events, 3), { close_reason: 'time_limit', winner_verified: false, ...change });
    delayEvents(events, 3900, durationMs);
    assert.equal(getVerdict(events, 'P5 every_question_is_ruled'), expected);
  }
});

test('the cutoff frames before a time_limit ruling are checked', () => {
  const events = createHistory();
  for (const { body } of events.filter(({ path }) => path?.includes('/b/questions/1/ruling'))) {
    Object.assign(body, { close_reason: 'time_limit', ranking: [] });
  }
  assert.equal(getVerdict(events, 'B2 cutoff_frames_are_held'), 'PASS');
  findFrame(events, 'cutoff').cutoff_us = 200_000;
  assert.equal(getVerdict(events, 'B2 cutoff_frames_are_held'), 'FAIL');
});

test('the cutoff of a time_limit ruling follows from the accepted answers', () => {
  for (const [hasReceipt, cutoff_us, expected] of [
    [true, 200_000, 'PASS'],
    [true, 199_999, 'FAIL'],
    [true, 400_000, 'FAIL'],
    [false, 200_000, 'PASS'],
    [false, 400_000, 'PASS'],
    [false, 400_001, 'FAIL'],
  ]) {
    const events = createHistory().filter(
      ({ connectionId, frame }) => hasReceipt || connectionId !== 10 || frame?.type !== 'receipt',
    );
    for (const { body } of events.filter(({ path }) => path?.includes('/b/questions/1/ruling'))) {
      Object.assign(body, { close_reason: 'time_limit', ranking: [], cutoff_us });
    }
    assert.equal(getVerdict(events, 'P2 cutoff'), expected);
  }
});

test("only a fault between a gateway and its room's primary exempts a frame that falls due during it", () => {
  for (const [action, startAt, expected, primary = 'n2'] of [
    ['peer_partition', 7100, 'FAIL', 'n3'],
    ['peer_partition', 7100, 'PASS'],
    ['peer_partition', 7600, 'FAIL'],
    ['reset_clients', 7100, 'FAIL'],
  ]) {
    const events = [...createHistory(), { kind: 'fault', startAt, at: 7800, nodeId: 'n2', action }];
    events.push({ kind: 'http', method: 'GET', path: '/v1/rooms/r', at: 7050, body: { room_id: 'r', primary } });
    DEFECTS['C5 frame_after_answer']['silence after an answer'](events);
    assert.equal(getVerdict(events, 'C5 frame_after_answer'), expected);
  }
});

test("only the starvation of a connection's own node exempts a late frame, and only by its length", () => {
  for (const [nodeId, durationMs, expected] of [
    ['n1', 600, 'PASS'],
    ['n1', 400, 'FAIL'],
    ['n2', 600, 'FAIL'],
  ]) {
    const events = [...createHistory(), { kind: 'starvation', startAt: 7100, at: 7800, nodeId, durationMs }];
    DEFECTS['C5 frame_after_answer']['silence after an answer'](events);
    assert.equal(getVerdict(events, 'C5 frame_after_answer'), expected);
  }
});

test('the latest ruling follows a welcome, after only recent rulings in ascending order', () => {
  for (const [questions, expected] of /** @type {[number[], string][]} */ ([
    [[3], 'PASS'],
    [[1, 2, 3], 'PASS'],
    [[], 'FAIL'],
    [[1, 2], 'FAIL'],
    [[2, 1, 3], 'FAIL'],
    [[2, 2, 3], 'FAIL'],
    [[3 - 9, 3], 'FAIL'],
  ])) {
    const connectionId = 6;
    const frames = [
      { type: 'welcome' },
      ...questions.map((question) => ({ ...findFrame(createHistory(), 'ruling'), question })),
    ];
    const events = [
      ...createHistory(),
      { kind: 'connect', at: 5000, connectionId, roomId: 'r', playerId: 'slow', sessionId: 's', nodeId: 'n3' },
      ...frames.map((frame) => ({ kind: 'received', at: 5010, connectionId, frame })),
      { kind: 'received', at: 7500, connectionId, frame: { type: 'ping', id: 1, next_ms: 6000 } },
    ];
    assert.equal(getVerdict(events, 'C3 rulings_reach_players'), expected, `questions=${questions}`);
  }
});

test('close code 4004 is correct only for a join that is overdue', () => {
  for (const [joinAt, expected] of Object.entries({ 9000: 'FAIL', 11_000: 'PASS' })) {
    const events = [
      { kind: 'connect', at: 0, connectionId: 1, roomId: 'r', playerId: 'a', sessionId: 's', nodeId: 'n1' },
      { kind: 'sent', at: Number(joinAt), connectionId: 1, frame: { type: 'join' } },
      { kind: 'close', at: 12_000, connectionId: 1, code: 4004, byClient: false },
    ];
    assert.equal(getVerdict(events, 'C4 close_codes'), expected);
  }
});

for (const [checkName, defects] of Object.entries(DEFECTS)) {
  for (const [description, injectDefect] of Object.entries(defects)) {
    test(`${checkName} detects ${description}`, () => {
      const events = createHistory();
      injectDefect(events);
      assert.equal(getVerdict(events, checkName), 'FAIL');
    });
  }
}
