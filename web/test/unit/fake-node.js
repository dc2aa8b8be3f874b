import { once } from 'node:events';
import { createServer } from 'node:http';
import { text as readText } from 'node:stream/consumers';
/** @import { AddressInfo } from 'node:net' */
/** @import { TestContext } from 'node:test' */

/** @typedef {{method?: string, path: string, query: Record<string, string>, body: any}} RecordedRequest */
/** @typedef {{status?: number, headers?: Record<string, string>, body?: object | string}} Reply */

/**
 * Starts a loopback HTTP server for the duration of a test.
 * @param {TestContext} context
 * @param {(request: RecordedRequest, requestIndex: number) => Reply | 'reset' | 'hang'} createReply
 */
export async function startFakeNode(context, createReply) {
  /** @type {RecordedRequest[]} */
  const requests = [];
  const server = createServer(async (incoming, response) => {
    const { pathname, searchParams } = new URL(`${incoming.url}`, 'http://node.test');
    const body = JSON.parse((await readText(incoming)) || 'null');
    const request = { method: incoming.method, path: pathname, query: Object.fromEntries(searchParams), body };
    const reply = createReply(request, requests.push(request) - 1);
    if (reply === 'reset') incoming.socket.destroy();
    if (typeof reply === 'string') return;
    response.writeHead(reply.status ?? 200, reply.headers);
    response.end(typeof reply.body === 'string' ? reply.body : JSON.stringify(reply.body));
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  context.after(() => server.close().closeAllConnections());
  return { url: `http://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}`, requests };
}

/**
 * @param {number} status
 * @param {string} code
 */
export function createProblem(status, code) {
  return { status, body: { status, code, detail: `detail of ${code}` } };
}
