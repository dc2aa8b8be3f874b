import { once } from 'node:events';
import { connect, createServer } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
/** @import { AddressInfo, Server, Socket } from 'node:net' */

/** A loopback TCP proxy that delays or drops bytes in both directions. */
export class LinkProxy {
  origin = '';
  oneWayDelayMs = 0;
  isDropping = false;
  /** @type {Socket[]} */
  #sockets = [];
  #server = createServer({ noDelay: true });

  /** @param {string} targetUrl */
  async start(targetUrl) {
    const { hostname, port } = new URL(targetUrl);
    this.#server.on('connection', (client) => {
      const upstream = connect({ host: hostname, port: Number(port), noDelay: true });
      this.#forwardData(client, upstream);
      this.#forwardData(upstream, client);
    });
    this.origin = `http://127.0.0.1:${await listenOnFreePort(this.#server)}`;
  }

  stop() {
    this.#server.close();
    for (const socket of this.#sockets) socket.destroy();
  }

  /**
   * @param {Socket} source
   * @param {Socket} destination
   */
  #forwardData(source, destination) {
    this.#sockets.push(source);
    let queueTail = Promise.resolve();
    const enqueueAction = (/** @type {() => void} */ action) => {
      queueTail = Promise.all([queueTail, sleep(this.oneWayDelayMs)]).then(action);
    };
    source.on('data', (data) => this.isDropping || enqueueAction(() => destination.write(data)));
    source.on('close', () => enqueueAction(() => destination.end()));
    source.on('error', () => {}); // A close event follows.
  }
}

/** @param {Server} server */
export async function listenOnFreePort(server) {
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return /** @type {AddressInfo} */ (server.address()).port;
}
