import { Device } from '../players/device.js';
import { SdkPlayer } from '../players/sdk-player.js';
import { sleep, waitUntil } from '../time.js';

/** @import {Json} from '../history.js' */
/** @import {Random} from '../random.js' */

const PLAYER_IDS = ['ann', 'Bo', '=1+1', 'é/3', '🙂 4', 'ｚ5', '"6",', '007'];
const LINK = { downlinkMs: 1, uplinkMs: 1 };
const JOIN_TIMEOUT_MS = 120_000;
const LETTERS = ['a', 'b', 'B', 'ç'];
const TEXTS = [
  'São Paulo',
  ' sao  PAULO',
  'SA\u0303O\u00a0PAULO',
  'Sao-Paulo',
  'Straße',
  'STRASSE',
  'Łódź',
  'ｌｏｄｚ',
];
const NUMBERS = ['1969', '1,969', '1.969', '1 970', '١٩٦٨', '1968,5', '+1969.50', '−3', '-.5', '0,125', "2'000.0"];
/** The kinds of question: the fields of the body, and the choices that keys and answers are drawn from. */
const QUESTION_KINDS = [
  { grading: 'text', choices: TEXTS },
  { grading: 'nearest', choices: NUMBERS, invalidChoices: ['1e3', '1969 km', '19,69,0'] },
  { grading: 'exact', choices: LETTERS },
  { grading: 'host', choices: TEXTS, hasNoKey: true },
  { grading: 'text', choices: TEXTS, isBuzzer: true },
  { grading: 'exact', choices: LETTERS, hasNoKey: true },
];

/** A scored room or show. Its host makes one write at a time, so the history determines the order of its states. */
export class QuizGame {
  /** @type {SdkPlayer[]} */
  players = [];
  path = '';
  question = 0;

  /** @param {import('../players/device.js').Environment} environment @param {Random} random */
  constructor(environment, random) {
    this.environment = environment;
    this.host = environment.host;
    this.random = random;
  }

  /** @param {string} kind `room`, `show` or `huge_game`. */
  async start(kind) {
    const { host } = this;
    const createShow = async (/** @type {object} */ body) =>
      `/v1/shows/${(await host.sendRequest('POST', '/v1/shows', body)).body.show_id}`;
    const roomIds = [];
    while (roomIds.length < ({ room: 1, show: 3 }[kind] ?? 0)) roomIds.push(await host.createRoom({}));
    const roomPaths = roomIds.map((roomId) => `/v1/rooms/${roomId}`);
    const audience = kind === 'show' ? { room_ids: roomIds } : { expected_players: 25_000 };
    this.path = kind === 'room' ? roomPaths[0] : await createShow(audience);
    for (const [index, playerId] of PLAYER_IDS.entries()) {
      const tokenPath = `${roomPaths[index % roomPaths.length] ?? this.path}/tokens`;
      const [grant] = (await host.sendRequest('POST', tokenPath, { player_ids: [playerId] })).body.tokens;
      this.players.push(new SdkPlayer(new Device(this.environment, this.path, grant, LINK), 'off'));
    }
    await waitUntil(() => this.players.every(({ state }) => state === 'connected'), 'each welcome', JOIN_TIMEOUT_MS);
  }

  /** Plays one question, and judges it or earlier ones both before and after its release. */
  async playQuestion() {
    const question = ++this.question;
    const random = this.random.deriveStream(question);
    const path = `${this.path}/questions/${question}`;
    const body = this.#drawQuestion(random);
    await sleep(random.drawItem([0, 200, 600]));
    const { choices, invalidChoices = [] } = getQuestionKind(question);
    // Reactions are distinct, because no route orders the unranked answers of a show.
    random.shuffleItems(this.players).forEach(({ device }, index) => {
      const reactionUs = 150_000 + 30_000 * index + random.drawInteger(0, 9999);
      const choice = random.drawItem([...choices, ...invalidChoices]);
      device.plans.set(question, { behavior: 'honest', reactionUs, choice, ...LINK });
    });
    await this.host.sendRequest('PUT', path, body);
    await this.host.pollResource(`${path}/ruling?wait_ms=5000`);
    if (body.close_after) await Promise.all(PLAYER_IDS.map((playerId) => this.#readAnswer(path, playerId)));
    if (random.drawBoolean(60)) await this.#judgeQuestion(random, question);
    if (body.publish) {
      await this.readStandings();
      await this.host.sendRequest('POST', `${path}/release`);
    }
    await this.readStandings();
    while (random.drawBoolean(50)) await this.#judgeQuestion(random, random.drawInteger(1, question));
  }

  /** Asks every node once, and does not wait for one that is paused. */
  async readStandings() {
    const path = `${this.path}/standings`;
    await Promise.race(this.host.manifest.nodes.map((node) => this.host.sendOnce('GET', path, undefined, node)));
  }

  /** @param {Random} random */
  async readRandomResource(random) {
    const outcomeRoute = `questions/${random.drawInteger(1, Math.max(1, this.question))}/outcome`;
    const playerRoute = `standings/${encodeURIComponent(random.drawItem(PLAYER_IDS))}`;
    void this.host.sendOnce('GET', `${this.path}/${random.drawItem(['standings', playerRoute, outcomeRoute])}`);
    await sleep(150);
  }

  /** Reads the standings through every node, and every outcome. */
  async auditStoredData() {
    for (const node of this.host.manifest.nodes) await this.host.pollResource(`${this.path}/standings`, node);
    for (let question = 1; question <= this.question; question++) {
      await this.host.pollResource(`${this.path}/questions/${question}/outcome`);
    }
  }

  /** @param {string} path @param {string} playerId */
  #readAnswer(path, playerId) {
    return this.host.sendRequest('GET', `${path}/answers/${encodeURIComponent(playerId)}`);
  }

  /** @param {Random} random @returns {Json} */
  #drawQuestion(random) {
    const { grading, choices, hasNoKey, isBuzzer } = getQuestionKind(this.question);
    const drawAmount = () => random.drawItem([0, 1, 10, 999, 1_000_000]);
    const points = { win: drawAmount(), correct: 1 + random.drawInteger(0, 9), speed: drawAmount() };
    return {
      prompt: this.question,
      answer_window_ms: random.drawItem([1500, 2777]),
      grading,
      correct_choices: hasNoKey ? undefined : drawChoices(random, grading, choices),
      close_after: isBuzzer ? { answer_count: 1, trailing_ms: 0 } : undefined,
      points: this.question === 1 || random.drawBoolean(85) ? points : undefined,
      publish: random.drawBoolean(40) ? 'on_release' : undefined,
    };
  }

  /** @param {Random} random @param {number} question */
  async #judgeQuestion(random, question) {
    const path = `${this.path}/questions/${question}`;
    const { winner, voided, judgements } = await this.host.pollResource(`${path}/outcome`);
    if (!voided && random.drawBoolean(10)) {
      await this.host.sendRequest('PUT', `${path}/void`, { reason: 'void' });
    } else if (winner !== null && random.drawBoolean(40)) {
      await this.host.sendRequest('PUT', `${path}/disqualifications/${encodeURIComponent(winner)}`, {
        reason: 'cheat',
      });
    } else {
      const number = 1 + judgements.filter((/** @type {Json} */ { kind }) => kind === 'regrade').length;
      await this.host.sendRequest('PUT', `${path}/regrades/${number}`, drawRegrade(random, question));
    }
    await this.readStandings();
  }
}

/** @param {number} question */
function getQuestionKind(question) {
  return QUESTION_KINDS[(question - 1) % QUESTION_KINDS.length];
}

/** @param {Random} random @param {string} grading @param {string[]} choices */
function drawChoices(random, grading, choices) {
  return random.shuffleItems(choices).slice(0, grading === 'nearest' ? 1 : random.drawInteger(1, 2));
}

/** @param {Random} random @param {number} question */
function drawRegrade(random, question) {
  const kind = getQuestionKind(question);
  const grading = random.drawBoolean(25) ? random.drawItem(['exact', 'text']) : undefined;
  const regrade = { reason: 'key', grading, correct_choices: drawChoices(random, kind.grading, kind.choices) };
  if ((grading ?? kind.grading) === 'nearest' || random.drawBoolean(50)) return regrade;
  const [first, second, third] = random.shuffleItems(PLAYER_IDS);
  const choices = random.drawBoolean(30) ? { correct_choices: undefined } : {};
  return { ...regrade, ...choices, correct_players: [first, second], incorrect_players: [third] };
}
