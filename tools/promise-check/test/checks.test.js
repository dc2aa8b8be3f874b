import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkHistory } from '../checks/index.js';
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
  'P7 pauses_lose_no_answer': { 'an answer lost in a pause': (events) => findRuling(events, 2).ranking.shift() },
  'P7 pauses_leave_estimates': {
    'a pause counted as link delay': (events) => (findRequest(events, '/fast').body.evidence.predicted_delay_ms = 80),
  },
  'H1 one_body_opens': { 'two accepted bodies': (events) => (findRequest(events, '/questions/1').status = 200) },
  'H2 feed_is_complete': { 'a gap': (events) => findRequest(events, 'limit=100').body.rulings.splice(1, 1) },
  'H2 feed_is_stable': { 'another order': (events) => findRequest(events, 'limit=3').body.rulings.reverse() },
  'H3 errors_are_problem_documents': {
    'status 500': (events) => (findRequest(events, '/questions/1').status = 500),
    'status 503 without Retry-After': (events) => (findRequest(events, '/questions/1').status = 503),
  },
  'C1 prompts_are_faithful': {
    'a leaked solution': (events) => (findFrame(events, 'prompt').extra = ['secret']),
    "the losing host's prompt": (events) => (findFrame(events, 'prompt').prompt = 'other'),
  },
  'C2 elapsed_time': { 'elapsed_us for the seated session': (events) => (findFrame(events, 'prompt').elapsed_us = 1) },
  'C3 rulings_reach_players': { 'a skipped ruling': (events) => (findFrame(events, 'ruling').type = 'ping') },
  'C4 close_codes': { '4003 without a reload': (events) => (events.find(({ kind }) => kind === 'close').code = 4003) },
  'C5 frame_gap': { 'a gap above next_ms': (events) => (findFrame(events, 'ping').next_ms = 2500) },
  'C5 frame_after_answer': {
    'silence after an answer': (events) =>
      events.push({ kind: 'sent', at: 7000, connectionId: 1, frame: findFrame(events, 'answer') }),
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

test('a stall of the checker excuses a lost answer only if it exhausts the allowance', () => {
  for (const [stallMs, expected] of Object.entries({ 400: 'FAIL', 600: 'PASS' })) {
    const events = [...createHistory(), { kind: 'stall', startAt: 1100, at: 1100 + Number(stallMs) }];
    findRuling(events).ranking.shift();
    assert.equal(getVerdict(events, 'P6 slow_links_lose_no_answer'), expected);
  }
});

test("only the starvation of a connection's own node excuses a late frame, and only by its length", () => {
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

test('a long client partition excuses a lost answer only on a node with one player', () => {
  const events = [
    ...createHistory(),
    { kind: 'outage', startAt: 3020, at: 5600, nodeId: 'n1', cause: 'client_partition' },
  ];
  findRuling(events, 3).ranking.shift();
  assert.equal(getVerdict(events, 'P5 failures_lose_no_answer'), 'FAIL');
  events.findLast(({ kind }) => kind === 'connect').nodeId = 'n2';
  assert.equal(getVerdict(events, 'P5 failures_lose_no_answer'), 'PASS');
});

test('a brief client partition excuses a lost answer only if it exhausts the allowance', () => {
  for (const [outageMs, expected] of Object.entries({ 400: 'FAIL', 600: 'PASS' })) {
    const outage = {
      kind: 'outage',
      startAt: 3020,
      at: 3020 + Number(outageMs),
      nodeId: 'n1',
      cause: 'client_partition',
    };
    const events = [...createHistory(), outage];
    findRuling(events, 3).ranking.shift();
    assert.equal(getVerdict(events, 'P5 failures_lose_no_answer'), expected);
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
