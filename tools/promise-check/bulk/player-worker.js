// A child process of main.js. It plays honest players on the SDK, and some of them depart.
import WebSocket from 'ws';
import { joinRoom } from '../../../web/sdk/index.js';
import { Random } from '../random.js';
import { sleep } from '../time.js';
import { CORRECT_CHOICE, ROUND_INTERVAL_MS, readSharedClock, STAYING_PLAYER_ID } from './schedule.js';

/** @import { RoomQuestion } from './report.js' */
/** @typedef {{room_id: string, player_id: string, token: string, endpoints: string[]}} Grant */

/** Of 1,000 players in each round, as in workloads/real_departures_62k.json. */
const DEPARTURE_COUNTS = { close_page: 5, crash: 1, reload: 2, lock: 2, network_change: 2 };
const DEPARTURES = Object.entries(DEPARTURE_COUNTS).flatMap(([name, count]) => Array(count).fill(name));
const SILENT_PERCENT = 2;
const JOIN_BATCH_SIZE = 50;

/** @type {Map<string, DepartingPlayer>} */
const playersByToken = new Map();
/** @type {Map<string, RoomQuestion>} */
const questions = new Map();

/** Learns its player from the join frame. */
class PlayerSocket extends WebSocket {
  /** @type {DepartingPlayer | undefined} */
  #player;
  #isSilent = false;

  /** @param {string} url */
  constructor(url) {
    super(url, { perMessageDeflate: false });
    this.on('error', () => this.terminate());
    this.on('close', () => this.#player?.sockets.delete(this));
  }

  /** @param {string} text */
  send(text) {
    if (!this.#player) {
      this.#player = playersByToken.get(JSON.parse(text).token);
      this.#player?.sockets.add(this);
      if (this.#player?.isOffline) this.terminate();
    }
    if (!this.#isSilent && this.readyState === WebSocket.OPEN) super.send(text);
  }

  /** @param {number} [code] @param {string} [reason] */
  close(code, reason) {
    if (!this.#isSilent) super.close(code, reason);
  }

  /** Loses the connection without FIN or RST. */
  dropTraffic() {
    this.#isSilent = true;
    this.pause();
  }
}
Object.assign(globalThis, { WebSocket: PlayerSocket });

class DepartingPlayer {
  /** @type {Set<PlayerSocket>} */
  sockets = new Set();
  isOffline = false;
  #isAbsent = false;
  #grant;
  #random;
  #player;

  /** @param {Grant} grant @param {Random} random */
  constructor(grant, random) {
    this.#grant = grant;
    this.#random = random;
    playersByToken.set(grant.token, this);
    this.#player = joinRoom(grant);
    this.welcomed = new Promise((resolve) => this.#player.on('welcome', resolve));
    this.#player.on('prompt', ({ question }) => this.#answerPrompt(question));
    this.#player.on('receipt', ({ question }) => this.#recordTime(question, 'receiptAt'));
    this.#player.on('ruling', ({ question }) => this.#recordTime(question, 'rulingAt'));
  }

  /** @param {number} round */
  async departAtRandom(round) {
    const random = this.#random.deriveStream(`departure ${round}`);
    const departure = DEPARTURES[random.drawInteger(0, 999)];
    if (!departure || this.#isAbsent || this.#grant.player_id === STAYING_PLAYER_ID) return;
    this.#isAbsent = true;
    await sleep(random.drawInteger(0, ROUND_INTERVAL_MS));
    if (departure === 'lock' || departure === 'network_change') {
      this.isOffline = true;
      this.sockets.forEach((socket) => socket.dropTraffic());
      await sleep(departure === 'lock' ? random.drawInteger(5000, 60_000) : random.drawInteger(500, 3000));
      this.isOffline = false;
      this.sockets.forEach((socket) => socket.emit('close', 1006, Buffer.alloc(0)));
    } else {
      this.sockets.forEach((socket) => (departure === 'crash' ? socket.terminate() : socket.close(4005, 'unload')));
      this.#player.close();
      if (departure !== 'reload') return;
      await sleep(300);
      this.#player.rejoin();
    }
    this.#isAbsent = false;
  }

  /** @param {number} question */
  async #answerPrompt(question) {
    this.#recordTime(question, 'promptAt');
    const random = this.#random.deriveStream(question);
    const isStaying = this.#grant.player_id === STAYING_PLAYER_ID;
    if (!isStaying && random.drawBoolean(SILENT_PERCENT)) return;
    await sleep(random.drawInteger(1000, 4000));
    const choice = isStaying || random.drawBoolean(50) ? CORRECT_CHOICE : 'wrong';
    this.#player.answer({ timeStamp: performance.now() }, choice);
  }

  /** @param {number} question @param {'promptAt' | 'receiptAt' | 'rulingAt'} field */
  #recordTime(question, field) {
    const { room_id, player_id } = this.#grant;
    if (player_id !== STAYING_PLAYER_ID) return;
    const record = questions.get(`${room_id}/${question}`) ?? { room_id, question };
    record[field] ??= readSharedClock();
    questions.set(`${room_id}/${question}`, record);
  }
}

/** @param {Grant[]} grants @param {Random} random */
async function joinPlayers(grants, random) {
  for (let start = 0; start < grants.length; start += JOIN_BATCH_SIZE) {
    const players = grants
      .slice(start, start + JOIN_BATCH_SIZE)
      .map((grant, index) => new DepartingPlayer(grant, random.deriveStream(start + index)));
    await Promise.all(players.map((player) => player.welcomed));
  }
}

/** @param {{grants?: Grant[], seed?: string, round?: number}} command Without fields, it asks for the records. */
async function runCommand({ grants, seed, round }) {
  if (grants) await joinPlayers(grants, new Random(`${seed}`));
  if (round) playersByToken.forEach((player) => player.departAtRandom(round));
  else process.send?.([...questions.values()]);
}

process.on('message', runCommand);
process.on('disconnect', () => process.exit());
