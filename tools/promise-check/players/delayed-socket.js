import { connect } from 'node:net';
import { connect as connectTls } from 'node:tls';
import WebSocket from 'ws';
import { PLAYERS } from '../network.js';
import { readClock } from '../time.js';

/** TCP and TLS. The upgrade or HTTP request is the third round trip of a new connection. */
export const HANDSHAKE_ROUND_TRIP_COUNT = 2;
const CLOSE_CODE_ABNORMAL = 1006;
let socketCount = 0;

/** Runs callbacks in submission order, each at the latest after its delay: a timer also runs all earlier callbacks. */
class DelayQueue {
  /** @type {(() => void)[]} */
  #callbacks = [];

  /** @param {number} delayMs @param {() => void} callback */
  addCallback(delayMs, callback) {
    this.#callbacks.push(callback);
    setTimeout(() => this.#callbacks.splice(0, this.#callbacks.indexOf(callback) + 1).forEach((due) => due()), delayMs);
  }
}

/**
 * A browser's WebSocket behind the device's link, which delays handshakes and all frames, control frames too. Text
 * frames are recorded on the server's side of the link.
 */
export class DelayedSocket extends EventTarget {
  static OPEN = WebSocket.OPEN;
  id = ++socketCount;
  /** @type {number} */
  readyState = WebSocket.CONNECTING;
  #device;
  #network;
  #recorder;
  /** @type {import('node:net').Socket | undefined} */
  #tcpSocket;
  /** @type {WebSocket | undefined} */
  #webSocket;
  #uplink = new DelayQueue();
  #downlink = new DelayQueue();

  /** @param {import('./device.js').Device} device @param {string} url */
  constructor(device, url) {
    super();
    const { roomId, sessionId, grant, environment } = device;
    this.#device = device;
    this.#network = environment.network;
    this.#recorder = environment.recorder;
    this.nodeId = device.getNodeId(url);
    const owner = { roomId, playerId: grant.player_id, sessionId, nodeId: this.nodeId };
    this.#recorder.recordEvent({ kind: 'connect', at: readClock(), connectionId: this.id, ...owner });
    this.#sendToServer(() => this.#connectTcp(new URL(url)));
  }

  /** @param {string} text */
  send(text) {
    this.#sendToServer(() => {
      if (this.#webSocket?.readyState !== WebSocket.OPEN) return;
      const at = readClock();
      this.#webSocket.send(text);
      const lagMs = Math.ceil(readClock() - at);
      this.#recorder.recordEvent({ kind: 'sent', at, connectionId: this.id, frame: JSON.parse(text), lagMs });
    });
  }

  /** @param {number} code @param {string} [reason] */
  close(code, reason) {
    this.#recordClose(code, '', true);
    this.readyState = WebSocket.CLOSED;
    this.#sendToServer(() => (this.#webSocket ? this.#webSocket.close(code, reason) : this.#tcpSocket?.destroy()));
  }

  /** Ends the connection without a close frame, and discards the frames on the link. */
  terminate() {
    this.#recordClose(CLOSE_CODE_ABNORMAL, '', true);
    this.readyState = WebSocket.CLOSED;
    this.#network.sendOverRoute(PLAYERS, this.nodeId, () => this.#tcpSocket?.destroy());
  }

  /** Resets the connection in both directions, as a middlebox near the server does. */
  resetConnection() {
    this.#tcpSocket?.resetAndDestroy();
  }

  /** Withholds all traffic of this connection until `Network.unblockRoutes`. */
  stallConnection() {
    this.#network.blockRoute(PLAYERS, `connection ${this.id}`);
  }

  /** @param {URL} url */
  #connectTcp(url) {
    if (this.readyState === WebSocket.CLOSED) return;
    const port = Number(url.port) || (url.protocol === 'wss:' ? 443 : 80);
    const socket = connect({ host: url.hostname, port, noDelay: true });
    this.#tcpSocket = socket;
    socket.on('error', () => socket.destroy());
    socket.on('close', () => this.#webSocket ?? this.#handleClose(CLOSE_CODE_ABNORMAL, ''));
    const sendUpgrade = () => this.#network.sendOverRoute(PLAYERS, this.nodeId, () => this.#upgradeSocket(url, socket));
    socket.on('connect', () => setTimeout(sendUpgrade, HANDSHAKE_ROUND_TRIP_COUNT * this.#device.roundTripMs));
  }

  /** @param {URL} url @param {import('node:net').Socket} socket */
  #upgradeSocket(url, socket) {
    if (socket.destroyed) return;
    const createConnection = () =>
      url.protocol === 'wss:'
        ? connectTls({ socket, host: url.hostname, secureContext: this.#network.secureContext })
        : socket;
    const webSocket = new WebSocket(url, { perMessageDeflate: false, autoPong: false, createConnection });
    this.#webSocket = webSocket;
    webSocket.on('error', () => webSocket.terminate());
    webSocket.on('close', (code, reason) => this.#handleClose(code, reason.toString()));
    webSocket.on('ping', (payload) =>
      this.#sendToDevice(() => this.#device.answersControlPings && this.#sendToServer(() => webSocket.pong(payload))),
    );
    webSocket.on('open', () => {
      this.#network.playerSockets.add(this);
      this.#sendToDevice(() => {
        this.readyState = WebSocket.OPEN;
        this.dispatchEvent(new Event('open'));
      });
    });
    webSocket.on('message', (bytes) => {
      const data = bytes.toString();
      const at = readClock();
      const lagMs = Math.ceil(at - this.#recorder.drainedAt);
      this.#recorder.recordEvent({ kind: 'received', at, connectionId: this.id, frame: JSON.parse(data), lagMs });
      this.#sendToDevice(() => this.dispatchEvent(Object.assign(new Event('message'), { data })));
    });
  }

  /** @param {number} code @param {string} reason */
  #handleClose(code, reason) {
    this.#network.playerSockets.delete(this);
    this.#recordClose(code, reason, false);
    this.#sendToDevice(() => {
      this.readyState = WebSocket.CLOSED;
      this.dispatchEvent(Object.assign(new Event('close'), { code, reason }));
    });
  }

  /** @param {number} code @param {string} reason @param {boolean} byClient */
  #recordClose(code, reason, byClient) {
    if (this.readyState === WebSocket.CLOSED) return;
    this.#recorder.recordEvent({ kind: 'close', at: readClock(), connectionId: this.id, code, reason, byClient });
  }

  /** @param {() => void} callback */
  #sendToServer(callback) {
    this.#uplink.addCallback(this.#device.link.uplinkMs, () => this.#sendOverRoute(PLAYERS, this.nodeId, callback));
  }

  /** @param {() => void} callback */
  #sendToDevice(callback) {
    const runUnlessClosed = () => this.readyState === WebSocket.CLOSED || callback();
    this.#sendOverRoute(this.nodeId, PLAYERS, () =>
      this.#downlink.addCallback(this.#device.link.downlinkMs, runUnlessClosed),
    );
  }

  /** @param {string} source @param {string} target @param {() => void} callback */
  #sendOverRoute(source, target, callback) {
    this.#network.sendOverRoute(PLAYERS, `connection ${this.id}`, () =>
      this.#network.sendOverRoute(source, target, callback),
    );
  }
}
