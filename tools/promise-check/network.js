import { once } from 'node:events';
import { Agent as HttpAgent } from 'node:http';
import { Agent as HttpsAgent } from 'node:https';
import { createSecureContext } from 'node:tls';
import { Worker } from 'node:worker_threads';
import { Routes } from './routes.js';

/** The name of all players in a route. Hosts are never cut off, so that they can read from an isolated node. */
export const PLAYERS = 'players';

/** The routes between players and nodes, and between nodes. */
export class Network extends Routes {
  /** @type {Set<import('./players/delayed-socket.js').DelayedSocket>} */
  playerSockets = new Set();
  #peerProxyWorker = new Worker(new URL('peer-proxy-worker.js', import.meta.url));

  /** @param {string} [certificate] Replaces the default certificate authorities of the players. */
  constructor(certificate) {
    super();
    this.secureContext = createSecureContext({ ca: certificate });
    this.httpAgent = new HttpAgent({ keepAlive: true });
    this.httpsAgent = new HttpsAgent({ keepAlive: true, secureContext: this.secureContext });
  }

  /** @param {string} source @param {string} target */
  blockRoute(source, target) {
    super.blockRoute(source, target);
    if (source !== PLAYERS) this.#peerProxyWorker.postMessage({ command: 'block', source, target });
  }

  /** @param {string} first @param {string} second */
  blockBothDirections(first, second) {
    this.blockRoute(first, second);
    this.blockRoute(second, first);
  }

  unblockRoutes() {
    super.unblockRoutes();
    this.#peerProxyWorker.postMessage({ command: 'unblock' });
  }

  resetPeerConnections() {
    this.#peerProxyWorker.postMessage({ command: 'reset' });
  }

  /**
   * Starts a TCP proxy for the connections from node `source` to node `target`. Calls must not overlap.
   * @param {string} source @param {string} target @param {number} targetPort @returns {Promise<number>} Its port.
   */
  async startProxy(source, target, targetPort) {
    this.#peerProxyWorker.postMessage({ command: 'start', source, target, targetPort });
    return (await once(this.#peerProxyWorker, 'message'))[0];
  }
}
