import { computeDigest } from '../checks/rulings.js';
import { PRIVATE_REASON } from '../moderation.js';

/** @import {Json} from '../history.js' */

const QUESTION_PATH = '/v1/rooms/r/questions';
/** `slow` reacts faster, and its answer arrives later. */
const PLAYERS = [
  { playerId: 'slow', connectionId: 1, profile: 'steady_slow', reactionUs: 200_000, uplinkMs: 600 },
  { playerId: 'fast', connectionId: 2, profile: 'fiber', reactionUs: 300_000, uplinkMs: 10 },
];

/** @param {number} at @param {string} path @param {number} status @param {object} fields */
function createRequest(at, path, status, fields) {
  return { kind: 'http', startAt: at - 5, at, nodeId: 'n1', method: 'GET', path, status, bodyHash: 'hash', ...fields };
}

/** @param {Json} fields */
function addDigest(fields) {
  const ruling = { ...fields, close_reason: 'all_responded' };
  return { ...ruling, digest: computeDigest(ruling) };
}

/** @param {number} question */
function createRuling(question) {
  const ranking = PLAYERS.map(({ playerId, reactionUs }, index) => ({
    rank: index + 1,
    player_id: playerId,
    reaction_us: reactionUs,
    choice: 'secret',
    correct: true,
    flags: [],
  }));
  const ruling = { room_id: 'r', question, cutoff_us: 1_000_000, winner: 'slow', ranked_count: 2, ranking };
  return addDigest({ ...ruling, winner_verified: false });
}

/** Question N opens at N seconds and is ruled 900 ms later. @param {number} question */
function createRound(question) {
  const openAt = question * 1000;
  const ruling = createRuling(question);
  const { digest, winner, ranked_count, ranking: top } = ruling;
  const request = { prompt: 'text', answer_window_ms: 1000, min_reaction_ms: 100, correct_choices: ['secret'] };
  const playerEvents = PLAYERS.flatMap(({ connectionId, ...plan }, index) => {
    const createFrame = (/** @type {string} */ kind, /** @type {number} */ offsetMs, /** @type {object} */ frame) => ({
      kind,
      at: openAt + offsetMs,
      connectionId,
      frame: { question, ...frame },
    });
    const answerMs = 10 + plan.reactionUs / 1000 + plan.uplinkMs;
    const reaction_us = plan.reactionUs;
    const you = { status: 'ranked', rank: index + 1, reaction_us };
    const answer = { type: 'answer', stamp: 'stamp', reaction_us, choice: 'secret' };
    return [
      { kind: 'plan', at: openAt - 6, roomId: 'r', question, behavior: 'honest', downlinkMs: 0, ...plan },
      createFrame('received', 5, { type: 'prompt', stamp: 'stamp', prompt: 'text', answer_window_ms: 1000 }),
      createFrame('sent', 5 + plan.uplinkMs, { type: 'displayed' }),
      createFrame('sent', 6, { ...answer, stamp: 'wrong' }),
      createFrame('received', 7, { type: 'refusal', reason: 'invalid_stamp', detail: 'text' }),
      createFrame('sent', answerMs, answer),
      createFrame('sent', answerMs, answer),
      createFrame('received', answerMs + 5, { type: 'receipt', reaction_us }),
      createFrame('received', answerMs + 5, { type: 'receipt', reaction_us }),
      createFrame('received', 900, { type: 'ruling', digest, winner, ranked_count, top, you }),
      createRequest(openAt + 920, `${QUESTION_PATH}/${question}/answers/${plan.playerId}`, 200, {
        body: { ...you, evidence: { predicted_delay_ms: 70, usual_round_trip_us: 600_000 } },
      }),
    ];
  });
  return [
    createRequest(openAt, `${QUESTION_PATH}/${question}`, 201, { method: 'PUT', request }),
    createRequest(openAt, `${QUESTION_PATH}/${question}`, 409, {
      method: 'PUT',
      request: { prompt: 'other' },
      contentType: 'application/problem+json',
      body: { code: 'body_differs', detail: 'text' },
    }),
    ...playerEvents,
    createRequest(openAt + 910, `${QUESTION_PATH}/${question}/ruling`, 200, { body: ruling }),
    ...['n1', 'n2', 'n3'].map((nodeId) =>
      createRequest(9100, `${QUESTION_PATH}/${question}/ruling?replica=local`, 200, { nodeId, body: ruling }),
    ),
  ];
}

/** Question 1 of room `m` has an honest, verified winner, and question 2 a flagged one who under-reports. @param {number} question */
function createSoloRound(question) {
  const isHonest = question === 1;
  const at = 3000 + question * 1000;
  const reactionMs = isHonest ? 200 : 800;
  const path = `/v1/rooms/m/questions/${question}`;
  const request = { prompt: 'text', answer_window_ms: 500, min_reaction_ms: 0 };
  const answer = { reaction_us: 200_000, choice: 'a' };
  const ranking = [
    { rank: 1, player_id: 'solo', ...answer, correct: null, flags: isHonest ? [] : ['unexplained_delay'] },
  ];
  const body = addDigest({
    room_id: 'm',
    question,
    cutoff_us: 500_000,
    winner: 'solo',
    winner_verified: isHonest,
    ranked_count: 1,
    ranking,
  });
  const plan = {
    behavior: isHonest ? 'honest' : 'under_report',
    reactionUs: reactionMs * 1000,
    downlinkMs: 5,
    uplinkMs: 5,
  };
  return [
    { kind: 'plan', at, roomId: 'm', question, playerId: 'solo', profile: 'steady_slow', ...plan },
    createRequest(at, path, 201, { method: 'PUT', request }),
    { kind: 'received', at, connectionId: 3, frame: { type: 'prompt', question, stamp: 'stamp', ...request } },
    {
      kind: 'sent',
      at: at + reactionMs + 10,
      connectionId: 3,
      frame: { type: 'answer', question, stamp: 'stamp', ...answer },
    },
    { kind: 'received', at: at + reactionMs + 15, connectionId: 3, frame: { type: 'receipt', question, ...answer } },
    {
      kind: 'received',
      at: at + 850,
      connectionId: 3,
      frame: { type: 'ruling', ...body, top: ranking, you: { status: 'ranked', ...ranking[0] } },
    },
    createRequest(at + 900, `${path}/ruling?wait_ms=1`, 200, { body }),
  ];
}

/** Room `m` has a disqualification, a ban, a close and a deletion. */
function createModeratedRoom() {
  const rounds = /** @type {Json[]} */ ([1, 2].flatMap(createSoloRound));
  const judgement = { sequence: 1, kind: 'disqualification', player_id: 'solo', reason: PRIVATE_REASON };
  const outcome = { digest: rounds.at(-1).body.digest, winner: null, judgements: [judgement] };
  const problem = { contentType: 'application/problem+json', body: { code: 'code', detail: 'text' } };
  const owner = { roomId: 'm', playerId: 'solo', sessionId: 's', nodeId: 'n3' };
  return [
    createRequest(10, '/v1/rooms', 201, { body: { room_id: 'm' } }),
    { kind: 'connect', at: 40, connectionId: 3, ...owner },
    { kind: 'received', at: 50, connectionId: 3, frame: { type: 'welcome' } },
    ...rounds,
    ...[201, 200].map((status) =>
      createRequest(6000, '/v1/rooms/m/questions/2/disqualifications/solo', status, { method: 'PUT', body: judgement }),
    ),
    {
      kind: 'received',
      at: 6010,
      connectionId: 3,
      frame: { type: 'outcome', question: 2, judgement_count: 1, winner: null },
    },
    createRequest(6100, '/v1/rooms/m/questions/2/outcome', 200, { body: outcome }),
    createRequest(8000, '/v1/rooms/m/bans/other?fencing_token=1', 409, {
      method: 'PUT',
      ...problem,
      body: { code: 'stale_fencing_token', detail: 'text' },
    }),
    createRequest(8100, '/v1/rooms/m/bans/solo', 204, { method: 'PUT' }),
    { kind: 'close', at: 8100, connectionId: 3, code: 4001, reason: 'banned', byClient: false },
    { kind: 'connect', at: 8150, connectionId: 4, ...owner },
    createRequest(8200, '/v1/rooms/m/close', 204, { method: 'POST' }),
    createRequest(8300, '/v1/rooms/m/questions/3', 409, { method: 'PUT', ...problem }),
    createRequest(8400, '/v1/rooms/m', 204, { method: 'DELETE' }),
    createRequest(8500, '/v1/rooms/m', 410, problem),
  ];
}

/** Room `b` has one buzzer question with a winner who is moved, a runner-up past the cutoff, and a faster late answer. */
function createBuzzerRoom() {
  const request = {
    prompt: 'text',
    answer_window_ms: 2000,
    min_reaction_ms: 0,
    close_after: { answer_count: 1, trailing_ms: 0 },
  };
  const ranking = [{ rank: 1, player_id: 'winner', reaction_us: 200_000, choice: 'a', correct: null, flags: [] }];
  const ruling = addDigest({
    room_id: 'b',
    question: 1,
    cutoff_us: 200_000,
    winner: 'winner',
    winner_verified: false,
    ranked_count: 1,
    ranking,
  });
  const players = [
    { playerId: 'winner', behavior: 'honest', reactionUs: 200_000, answerAt: 6600 },
    { playerId: 'runner-up', behavior: 'honest', reactionUs: 400_000, answerAt: 6610 },
    { playerId: 'late', behavior: 'late', reactionUs: 150_000, answerAt: 7700 },
  ];
  const playerEvents = players.flatMap(({ answerAt, ...plan }, index) => {
    const connectionId = 10 + index;
    const createFrame = (/** @type {number} */ at, /** @type {object} */ frame, kind = 'received') => ({
      kind,
      at,
      connectionId,
      frame: { question: 1, ...frame },
    });
    const reaction_us = plan.reactionUs;
    return [
      { kind: 'connect', at: 40, connectionId, roomId: 'b', playerId: plan.playerId, sessionId: 's', nodeId: 'n3' },
      { kind: 'received', at: 50, connectionId, frame: { type: 'welcome' } },
      { kind: 'plan', at: 5990, roomId: 'b', question: 1, profile: 'scripted', downlinkMs: 0, uplinkMs: 0, ...plan },
      createFrame(6000, { type: 'prompt', stamp: 'stamp', prompt: 'text', answer_window_ms: 2000 }),
      createFrame(6605, { type: 'cutoff', cutoff_us: 1_200_000 }),
      createFrame(answerAt, { type: 'answer', stamp: 'stamp', reaction_us, choice: 'a' }, 'sent'),
      createFrame(
        answerAt + 5,
        plan.behavior === 'late'
          ? { type: 'refusal', reason: 'late', detail: 'text' }
          : { type: 'receipt', reaction_us },
      ),
    ];
  });
  const events = [
    createRequest(10, '/v1/rooms', 201, { body: { room_id: 'b' } }),
    createRequest(6000, '/v1/rooms/b/questions/1', 201, { method: 'PUT', request }),
    ...playerEvents,
    { kind: 'received', at: 6100, connectionId: 10, frame: { type: 'move' } },
    ...['n1', 'n2', 'n3'].map((nodeId) =>
      createRequest(9050, '/v1/rooms/b/questions/1/ruling?replica=local', 200, { nodeId, body: ruling }),
    ),
    createRequest(7650, '/v1/rooms/b/questions/1/ruling?wait_ms=2', 200, { body: ruling }),
  ];
  return { ruling, events };
}

/** Returns a correct history. Room `r` has three questions: undisturbed, during a pause and during a kill. @returns {Json[]} */
export function createHistory() {
  const questions = [1, 2, 3];
  const buzzerRoom = createBuzzerRoom();
  const rulings = [...questions.map(createRuling), buzzerRoom.ruling];
  const feedEvents = [
    ...rulings.map((ruling) => ({ type: 'ruling', ...ruling })),
    { type: 'late_winner', room_id: 'b', question: 1, late_answer: { player_id: 'late', reaction_us: 150_000 } },
    ...[1, 2, 2].map((question) => ({ type: 'erased', room_id: 'm', question })),
    ...['room_closed', 'room_deleted'].map((type) => ({ type, room_id: 'm' })),
  ].map((event, index) => ({ position: index + 1, ...event }));
  const events = [
    createRequest(10, '/v1/rooms', 201, {
      request: { min_allowance_ms: 1200, max_link_delay_ms: 3000 },
      body: { room_id: 'r' },
    }),
    ...PLAYERS.flatMap(({ playerId, connectionId }) => [
      { kind: 'connect', at: -9000, connectionId, roomId: 'r', playerId, sessionId: 's', nodeId: 'n1' },
      { kind: 'received', at: 30, connectionId, frame: { type: 'welcome' } },
      { kind: 'received', at: 30, connectionId, frame: { type: 'ping', id: 1, next_ms: 6000 } },
      { kind: 'close', at: 8000, connectionId, code: 1006, byClient: false },
    ]),
    ...questions.flatMap(createRound),
    ...createModeratedRoom(),
    ...buzzerRoom.events,
    { kind: 'connect', at: 3400, connectionId: 5, roomId: 'r', playerId: 'fast', sessionId: 'reloaded', nodeId: 'n3' },
    { kind: 'received', at: 3410, connectionId: 5, frame: { type: 'welcome' } },
    { kind: 'outage', startAt: 2020, at: 2700, nodeId: 'n1', cause: 'pause' },
    { kind: 'fault', startAt: 2020, at: 2700, nodeId: 'n1', action: 'pause' },
    { kind: 'fault', startAt: 3020, at: 3700, nodeId: 'n2', action: 'kill' },
    createRequest(4000, '/v1/feeds/0?limit=3', 200, { body: { rulings: rulings.slice(0, 3) } }),
    { kind: 'audit', at: 9000 },
    createRequest(9200, '/v1/feeds/0/events?limit=9', 200, { body: { events: feedEvents } }),
    createRequest(9200, '/v1/feeds/0?limit=100', 200, { body: { rulings } }),
  ];
  // The round trip through JSON removes shared references, so that a test changes only one event.
  return JSON.parse(JSON.stringify(events.sort((first, second) => first.at - second.at)));
}
