import { once } from 'node:events';
import { connect, createServer } from 'node:net';

/** The name of all players in a link. Hosts are never cut off, so that they can read from an isolated node. */
export const PLAYERS = 'players';

/** Directed links that can be blocked. A blocked link delivers its backlog in order when it heals, as TCP does. */
export class Network {
  /** @type {Map<string, (() => void)[]>} */
  #backlogs = new Map();
  /** @type {Set<import('node:net').Socket>} */
  #peerSockets = new Set();

  /** @param {string} source @param {string} target */
  blockLink(source, target) {
    this.#backlogs.set(`${source}>${target}`, []);
  }

  /** @param {string} first @param {string} second */
  blockBothWays(first, second) {
    this.blockLink(first, second);
    this.blockLink(second, first);
  }

  healLinks() {
    const deliveries = [...this.#backlogs.values()].flat();
    this.#backlogs.clear();
    deliveries.forEach((deliver) => deliver());
  }

  resetPeerConnections() {
    this.#peerSockets.forEach((socket) => socket.destroy());
  }

  /** @param {string} source @param {string} target @param {() => void} deliver */
  sendOverLink(source, target, deliver) {
    const backlog = this.#backlogs.get(`${source}>${target}`);
    if (backlog) backlog.push(deliver);
    else deliver();
  }

  /**
   * Starts a TCP proxy for the connections from node `source` to node `target`, and returns its port.
   * @param {string} source @param {string} target @param {number} targetPort
   */
  async startProxy(source, target, targetPort) {
    const server = createServer({ noDelay: true }, (inbound) => {
      const outbound = connect({ host: '127.0.0.1', port: targetPort, noDelay: true });
      this.#forwardBytes(inbound, outbound, source, target);
      this.#forwardBytes(outbound, inbound, target, source);
    });
    await once(server.listen(0, '127.0.0.1').unref(), 'listening');
    return /** @type {import('node:net').AddressInfo} */ (server.address()).port;
  }

  /**
   * @param {import('node:net').Socket} input @param {import('node:net').Socket} output
   * @param {string} source @param {string} target
   */
  #forwardBytes(input, output, source, target) {
    this.#peerSockets.add(input);
    input.on('data', (bytes) => this.sendOverLink(source, target, () => output.write(bytes)));
    input.on('error', () => input.destroy());
    input.on('close', () => {
      this.#peerSockets.delete(input);
      this.sendOverLink(source, target, () => output.destroySoon());
    });
  }
}
