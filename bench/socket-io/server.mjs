// The Socket.IO baseline: one process for each core, each owning whole rooms, so no broadcast needs an adapter.
// It has no authentication, storage or replication.
import { createServer } from 'node:http';
import { json } from 'node:stream/consumers';
import { Server } from 'socket.io';
import { Room } from './room.mjs';

/** @typedef {{status: number, body?: object, headers?: Record<string, string>}} Reply */

const [host, port, pingIntervalText] = process.argv.slice(2);
const pingIntervalMs = Number(pingIntervalText);
if (!(pingIntervalMs >= 10)) {
  console.error('usage: server.mjs IPV4_ADDRESS PORT PING_INTERVAL_MS (at least 10)');
  process.exit(2);
}
const nodeId = `n${port}`;
const endpoints = [`ws://${host}:${port}/socket.io/?EIO=4&transport=websocket`];
/** @type {Map<string, Room>} */
const rooms = new Map();

/** @type {(status: number, code: string, detail: string) => Reply} */
const buildProblem = (status, code, detail) => ({ status, body: { status, code, detail } });

/** @param {Room} room @param {number} number @param {any} body @returns {Reply} */
function putQuestion(room, number, body) {
  if (body.close_after || body.excluded_players?.length) {
    return buildProblem(400, 'unsupported', 'close_after and excluded_players are not supported');
  }
  if (room.questions[number - 1]) return { status: 200 };
  if (number !== room.questions.length + 1 || room.questions.at(-1)?.isClosed === false) {
    return buildProblem(409, 'conflict', 'the previous question has no ruling');
  }
  room.openQuestion(body);
  return { status: 201 };
}

/** @param {import("./question.mjs").Question} question @param {URLSearchParams} query @returns {Promise<Reply>} */
async function getRuling(question, query) {
  if (!question.isClosed && !Number(query.get('wait_ms'))) return { status: 202 };
  await new Promise((resolve) => question.addCloseListener(() => resolve(undefined)));
  return {
    status: 200,
    body: question.buildRulingPage(Number(query.get('offset')), Number(query.get('limit') ?? 10_000)),
  };
}

/**
 * A room ID is "n<port>-<room index>". A request for another process's room is redirected to it.
 * @param {import("node:http").IncomingMessage} request @returns {Promise<Reply>}
 */
async function routeRequest(request) {
  const { pathname, searchParams } = new URL(request.url ?? '', `http://${host}`);
  /** @type {any} */
  const body = request.method === 'GET' ? null : await json(request);
  if (pathname === '/healthz' || pathname === '/readyz') return { status: 200 };
  if (request.method === 'POST' && pathname === '/v1/rooms') {
    const room = new Room(io, `${nodeId}-${rooms.size}`);
    rooms.set(room.id, room);
    return { status: 201, body: { room_id: room.id } };
  }
  const [roomId = '', collection, number, resource] = pathname.split('/').slice(3);
  const ownerPort = /^n(\d+)-/.exec(roomId)?.[1] ?? port;
  if (ownerPort !== port) return { status: 307, headers: { location: `http://${host}:${ownerPort}${request.url}` } };
  const room = rooms.get(roomId);
  if (!room) return buildProblem(404, 'not_found', 'unknown room or route');
  if (!collection) {
    const counts = { player_count: room.seats.size, last_question: room.questions.length };
    return { status: 200, body: { room_id: roomId, primary: nodeId, replicas: [nodeId], ...counts } };
  }
  if (collection === 'tokens') {
    const tokens = body.player_ids.map((/** @type {string} */ id) => ({
      player_id: id,
      token: `${roomId}.${id}`,
      endpoints,
    }));
    return { status: 200, body: { tokens } };
  }
  if (request.method === 'PUT') return putQuestion(room, Number(number), body);
  const question = room.questions[Number(number) - 1];
  if (question && resource === 'ruling') return getRuling(question, searchParams);
  return buildProblem(404, 'not_found', 'unknown question or route');
}

const httpServer = createServer({ keepAliveTimeout: 600_000 }, async (request, response) => {
  const reply = await routeRequest(request).catch((error) => buildProblem(400, 'invalid', String(error)));
  const body = Buffer.from(JSON.stringify(reply.body ?? {}));
  response.writeHead(reply.status, {
    'content-type': 'application/json',
    'content-length': body.length,
    ...reply.headers,
  });
  response.end(body);
});

// WebSocket only, no compression, native unmasking (the bufferutil package) and no retained upgrade request.
const io = new Server(httpServer, { transports: ['websocket'], perMessageDeflate: false, serveClient: false });
io.on('connection', (socket) => {
  /** @type {any} */ (socket.conn).request = null;
  socket.once('message', (/** @type {{token?: string} | undefined} */ join) => {
    const [, roomId = '', playerId = ''] = /^([^.]*)\.(.*)$/.exec(join?.token ?? '') ?? [];
    const room = rooms.get(roomId);
    if (!room) return void socket.send({ type: 'error', code: 'invalid_token', detail: 'unknown token' });
    socket.send({ type: 'welcome', room_id: roomId, player_id: playerId, endpoints });
    let pingId = 0;
    const sendPing = () => socket.send({ type: 'ping', id: pingId++, next_ms: pingIntervalMs });
    sendPing();
    const pingTimer = setInterval(sendPing, pingIntervalMs);
    socket.on('disconnect', () => clearInterval(pingTimer));
    room.seatPlayer(playerId, socket);
  });
});
httpServer.listen({ host, port: Number(port), backlog: 65_535 });
