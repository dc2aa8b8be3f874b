// @ts-check
// The part of a fixture that release 0.6.0 added: grading, join codes, withheld rulings and shows.

/**
 * @typedef {{token: string, endpoints: string[]}} Grant
 * @typedef {object} Player
 * @property {(question: number, reactionMs: number, options: {choice: string}) => Promise<void>} sendAnswer
 * @typedef {object} Cluster
 * @property {(method: string, route: string, body?: object) => Promise<string>} callApi
 * @property {() => Promise<string>} createRoom Returns the room's route.
 * @property {(grant: Grant) => Promise<Player>} joinRoom
 */

const PLAYER_IDS = ['ann', 'bo', 'cy'];
const POINTS = { win: 100, correct: 10, speed: 50 };
const REASON = { reason: 'fixture' };
const TEXT_QUESTION = { prompt: 'City?', grading: 'text', correct_choices: ['Rio'], points: POINTS, reveal: true };
const TEXT_CHOICES = ['sao paulo', 'RIO', 'São Paulo'];

const getId = (/** @type {string} */ route) => route.split('/').at(-1);

/** @param {Cluster} cluster @param {string} route of a room or a huge game @param {string[]} playerIds */
async function joinPlayers({ callApi, joinRoom }, route, playerIds) {
  const { tokens } = JSON.parse(await callApi('POST', `${route}/tokens`, { player_ids: playerIds }));
  return Promise.all(/** @type {Grant[]} */ (tokens).map(joinRoom));
}

/** The players answer in their order. @param {Player[]} players @param {number} question @param {string[]} choices */
function sendAnswers(players, question, choices) {
  return Promise.all(choices.map((choice, index) => players[index].sendAnswer(question, 120 + 40 * index, { choice })));
}

/**
 * Plays each kind of grading and judgement, and withholds the last ruling. Returns the routes of the results.
 * @param {Cluster} cluster @param {string} route of a room or a show @param {Player[]} players
 */
async function playQuestions({ callApi }, route, players) {
  const questions = [
    { body: TEXT_QUESTION, choices: TEXT_CHOICES },
    { body: { grading: 'nearest', correct_choices: ['1969'] }, choices: ['1,970', '1968', '2000'] },
    { body: { grading: 'host' }, choices: ['a', 'b', 'c'] },
    { body: { correct_choices: ['a'] }, choices: ['a', 'b', 'a'] },
    { body: { correct_choices: ['a'], publish: 'on_release', reveal: true }, choices: ['b', 'a', 'a'] },
  ];
  const routes = [`${route}/standings`];
  for (const [index, { body, choices }] of questions.entries()) {
    const questionRoute = `${route}/questions/${index + 1}`;
    await callApi('PUT', questionRoute, { prompt: 'Question', points: POINTS, ...body });
    await sendAnswers(players, index + 1, choices);
    await callApi('GET', `${questionRoute}/ruling?wait_ms=30000`);
    routes.push(...['', '/ruling', '/outcome', '/answers/cy'].map((suffix) => questionRoute + suffix));
  }
  await callApi('PUT', `${route}/questions/1/regrades/1`, { ...REASON, correct_choices: ['São Paulo'] });
  await callApi('PUT', `${route}/questions/2/disqualifications/ann`, REASON);
  await callApi('PUT', `${route}/questions/3/regrades/1`, {
    ...REASON,
    correct_choices: ['a'],
    correct_players: ['cy'],
    incorrect_players: ['ann'],
  });
  await callApi('PUT', `${route}/questions/4/void`, REASON);
  await callApi('PUT', `${route}/message`, { message: { text: 'Pause ☕' } });
  return routes;
}

/** The players are guests. Each one's device key is its name, padded with dots to 16 characters. @param {Cluster} cluster */
async function playRoom(cluster) {
  const { callApi } = cluster;
  const room = await cluster.createRoom();
  const { code } = JSON.parse(await callApi('PUT', `${room}/join-code`, { max_players: 7 }));
  const players = [];
  for (const name of PLAYER_IDS) {
    const grant = await callApi('POST', '/v1/join', { code, name, device_key: name.padEnd(16, '.') });
    players.push(await cluster.joinRoom(JSON.parse(grant)));
  }
  const routes = await playQuestions(cluster, room, players);
  await callApi('PUT', `${room}/join-code`, { max_players: 7, locked: true, name_suffix: ' (Pub)' });
  return [...routes, `${room}/join-code`, `${room}/message`];
}

/** A bulk opening precedes the show's questions, and the host closes it in one room. @param {Cluster} cluster */
async function playShowOfRooms(cluster) {
  const { callApi } = cluster;
  const rooms = [await cluster.createRoom(), await cluster.createRoom()];
  const roomIds = rooms.map(getId);
  const players = [
    ...(await joinPlayers(cluster, rooms[0], PLAYER_IDS.slice(0, 2))),
    ...(await joinPlayers(cluster, rooms[1], PLAYER_IDS.slice(2))),
  ];
  const show = `/v1/shows/${JSON.parse(await callApi('POST', '/v1/shows', { room_ids: roomIds })).show_id}`;
  const routes = await playQuestions(cluster, show, players);
  await callApi('POST', `${show}/questions/5/release`);
  await callApi('POST', '/v1/questions', {
    rooms: roomIds.map((roomId) => ({ room_id: roomId, question: 6 })),
    body: { ...TEXT_QUESTION, answer_window_ms: 1500 },
  });
  await sendAnswers(players.slice(0, 2), 6, TEXT_CHOICES.slice(0, 2));
  await callApi('POST', `${rooms[1]}/questions/6/close`);
  await callApi('POST', `${show}/close`);
  for (const room of rooms) {
    await callApi('POST', `${room}/close`);
    routes.push(...['1/ruling', '1/outcome', '6', '6/ruling'].map((suffix) => `${room}/questions/${suffix}`));
  }
  return [...routes, `${show}/rooms`];
}

/** Ends with a scheduled question. @param {Cluster} cluster */
async function playHugeGame(cluster) {
  const { callApi } = cluster;
  const created = await callApi('POST', '/v1/shows', { expected_players: 15_000, name: 'Fixture' });
  const show = `/v1/shows/${JSON.parse(created).show_id}`;
  const routes = await playQuestions(cluster, show, await joinPlayers(cluster, show, PLAYER_IDS));
  await callApi('PUT', `${show}/questions/6`, {
    prompt: 'Final',
    open_at: '2099-01-01T00:00:00Z',
    survivors_of: 5,
    extra_players: ['ann'],
  });
  return [...routes, `${show}/questions/6`];
}

/** Returns the routes whose responses must not change. @param {Cluster} cluster */
export async function playQuizzes(cluster) {
  return [...(await playRoom(cluster)), ...(await playShowOfRooms(cluster)), ...(await playHugeGame(cluster))];
}
