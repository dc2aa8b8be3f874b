import { BEHAVIORS } from './behaviors.js';
import { getQuestionPath } from './host.js';
import { Player } from './player.js';
import { readClock, sleep } from './time.js';

/** @typedef {import('./random.js').Random} Random */

const CHOICES = ['choice-a', 'choice-b', 'choice-ç'];
/** `fiber` and `mobile` players are always honest; an `erratic` one draws a behavior for each question. */
const PROFILES = ['fiber', 'mobile', 'erratic'];
const PLAYER_ID_PREFIXES = ['p', 'P', 'é/', '🙂 ', '"%'];
const ROOM_SETTINGS = [
  { min_allowance_ms: 1200, max_link_delay_ms: 3000 },
  { min_allowance_ms: 1200, max_link_delay_ms: 3000 },
  { min_allowance_ms: 700, max_link_delay_ms: 1000 },
  { min_allowance_ms: 2000, max_link_delay_ms: 5000 },
];
const EVIDENCE_READ_COUNT = 3;

/** One room with its host and players. */
export class Room {
  /** @type {Player[]} */
  players = [];
  question = 0;
  id = '';

  /** @param {import('./player.js').Environment} environment @param {Random} random @param {import('./main.js').Options} options */
  constructor(environment, random, options) {
    this.options = options;
    this.environment = environment;
    this.host = environment.host;
    this.random = random;
    this.settings = random.drawItem(ROOM_SETTINGS);
    this.usesAllEndpoints = random.drawBoolean(50);
  }

  /** @param {number} playerCount */
  async addPlayers(playerCount) {
    this.id ||= await this.host.createRoom(this.settings);
    const playerIds = Array.from(
      { length: playerCount },
      (_, index) => `${PLAYER_ID_PREFIXES[index % PLAYER_ID_PREFIXES.length]}${this.players.length + index}`,
    );
    for (const grant of await this.host.createTokens(this.id, playerIds)) {
      this.players.push(
        new Player(this.environment, this.id, grant, this.usesAllEndpoints ? this.players.length >> 1 : 0),
      );
    }
  }

  async playQuestion() {
    const random = this.random.deriveStream(this.question + 1);
    await sleep(random.drawItem([0, 50, 400, 1500]));
    const path = getQuestionPath(this.id, ++this.question);
    const body = this.#drawQuestion(random);
    this.#assignPlans(random, body.answer_window_ms);
    const bodies = random.drawBoolean(25) ? [body, { ...body, prompt: 'second host' }, body] : [body];
    await Promise.all(bodies.map((request) => this.host.sendRequest('PUT', path, request)));
    await this.host.pollResource(`${path}/ruling?wait_ms=${random.drawItem([700, 5000, 30_000])}`);
    for (let index = 0; index < Math.min(EVIDENCE_READ_COUNT, this.players.length); index++) {
      void this.host.sendOnce(
        'GET',
        `${path}/answers/${encodeURIComponent(random.drawItem(this.players).grant.player_id)}`,
      );
    }
    // The node with the oldest state is the one that could still answer 202.
    for (const node of this.host.manifest.nodes)
      void this.host.sendOnce('GET', `${path}/ruling?limit=2`, undefined, node);
  }

  /** @param {Random} random */
  #drawQuestion(random) {
    return {
      prompt: { text: `${this.id} ${this.question}` },
      answer_window_ms: random.drawItem(this.options.windowsMs),
      min_reaction_ms: random.drawItem([0, 100, 150]),
      correct_choices: random.drawBoolean(40) ? [random.drawItem(CHOICES)] : undefined,
      close_after: random.drawBoolean(this.options.buzzerPercent)
        ? { answer_count: random.drawInteger(1, 4), trailing_ms: random.drawItem([0, 50, 400]) }
        : undefined,
      excluded_players: random.drawBoolean(20) ? [random.drawItem(this.players).grant.player_id] : undefined,
    };
  }

  /** Plans precede the question, so the expected ruling does not depend on what the server delivers. @param {Random} random @param {number} windowMs */
  #assignPlans(random, windowMs) {
    const resolutionUs = random.drawItem([1, 1, 50_000]);
    const behaviors = Object.keys(BEHAVIORS).filter((name) => name !== 'late' || windowMs <= 1500);
    const maxReactionUs = Math.min(windowMs * 1100, this.options.maxReactionMs * 1000);
    this.players.forEach((player, index) => {
      const profile = PROFILES[index % PROFILES.length];
      const roundTripMs = random.drawInteger(2, profile === 'mobile' ? this.settings.min_allowance_ms - 300 : 20);
      const downlinkMs = random.drawInteger(0, roundTripMs);
      const link = { downlinkMs, uplinkMs: roundTripMs - downlinkMs };
      const reactionUs = Math.floor(random.drawInteger(150_000, maxReactionUs) / resolutionUs) * resolutionUs;
      const behavior = profile === 'erratic' ? random.drawItem(behaviors) : 'honest';
      const plan = { behavior, reactionUs, choice: random.drawItem(CHOICES), ...link };
      player.link = link;
      player.plans.set(this.question, plan);
      const subject = { roomId: this.id, question: this.question, playerId: player.grant.player_id, profile };
      this.environment.recorder.recordEvent({ kind: 'plan', at: readClock(), ...subject, ...plan });
    });
  }
}
