import { randomUUID } from 'node:crypto';

/**
 * @typedef {{player_id: string, token: string, endpoints: string[]}} Grant
 * @typedef {{host: import('../host.js').Host, network: import('../network.js').Network,
 *   recorder: import('../history.js').Recorder}} Environment
 */

/** What every kind of player has: an identity, a link, and a plan for each question. */
export class Device {
  /** Identifies the page load in the history. */
  sessionId = randomUUID();
  /** @type {Map<number, import('../history.js').Plan>} */
  plans = new Map();
  /** False while an answer is held back, which a control pong would disprove. */
  answersControlPings = true;

  /**
   * @param {Environment} environment @param {string} roomId @param {Grant} grant
   * @param {import('../history.js').Link} link
   */
  constructor(environment, roomId, grant, link) {
    this.environment = environment;
    this.roomId = roomId;
    this.grant = grant;
    this.link = link;
  }

  get roundTripMs() {
    return this.link.downlinkMs + this.link.uplinkMs;
  }

  renewSessionId() {
    this.sessionId = randomUUID();
  }

  /** Returns `url` itself if the manifest knows its node by another address. @param {string} url */
  getNodeId(url) {
    const { host, pathname } = new URL(url);
    const node = this.environment.host.manifest.nodes.find(
      ({ http_url, node_id }) => new URL(http_url).host === host || pathname.startsWith(`/${node_id}/`),
    );
    return node?.node_id ?? url;
  }
}
