import { computeDigest } from '../checks/rulings.js';

/** @import {Json} from '../history.js' */

const QUESTION_PATH = '/v1/rooms/r/questions';
/** `slow` reacts faster, and its answer arrives later. */
const PLAYERS = [
  { playerId: 'slow', connectionId: 1, profile: 'mobile', reactionUs: 200_000, uplinkMs: 600 },
  { playerId: 'fast', connectionId: 2, profile: 'fiber', reactionUs: 300_000, uplinkMs: 10 },
];

/** @param {number} at @param {string} path @param {number} status @param {object} fields */
function createRequest(at, path, status, fields) {
  return { kind: 'http', startAt: at - 5, at, nodeId: 'n1', method: 'GET', path, status, bodyHash: 'hash', ...fields };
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
  return { ...ruling, digest: computeDigest(ruling) };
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
        body: { ...you, evidence: { predicted_delay_ms: 70, close: { failover: false } } },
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

/** Returns a correct history of three questions: undisturbed, during a pause and during a kill. @returns {Json[]} */
export function createHistory() {
  const questions = [1, 2, 3];
  const rulings = questions
    .map(createRuling)
    .map(({ room_id, question, winner, digest }) => ({ room_id, question, winner, digest }));
  const events = [
    createRequest(10, '/v1/rooms', 201, {
      request: { min_allowance_ms: 1200, max_link_delay_ms: 3000 },
      body: { room_id: 'r' },
    }),
    ...PLAYERS.flatMap(({ playerId, connectionId }) => [
      { kind: 'connect', at: 20, connectionId, roomId: 'r', playerId, sessionId: 's', nodeId: 'n1' },
      { kind: 'received', at: 30, connectionId, frame: { type: 'welcome' } },
      { kind: 'received', at: 30, connectionId, frame: { type: 'ping', id: 1, next_ms: 6000 } },
      { kind: 'close', at: 8000, connectionId, code: 1006, byClient: true },
    ]),
    ...questions.flatMap(createRound),
    { kind: 'outage', startAt: 2020, at: 2700, nodeId: 'n1', cause: 'pause' },
    { kind: 'fault', startAt: 2020, at: 2700, nodeId: 'n1', action: 'pause' },
    { kind: 'fault', startAt: 3020, at: 3700, nodeId: 'n2', action: 'kill' },
    createRequest(4000, '/v1/feeds/0?limit=3', 200, { body: { rulings } }),
    { kind: 'audit', at: 9000 },
    createRequest(9200, '/v1/feeds/0?limit=100', 200, { body: { rulings } }),
  ];
  // The round trip through JSON removes shared references, so that a test changes only one event.
  return JSON.parse(JSON.stringify(events.sort((first, second) => first.at - second.at)));
}
