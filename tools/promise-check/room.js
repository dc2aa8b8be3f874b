import { getQuestionPath } from './host.js';
import { judgeQuestion } from './moderation.js';
import { BEHAVIORS, MIN_PLANNED_REACTION_US } from './players/behaviors.js';
import { Device } from './players/device.js';
import { ScriptedPlayer } from './players/scripted-player.js';
import { SdkPlayer } from './players/sdk-player.js';
import { readClock, sleep } from './time.js';

/** @typedef {import('./random.js').Random} Random */

const CHOICES = ['choice-a', 'choice-b', 'choice-ç'];
/** A `scripted` player draws a behavior for each question. The others are honest and use the SDK. */
const PROFILES = ['fiber', 'steady_slow', 'scripted', 'mobile'];
const FIBER_ROUND_TRIP_MS = 15;
const SLOW_ROUND_TRIP_MS = 900;
/** The part of the allowance that a link leaves for the checker's own timers. */
const TIMER_MARGIN_MS = 100;
const PLAYER_ID_PREFIXES = ['p', 'P', 'é/', '🙂 ', '"%'];
const ROOM_SETTINGS = [
  {},
  {},
  { min_allowance_ms: 700, max_link_delay_ms: 1000 },
  { min_allowance_ms: 2000, max_link_delay_ms: 5000 },
];
const EVIDENCE_READ_COUNT = 3;

/** One room with its host and players. */
export class Room {
  /** @type {(SdkPlayer | ScriptedPlayer)[]} */
  players = [];
  question = 0;
  id = '';
  isDeleted = false;

  /** @param {import('./players/device.js').Environment} environment @param {Random} random @param {import('./main.js').Options} options */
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
      const index = this.players.length;
      const random = this.random.deriveStream(`player ${index}`);
      const profile = PROFILES[index % PROFILES.length];
      const endpoints = this.usesAllEndpoints ? random.shuffleItems(grant.endpoints) : grant.endpoints;
      const device = new Device(this.environment, this.id, { ...grant, endpoints }, this.#drawLink(random, profile));
      const standby = random.drawBoolean(10) ? 'always' : 'off';
      this.players.push(profile === 'scripted' ? new ScriptedPlayer(device) : new SdkPlayer(device, standby));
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
    const drawPlayerId = () => random.drawItem(this.players).device.grant.player_id;
    if (random.drawBoolean(6)) {
      await sleep(random.drawInteger(0, 1000));
      await judgeQuestion(this, random, drawPlayerId());
    }
    const { winner } = await this.host.pollResource(`${path}/ruling?wait_ms=${random.drawItem([700, 5000, 30_000])}`);
    for (let playerId = winner ?? drawPlayerId(); random.drawBoolean(15); playerId = drawPlayerId()) {
      await judgeQuestion(this, random, playerId);
      void this.host.sendOnce('GET', `${path}/outcome`);
    }
    for (let index = 0; index < Math.min(EVIDENCE_READ_COUNT, this.players.length); index++) {
      void this.host.sendOnce('GET', `${path}/answers/${encodeURIComponent(drawPlayerId())}`);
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
      excluded_players: random.drawBoolean(20) ? [random.drawItem(this.players).device.grant.player_id] : undefined,
    };
  }

  /** @param {Random} random @param {string} profile */
  #drawLink(random, profile) {
    const { min_allowance_ms } = this.settings;
    const maxRoundTripMs = min_allowance_ms ? min_allowance_ms - TIMER_MARGIN_MS : SLOW_ROUND_TRIP_MS;
    if (profile === 'steady_slow') {
      const oneWayMs = Math.min(maxRoundTripMs, SLOW_ROUND_TRIP_MS) / 2;
      return { downlinkMs: oneWayMs, uplinkMs: oneWayMs };
    }
    const roundTripMs = random.drawInteger(2, profile === 'mobile' ? maxRoundTripMs : FIBER_ROUND_TRIP_MS);
    const downlinkMs = random.drawInteger(0, roundTripMs);
    return { downlinkMs, uplinkMs: roundTripMs - downlinkMs };
  }

  /** Plans precede the question, so the expected ruling does not depend on what the server delivers. @param {Random} random @param {number} windowMs */
  #assignPlans(random, windowMs) {
    const resolutionUs = random.drawItem([1, 1, 50_000]);
    const behaviors = Object.keys(BEHAVIORS).filter((name) => name !== 'late' || windowMs <= 1500);
    const maxReactionUs = Math.min(windowMs * 1100, this.options.maxReactionMs * 1000);
    this.players.forEach((player, index) => {
      const profile = PROFILES[index % PROFILES.length];
      const link = this.#drawLink(random, profile);
      const reactionUs =
        Math.floor(random.drawInteger(MIN_PLANNED_REACTION_US, maxReactionUs) / resolutionUs) * resolutionUs;
      const sdkBehavior = random.drawBoolean(3) ? 'reload' : 'honest';
      const behavior = profile === 'scripted' ? random.drawItem(behaviors) : sdkBehavior;
      const plan = { behavior, reactionUs, choice: random.drawItem(CHOICES), ...link };
      player.device.link = link;
      player.device.plans.set(this.question, plan);
      const subject = { roomId: this.id, question: this.question, playerId: player.device.grant.player_id, profile };
      this.environment.recorder.recordEvent({ kind: 'plan', at: readClock(), ...subject, ...plan });
    });
  }
}
