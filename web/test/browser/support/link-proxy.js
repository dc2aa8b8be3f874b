import { once } from 'node:events';
import { connect, createServer } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import { allocateServerPort } from './ports.js';
/** @import { AddressInfo, Server, Socket } from 'node:net' */

/** A loopback TCP proxy that delays or drops bytes in both directions. A new connection costs one round trip. */
export class LinkProxy {
  origin = '';
  oneWayDelayMs = 0;
  isDropping = false;
  /** @type {string[]} Such as `GET /play` and `200`, in the order of their sending. */
  httpLog = [];
  /** @type {Socket[]} */
  #sockets = [];
  /** @type {Set<Socket>} */
  #stalledSockets = new Set();
  /** @type {Map<Socket, Socket>} */
  #upstreamsByClient = new Map();
  #isStallingNewConnections = false;
  #server = createServer({ noDelay: true });

  /** @param {string} targetUrl */
  async start(targetUrl) {
    const { hostname, port } = new URL(targetUrl);
    this.#server.on('connection', (client) => {
      const upstream = connect({ host: hostname, port: Number(port), noDelay: true });
      this.#upstreamsByClient.set(client, upstream);
      if (this.#isStallingNewConnections) this.#stalledSockets.add(client);
      this.#forwardData(client, upstream, performance.now() + 2 * this.oneWayDelayMs);
      this.#forwardData(upstream, client, 0);
    });
    this.origin = `http://127.0.0.1:${await listenOnFreePort(this.#server)}`;
  }

  /** The open connections pass no more bytes, as after a NAT has dropped its entries. New connections work. */
  stallOpenConnections() {
    this.#stalledSockets = new Set(this.#sockets);
  }

  /** Returns a function that stalls the connection which has been sent the most bytes since this call, and every new one. */
  watchBusiestConnection() {
    const startCounts = new Map(this.#sockets.map((socket) => [socket, socket.bytesRead]));
    const countBytes = (/** @type {Socket} */ upstream) => upstream.bytesRead - (startCounts.get(upstream) ?? 0);
    return () => {
      const [busiest] = [...this.#upstreamsByClient].sort(
        ([, left], [, right]) => countBytes(right) - countBytes(left),
      );
      this.#stalledSockets = new Set(busiest);
      this.#isStallingNewConnections = true;
    };
  }

  acceptNewConnections() {
    this.#isStallingNewConnections = false;
  }

  stop() {
    this.#server.close();
    for (const socket of this.#sockets) socket.destroy();
  }

  /**
   * @param {Socket} source
   * @param {Socket} destination
   * @param {number} connectedAtMs
   */
  #forwardData(source, destination, connectedAtMs) {
    this.#sockets.push(source);
    let queueTail = Promise.resolve();
    const enqueueAction = (/** @type {() => void} */ action) => {
      if (this.#stalledSockets.has(source)) return;
      const delayMs = Math.max(0, connectedAtMs - performance.now()) + this.oneWayDelayMs;
      queueTail = Promise.all([queueTail, sleep(delayMs)]).then(action);
    };
    source.on('data', (data) => this.httpLog.push(...(`${data}`.match(/^[A-Z]+ \/\S*|(?<=^HTTP\/1.1 )\d+/) ?? [])));
    source.on('data', (data) => this.isDropping || enqueueAction(() => destination.write(data)));
    source.on('close', () => enqueueAction(() => destination.end()));
    source.on('error', () => {}); // A close event follows.
  }
}

/** @param {Server} server */
export async function listenOnFreePort(server) {
  await once(server.listen(allocateServerPort(), '127.0.0.1'), 'listening');
  return /** @type {AddressInfo} */ (server.address()).port;
}
