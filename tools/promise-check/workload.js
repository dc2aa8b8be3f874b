import { getQuestionPath } from './host.js';
import { playShortLivedRoom, readDeletedRoom } from './moderation.js';
import { SdkPlayer } from './players/sdk-player.js';
import { Room } from './room.js';
import { readClock, sleep, waitUntil } from './time.js';

const JOIN_TIMEOUT_MS = 60_000;

/** Rooms that play questions back to back, feed consumers, and readers that ask arbitrary nodes. */
export class Workload {
  /** @type {Room[]} */
  rooms = [];
  /** @type {Room[]} */
  #shortLivedRooms = [];
  /** @type {Promise<void>[]} */
  #loops = [];
  #running = true;

  /**
   * @param {import('./players/device.js').Environment} environment @param {import('./random.js').Random} random
   * @param {import('./main.js').Options} options
   */
  constructor(environment, random, options) {
    this.environment = environment;
    this.host = environment.host;
    this.random = random;
    this.options = options;
  }

  async start() {
    const { playerCount, roomSizes } = this.options;
    for (let remainingCount = playerCount; remainingCount > 0;) {
      const size = Math.min(remainingCount, roomSizes[this.rooms.length % roomSizes.length]);
      const room = new Room(this.environment, this.random.deriveStream(this.rooms.length), this.options);
      await room.addPlayers(size);
      this.rooms.push(room);
      this.#startLoop(() => room.playQuestion());
      remainingCount -= size;
    }
    for (const route of await this.#listFeedRoutes()) {
      const readPage = this.#createFeedReader(route, 'limit=3&wait_ms=2000');
      this.#startLoop(readPage);
    }
    this.#startLoop(() => {
      const random = this.random.deriveStream(`short-lived ${this.#shortLivedRooms.length}`);
      const room = new Room(this.environment, random, this.options);
      this.#shortLivedRooms.push(room);
      return playShortLivedRoom(room);
    });
    const readerRandom = this.random.deriveStream('reader');
    this.#startLoop(() => this.#readRandomResource(readerRandom));
    await this.#waitUntilConnected();
  }

  /** Seats more players at once in a running room. */
  startJoinSpike() {
    const spikeSize = Math.min(1000, Math.floor((this.options.playerCount * this.options.joinPercent) / 100));
    if (spikeSize > 0) return this.random.drawItem(this.rooms).addPlayers(spikeSize);
  }

  /** Records each room's primary, which shows the rooms that the next fault may affect. */
  readPrimaries() {
    return Promise.all(this.rooms.map(({ id }) => this.host.sendOnce('GET', `/v1/rooms/${id}`)));
  }

  /** Lets every open question end and every answer get its reply. */
  async stop() {
    this.#running = false;
    await Promise.all(this.#loops);
    const players = this.rooms.flatMap((room) => room.players);
    await sleep(4000);
    const hasAllReplies = () => !players.some((player) => player.hasPendingAnswer());
    await waitUntil(hasAllReplies, 'a reply to every answer', 15_000).catch((error) => this.#recordFailure(error));
    await this.#waitUntilConnected().catch((error) => this.#recordFailure(error));
    players.forEach((player) => player.stop());
  }

  /** Reads every ruling from the store of each of its replicas, and every feed from its start. */
  async auditStoredData() {
    this.environment.recorder.recordEvent({ kind: 'audit', at: readClock() });
    const auditRoom = async (/** @type {Room} */ room) => {
      if (room.isDeleted) return readDeletedRoom(room);
      for (let question = 1; question <= room.question; question++) {
        await this.host.pollResource(`${getQuestionPath(room.id, question)}/outcome`);
        const path = `${getQuestionPath(room.id, question)}/ruling?replica=local`;
        await waitUntil(
          () => this.#isOnAllReplicas(room, path),
          `status 200 from each replica for ${path}`,
          20_000,
          200,
        );
      }
    };
    await Promise.all(
      [...this.rooms, ...this.#shortLivedRooms].map((room) =>
        auditRoom(room).catch((error) => this.#recordFailure(error)),
      ),
    );
    for (const route of await this.#listFeedRoutes()) {
      const readPage = this.#createFeedReader(route, 'limit=100');
      while (await readPage());
    }
  }

  /** A player without a seat is owed nothing, so the other checks would pass if nobody could join. */
  async #waitUntilConnected() {
    for (const player of this.rooms.flatMap((room) => room.players).filter((item) => item instanceof SdkPlayer)) {
      const { roomId, grant } = player.device;
      await waitUntil(
        () => player.state === 'connected',
        `a welcome of ${grant.player_id} in ${roomId}`,
        JOIN_TIMEOUT_MS,
      );
    }
  }

  async #listFeedRoutes() {
    /** @type {{partitions: string[]}} */
    const { partitions } = await this.host.pollResource('/v1/feeds');
    return partitions.flatMap((partition) => [`/v1/feeds/${partition}`, `/v1/feeds/${partition}/events`]);
  }

  /** Replicas can move at any time, so each call reads their list. @param {Room} room @param {string} path */
  async #isOnAllReplicas(room, path) {
    const { replicas } = await this.host.pollResource(`/v1/rooms/${room.id}`);
    const nodes = this.host.manifest.nodes.filter(({ node_id }) => replicas.includes(node_id));
    const responses = await Promise.all(nodes.map((node) => this.host.sendOnce('GET', path, undefined, node)));
    return responses.every(({ status }) => status === 200);
  }

  /** The reader returns whether its cursor advanced. @param {string} route @param {string} query */
  #createFeedReader(route, query) {
    let cursorQuery = '';
    return async () => {
      const page = await this.host.pollResource(`${route}?${query}${cursorQuery}`);
      const previousQuery = cursorQuery;
      cursorQuery = `&after=${encodeURIComponent(page.cursor)}`;
      return cursorQuery !== previousQuery;
    };
  }

  /** @param {import('./random.js').Random} random */
  async #readRandomResource(random) {
    const room = random.drawItem(this.rooms);
    const path = getQuestionPath(room.id, Math.max(1, room.question + random.drawInteger(-2, 1)));
    const answerRoute = `answers/${encodeURIComponent(random.drawItem(room.players).device.grant.player_id)}`;
    const route = random.drawItem([
      'ruling',
      'ruling?replica=local',
      'ruling?offset=1&limit=4&wait_ms=900',
      answerRoute,
    ]);
    void this.host.sendOnce('GET', random.drawBoolean(15) ? `/v1/rooms/${room.id}` : `${path}/${route}`);
    await sleep(25);
  }

  /** @param {() => Promise<unknown>} runIteration */
  #startLoop(runIteration) {
    const runLoop = async () => {
      while (this.#running) await runIteration();
    };
    this.#loops.push(runLoop().catch((error) => this.#recordFailure(error)));
  }

  /** @param {Error} error */
  #recordFailure(error) {
    this.environment.recorder.recordEvent({ kind: 'failure', at: readClock(), detail: error.message });
  }
}
