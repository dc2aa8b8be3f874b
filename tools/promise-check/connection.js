import WebSocket from 'ws';
import { PLAYERS } from './network.js';
import { readClock } from './time.js';

/** @typedef {import('./history.js').Json} Json */

/** The protocol's delay before hedging. This client also applies it to a join without a welcome. */
const OVERDUE_MS = 1000;
let connectionCount = 0;

/** Runs callbacks in submission order, each at the latest after its delay: a faster frame takes its predecessors along. */
class DelayQueue {
  /** @type {(() => void)[]} */
  #callbacks = [];

  /** @param {number} delayMs @param {() => void} callback */
  addCallback(delayMs, callback) {
    this.#callbacks.push(callback);
    setTimeout(() => this.#callbacks.splice(0, this.#callbacks.indexOf(callback) + 1).forEach((due) => due()), delayMs);
  }
}

/** One WebSocket behind the player's simulated link. Frames are recorded at the socket, on the server's side of the link. */
export class Connection {
  id = ++connectionCount;
  welcomed = false;
  #closed = false;
  #frameGapMs = 0;
  #uplink = new DelayQueue();
  #downlink = new DelayQueue();

  /** @param {import('./player.js').Player} player @param {string} url */
  constructor(player, url) {
    const { roomId, sessionId, grant, environment, link } = player;
    const node = environment.host.manifest.nodes.find(({ http_url }) => new URL(http_url).host === new URL(url).host);
    if (!node) throw new Error(`endpoint ${url} is not in the manifest`);
    this.player = player;
    this.url = url;
    this.nodeId = node.node_id;
    this.recorder = environment.recorder;
    this.network = environment.network;
    this.overdueAt = readClock() + link.uplinkMs + link.downlinkMs + OVERDUE_MS;
    const owner = { roomId, playerId: grant.player_id, sessionId, nodeId: this.nodeId };
    this.recorder.recordEvent({ kind: 'connect', at: readClock(), connectionId: this.id, ...owner });

    this.socket = new WebSocket(url, { perMessageDeflate: false });
    this.socket.on('open', () => this.sendFrame({ type: 'join', token: grant.token, session_id: sessionId }));
    this.socket.on('error', () => this.socket.terminate());
    this.socket.on('message', (data) => {
      const frame = JSON.parse(data.toString());
      const at = readClock();
      const lagMs = Math.ceil(at - this.recorder.drainedAt);
      this.recorder.recordEvent({ kind: 'received', at, connectionId: this.id, frame, lagMs });
      this.#deliverToPlayer(() => this.#handleFrame(frame));
    });
    this.socket.on('close', (code) => {
      if (!this.#closed) this.#recordClose(code, false);
      this.#deliverToPlayer(() => player.handleClose(this));
    });
  }

  /** @param {Json} frame */
  sendFrame(frame) {
    const writeFrame = () => {
      if (this.socket.readyState !== WebSocket.OPEN) return;
      const at = readClock();
      this.socket.send(JSON.stringify(frame));
      this.recorder.recordEvent({ kind: 'sent', at, connectionId: this.id, frame, lagMs: Math.ceil(readClock() - at) });
    };
    this.#uplink.addCallback(this.player.link.uplinkMs, () =>
      this.network.sendOverLink(PLAYERS, this.nodeId, writeFrame),
    );
  }

  /** Ends the connection without a close frame, which keeps the seat. */
  terminate() {
    this.#closed = true;
    this.#recordClose(1006, true);
    this.network.sendOverLink(PLAYERS, this.nodeId, () => this.socket.terminate());
  }

  /** @param {number} code @param {boolean} byClient */
  #recordClose(code, byClient) {
    this.recorder.recordEvent({ kind: 'close', at: readClock(), connectionId: this.id, code, byClient });
  }

  /** @param {() => void} callback */
  #deliverToPlayer(callback) {
    this.#downlink.addCallback(this.player.link.downlinkMs, () =>
      this.network.sendOverLink(this.nodeId, PLAYERS, () => this.#closed || callback()),
    );
  }

  /** @param {Json} frame */
  #handleFrame(frame) {
    this.welcomed ||= frame.type === 'welcome';
    if (frame.type === 'ping') {
      this.#frameGapMs = frame.next_ms;
      this.sendFrame({ type: 'pong', id: frame.id });
    }
    this.overdueAt = readClock() + this.#frameGapMs + OVERDUE_MS;
    this.player.handleFrame(this, frame);
  }
}
