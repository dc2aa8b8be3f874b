import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { json } from 'node:stream/consumers';
import { test } from 'node:test';
import { WebSocketServer } from 'ws';
import { Host } from '../host.js';
import { runProtocolProbes } from '../probes/index.js';

const ENDPOINTS = ['a', 'b', 'c'];
/** Ends the probes that wait for a frame which this server never sends. */
const CONNECTION_LIFETIME_MS = 5000;

/** Starts a server that speaks the protocol's syntax and accepts every request and answer. */
async function startPermissiveServer() {
  const server = createServer(async (request, response) => {
    /** @type {import('../history.js').Json} */
    const body = request.url?.endsWith('/tokens') ? await json(request) : { player_ids: [] };
    const tokens = body.player_ids.map((/** @type {string} */ id) => ({
      player_id: id,
      token: id,
      endpoints: ENDPOINTS,
    }));
    response.setHeader('content-type', 'application/json').end(JSON.stringify({ room_id: 'r', tokens }));
  });
  new WebSocketServer({ server }).on('connection', (socket) => {
    const sendFrame = (/** @type {object} */ frame) => socket.send(JSON.stringify(frame));
    setTimeout(() => socket.close(1011), CONNECTION_LIFETIME_MS);
    socket.on('message', (data) => {
      if (!data.toString().includes('"join"')) return sendFrame({ type: 'receipt', question: 1 });
      sendFrame({ type: 'welcome', room_id: 'r', player_id: JSON.parse(data.toString()).token, endpoints: ENDPOINTS });
      sendFrame({ type: 'prompt', question: 1, stamp: 'stamp' });
    });
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return server;
}

test('every protocol probe fails against a server that accepts everything', async (context) => {
  const server = await startPermissiveServer();
  context.after(() => server.close().closeAllConnections());
  const { port } = /** @type {import('node:net').AddressInfo} */ (server.address());
  const node = { node_id: 'n1', pid: 0, http_url: `http://127.0.0.1:${port}`, data_dir: '', command: [] };

  const results = await runProtocolProbes(new Host({ api_key: 'key', nodes: [node] }));

  assert.notEqual(results.length, 0);
  assert.deepEqual(
    results.filter(({ verdict }) => verdict !== 'FAIL'),
    [],
  );
});
