import { readClock } from '../time.js';
import { DelayedSocket, HANDSHAKE_ROUND_TRIP_COUNT } from './delayed-socket.js';

/** @import {Json} from '../history.js' */

/** The protocol's delay before hedging. This client also applies it to a join without a welcome. */
const OVERDUE_MS = 1000;
/** The upgrade and the join follow the handshakes. */
const JOIN_ROUND_TRIP_COUNT = HANDSHAKE_ROUND_TRIP_COUNT + 2;

/** One connection of a scripted player. It joins, answers pings and tracks when the next frame is overdue. */
export class Connection {
  welcomed = false;
  #frameGapMs = 0;

  /** @param {import('./scripted-player.js').ScriptedPlayer} player @param {string} url */
  constructor(player, url) {
    const { device } = player;
    const join = { type: 'join', token: device.grant.token, session_id: device.sessionId };
    this.player = player;
    this.url = url;
    this.overdueAt = readClock() + JOIN_ROUND_TRIP_COUNT * device.roundTripMs + OVERDUE_MS;
    this.socket = new DelayedSocket(device, url);
    this.socket.addEventListener('open', () => this.sendFrame(join));
    this.socket.addEventListener('message', (/** @type {Json} */ { data }) => this.#handleFrame(JSON.parse(data)));
    this.socket.addEventListener('close', () => player.handleClose(this));
  }

  /** @param {Json} frame */
  sendFrame(frame) {
    if (this.socket.readyState === DelayedSocket.OPEN) this.socket.send(JSON.stringify(frame));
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
