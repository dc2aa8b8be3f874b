// Frame-by-frame control of a room, for probes.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import WebSocket from 'ws';
import { getQuestionPath } from '../host.js';
import { readClock, sleep, waitUntil } from '../time.js';

/** @import {Json} from '../history.js' */
/** @import {Host} from '../host.js' */
/** @typedef {Record<string, (host: Host) => Promise<void>>} Probes Each key states what its probe asserts. */
/** @typedef {Record<string, (cluster: import('../cluster.js').Cluster) => Promise<void>>} ClusterProbes These run in order. */

const FRAME_TIMEOUT_MS = 15_000;
/** Keeps a slow machine from ending a question before a probe does. */
const LONG_ALLOWANCE = { min_allowance_ms: 30_000, max_link_delay_ms: 30_000 };
export const SHORT_ALLOWANCE = { min_allowance_ms: 1500, max_link_delay_ms: 1500 };
/** Stays below the limit of 20 frames a second. */
const SERVICE_SAMPLE_INTERVAL_MS = 60;
/** A sample that takes longer may contain a stall of the service. */
const MAX_SERVICE_SAMPLE_MS = 160;
const SERVICE_TIME_TIMEOUT_MS = 90_000;

/** @type {Set<ManualClient>} */
const openClients = new Set();

/** Gives up every seat, so that the next probe has an idle cluster. */
export async function closeAllClients() {
  await Promise.allSettled([...openClients].map((client) => client.closeSocket(1000)));
  openClients.clear();
}

/** A WebSocket that answers pings and does nothing else by itself. */
export class ManualClient {
  /** @type {Json[]} */
  frames = [];
  closeCode = 0;
  answersPings = true;
  /** @type {Set<Json>} */
  #consumedFrames = new Set();

  /** @param {string} url @param {boolean} answersControlPings */
  constructor(url, answersControlPings) {
    this.socket = new WebSocket(url, { autoPong: answersControlPings });
    openClients.add(this);
    this.socket.on('error', () => this.socket.terminate());
    this.socket.on('close', (code) => (this.closeCode = code));
    this.socket.on('message', (data) => {
      const frame = JSON.parse(data.toString());
      this.frames.push(Object.defineProperty(frame, 'text', { value: data.toString() }));
      if (frame.type === 'ping' && this.answersPings) this.sendFrame({ type: 'pong', id: frame.id });
    });
  }

  /** @param {object | string} frame A string is sent as it is. */
  sendFrame(frame) {
    this.socket.send(typeof frame === 'string' ? frame : JSON.stringify(frame));
  }

  /** Returns the oldest frame of one of `types` that no earlier call returned. @param {string[]} types */
  async readFrame(...types) {
    const findFrame = () => this.frames.find((frame) => types.includes(frame.type) && !this.#consumedFrames.has(frame));
    await waitUntil(() => findFrame() ?? this.closeCode, `a frame of type ${types}`, FRAME_TIMEOUT_MS);
    const frame = findFrame() ?? assert.fail(`close code ${this.closeCode} before a frame of type ${types}`);
    this.#consumedFrames.add(frame);
    return frame;
  }

  /** Returns `receipt`, `error` or the refusal's reason. @param {object | string} frame */
  async requestReply(frame) {
    this.sendFrame(frame);
    const reply = await this.readFrame('receipt', 'refusal', 'error');
    assert.ok(reply.type === 'receipt' || ((reply.code ?? reply.reason) && reply.detail), reply.text);
    return reply.reason ?? reply.type;
  }

  waitForClose() {
    return waitUntil(() => this.closeCode, 'the end of the connection', FRAME_TIMEOUT_MS);
  }

  /** @param {number} code */
  closeSocket(code) {
    this.socket.close(code);
    return this.waitForClose();
  }
}

/** @param {Json} prompt @param {unknown} reactionUs @param {object} [fields] */
export function createAnswer({ question, stamp }, reactionUs, fields) {
  return { type: 'answer', question, stamp, reaction_us: reactionUs, ...fields };
}

export class Game {
  question = 0;

  /** @param {Host} host @param {string} roomId */
  constructor(host, roomId, answersControlPings = false) {
    this.answersControlPings = answersControlPings;
    this.host = host;
    this.roomId = roomId;
    this.roomPath = `/v1/rooms/${roomId}`;
  }

  /**
   * Without `settings`, delay refuses nothing: the allowance is long, and no control pong disproves a fixed report.
   * @param {Host} host @param {object} [settings]
   */
  static async create(host, settings) {
    return new Game(host, await host.createRoom(settings ?? LONG_ALLOWANCE), settings !== undefined);
  }

  getQuestionPath(question = this.question) {
    return getQuestionPath(this.roomId, question);
  }

  async connectClient(nodeIndex = 0) {
    const { nodes } = this.host.manifest;
    const client = new ManualClient(
      `${nodes[nodeIndex % nodes.length].http_url.replace('http', 'ws')}/v1/play`,
      this.answersControlPings,
    );
    await once(client.socket, 'open');
    return client;
  }

  /** @param {string} playerId */
  async createJoin(playerId, sessionId = 'first-session') {
    const [{ token }] = await this.host.createTokens(this.roomId, [playerId]);
    return { type: 'join', token, session_id: sessionId };
  }

  /** @param {string} playerId @param {string} [sessionId] */
  async joinPlayer(playerId, nodeIndex = 0, sessionId) {
    const join = await this.createJoin(playerId, sessionId);
    const client = await this.connectClient(nodeIndex);
    client.sendFrame(join);
    const welcome = await client.readFrame('welcome');
    assert.deepEqual([welcome.room_id, welcome.player_id], [this.roomId, playerId]);
    assert.ok(new Set(welcome.endpoints).size >= 3, welcome.text);
    return client;
  }

  /** Joins each player on another node. @param {string[]} playerIds */
  joinPlayers(...playerIds) {
    return Promise.all(playerIds.map((playerId, index) => this.joinPlayer(playerId, index)));
  }

  /** @param {object} [fields] */
  async openQuestion(fields) {
    const body = { prompt: 'text', answer_window_ms: 120_000, min_reaction_ms: 0, ...fields };
    const { status } = await this.host.sendRequest('PUT', this.getQuestionPath(++this.question), body);
    assert.ok(status === 201 || status === 200, `PUT returned ${status}`);
  }

  readRuling() {
    return this.host.pollResource(`${this.getQuestionPath()}/ruling?wait_ms=5000`, undefined, FRAME_TIMEOUT_MS);
  }

  /** @param {string} playerId */
  readOutcome(playerId) {
    return this.host.pollResource(
      `${this.getQuestionPath()}/answers/${encodeURIComponent(playerId)}`,
      undefined,
      FRAME_TIMEOUT_MS,
    );
  }

  /** Returns the manifest indexes of the room's replicas, the primary's first. */
  async getReplicaIndexes() {
    const { primary, replicas } = await this.host.pollResource(this.roomPath, undefined, FRAME_TIMEOUT_MS);
    const nodeIds = this.host.manifest.nodes.map(({ node_id }) => node_id);
    return [...new Set([primary, ...replicas])].map((nodeId) => nodeIds.indexOf(nodeId));
  }

  /**
   * Waits until the room has been responsive through every node for a total of `durationMs`, in which the players'
   * timers therefore ran. A refused answer is the sample, because its reply follows all pending commits.
   * @param {Json} prompt @param {number} durationMs
   */
  async waitForServiceTime(prompt, durationMs) {
    const observers = await this.joinPlayers(...this.host.manifest.nodes.map(({ node_id }) => `observer-${node_id}`));
    let serviceTimeMs = 0;
    const addSample = async () => {
      const startAt = readClock();
      await sleep(SERVICE_SAMPLE_INTERVAL_MS);
      await Promise.all(
        observers.map((observer) => observer.requestReply(createAnswer(prompt, Number.MAX_SAFE_INTEGER))),
      );
      const sampleMs = readClock() - startAt;
      if (sampleMs <= MAX_SERVICE_SAMPLE_MS) serviceTimeMs += sampleMs;
      return serviceTimeMs >= durationMs;
    };
    await waitUntil(addSample, `${durationMs} ms without a stall of the service`, SERVICE_TIME_TIMEOUT_MS, 0);
    await Promise.all(observers.map((observer) => observer.closeSocket(1000)));
  }

  /** @param {number} expected */
  waitForPlayerCount(expected) {
    const hasCount = async () => (await this.host.pollResource(this.roomPath)).player_count === expected;
    return waitUntil(hasCount, `player_count ${expected}`, FRAME_TIMEOUT_MS, 50);
  }
}

/** Opens a question that a second, silent player keeps open. @param {Host} host @param {object} [fields] */
export async function startQuestion(host, fields) {
  const game = await Game.create(host);
  const [client, other] = await game.joinPlayers('a', 'b');
  await game.openQuestion(fields);
  return { game, client, other, prompt: await client.readFrame('prompt') };
}
