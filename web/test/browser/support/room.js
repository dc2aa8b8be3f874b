/** @import { Cluster } from './cluster.js' */

/** @typedef {{player_id: string, reaction_us: number, choice: string | null}} RankingEntry */

/** The host's side of one room. */
export class Room {
  #cluster;
  #lastQuestion = 0;

  /**
   * @param {Cluster} cluster
   * @param {string} roomId
   */
  constructor(cluster, roomId) {
    this.#cluster = cluster;
    this.roomId = roomId;
  }

  getHostUrl(origin = this.#cluster.nodes[0].http_url) {
    const parameters = new URLSearchParams({ api_key: this.#cluster.apiKey, room_id: this.roomId });
    return `${origin}/host#${parameters}`;
  }

  /**
   * @param {string} playerId
   * @returns {Promise<{token: string, endpoints: string[]}>}
   */
  async createGrant(playerId) {
    return (await this.#cluster.callApi('POST', `rooms/${this.roomId}/tokens`, { player_ids: [playerId] })).tokens[0];
  }

  /** @param {string} playerId */
  async createJoinUrl(playerId, origin = this.#cluster.nodes[0].http_url) {
    return `${origin}/play#token=${(await this.createGrant(playerId)).token}`;
  }

  async createSpectatorUrl() {
    const { tokens } = await this.callApi('POST', 'tokens', { player_ids: ['screen'], role: 'spectator' });
    return `${this.#cluster.nodes[0].http_url}/play#token=${tokens[0].token}`;
  }

  /** Opens the next question. Its prompt is `Prompt <question>` unless `overrides` has one. */
  async openQuestion(overrides = {}) {
    const question = ++this.#lastQuestion;
    const body = { prompt: `Prompt ${question}`, answer_window_ms: 60_000, min_reaction_ms: 0, ...overrides };
    await this.#cluster.callApi('PUT', `rooms/${this.roomId}/questions/${question}`, body);
  }

  /** @returns {Promise<{winner: string | null, close_reason: string, cutoff_us: number, ranking: RankingEntry[]}>} */
  waitForRuling(question = this.#lastQuestion) {
    return this.#cluster.callApi('GET', `rooms/${this.roomId}/questions/${question}/ruling?wait_ms=1000`);
  }

  /**
   * @param {string} method
   * @param {string} path Relative to the room's URL.
   * @param {object} [body]
   */
  callApi(method, path, body) {
    return this.#cluster.callApi(method, `rooms/${this.roomId}/${path}`, body);
  }

  /** @returns {Promise<{primary: string, last_question: number, player_count: number}>} */
  fetchStatus() {
    return this.#cluster.callApi('GET', `rooms/${this.roomId}`);
  }
}
