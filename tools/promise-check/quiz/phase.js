import { injectFault } from '../faults.js';
import { Host } from '../host.js';
import { Network } from '../network.js';
import { Random } from '../random.js';
import { readClock, waitUntil } from '../time.js';
import { QuizGame } from './game.js';

/** @import {HistoryEvent} from '../history.js' */

const GAME_KINDS = ['room', 'room', 'show', 'huge_game'];
/** Covers each kind of question, however slow the machine is. */
const MIN_QUESTION_COUNT = 6;
const FRAME_TIMEOUT_MS = 90_000;

/** Tracks the `standings` frames that each player has received. */
class StandingsTracker {
  /** @type {Map<number, string>} */
  #playerNames = new Map();
  /** @type {Set<string>} */
  #receivedVersions = new Set();

  /** @param {import('../history.js').Recorder} recorder */
  constructor(recorder) {
    this.recorder = recorder;
  }

  get drainedAt() {
    return this.recorder.drainedAt;
  }

  /** @param {HistoryEvent} event */
  recordEvent(event) {
    this.recorder.recordEvent(event);
    if (event.kind === 'connect') this.#playerNames.set(event.connectionId, `${event.roomId} ${event.playerId}`);
    if (event.kind !== 'received' || event.frame.type !== 'standings') return;
    const { question, judgement_count } = event.frame;
    this.#receivedVersions.add(`${this.#playerNames.get(event.connectionId)} ${question} ${judgement_count}`);
  }

  /** @param {QuizGame} game */
  async waitUntilCurrent({ host, path, players }) {
    const { question, judgement_count } = await host.pollResource(`${path}/standings`);
    for (const { device } of players) {
      const version = `${path} ${device.grant.player_id} ${question} ${judgement_count}`;
      await waitUntil(() => this.#receivedVersions.has(version), `the standings frame ${version}`, FRAME_TIMEOUT_MS);
    }
  }
}

/** Plays scored rooms and shows under faults. @param {import('../cluster.js').Cluster} cluster @param {import('../main.js').Options} options */
export async function playQuizUnderFaults(cluster, { seed, faultCount, actions }) {
  const recorder = new StandingsTracker(cluster.recorder);
  const network = new Network();
  await cluster.routePeersThrough(network);
  await cluster.restartAllNodes();
  const environment = { host: new Host(cluster.manifest, recorder), network, recorder };
  const games = GAME_KINDS.map((_, index) => new QuizGame(environment, new Random(`${seed}/quiz/${index}`)));
  await Promise.all(games.map((game, index) => game.start(GAME_KINDS[index])));

  const random = new Random(`${seed}/faults`);
  let hasPendingFaults = true;
  const injectFaults = async () => {
    for (let index = 0; index < faultCount; index++) {
      await injectFault({ cluster, network, random }, actions[index % actions.length]);
    }
    hasPendingFaults = false;
  };
  const playGame = async (/** @type {QuizGame} */ game) => {
    while (hasPendingFaults || game.question < MIN_QUESTION_COUNT) await game.playQuestion();
    await recorder.waitUntilCurrent(game);
  };
  const readGame = async (/** @type {QuizGame} */ game) => {
    const readerRandom = game.random.deriveStream('reader');
    while (hasPendingFaults) await game.readRandomResource(readerRandom);
  };
  await Promise.all([injectFaults(), ...games.map(playGame), ...games.map(readGame)]);

  for (const player of games.flatMap(({ players }) => players)) player.stop();
  await cluster.restartAllNodes();
  recorder.recordEvent({ kind: 'audit', at: readClock() });
  await Promise.all(games.map((game) => game.auditStoredData()));
}
