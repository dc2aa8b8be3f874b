import { MAX_BATCH_SIZE, splitArray } from './batches.js';
import {
  addIdempotencyKey,
  callApi,
  createIdempotencyKey,
  formatPath,
  iterateList,
  RULING_POLL_MS,
} from './requests.js';
import { readCsv, sendRegrade } from './scoring.js';
/** @import * as Api from './api-types.js' */
/** @import { ListOptions, RequestSender } from './requests.js' */
/** @import { RegradeOptions } from './scoring.js' */
/** @import * as Shows from './show-types.js' */
/** @import { CallOptions } from './transport.js' */

const MAX_RANKING_PAGE_SIZE = 10_000;

/** The calls for shows, at `HostClient.shows`. A method behaves like a room's of the same name, unless it says otherwise. */
export class ShowClient {
  #sender;

  /** @param {RequestSender} sender */
  constructor(sender) {
    this.#sender = sender;
  }

  /**
   * Ranks `room_ids` together, or creates a huge game for `expected_players`.
   * @param {Shows.ShowRequest} body
   * @param {CallOptions} [options]
   * @returns {Promise<{show_id: string}>}
   */
  async createShow(body, options) {
    const key = body.idempotency_key ?? createIdempotencyKey();
    return callApi(this.#sender, 'POST', '/v1/shows', options, { ...body, idempotency_key: key });
  }

  /**
   * @param {string} showId
   * @param {CallOptions} [options]
   * @returns {Promise<Shows.Show>}
   */
  async getShow(showId, options) {
    return callApi(this.#sender, 'GET', formatPath`/v1/shows/${showId}`, options);
  }

  /**
   * @param {ListOptions} [options]
   * @returns {AsyncGenerator<Shows.ListedShow>}
   */
  listShows(options) {
    return iterateList(this.#sender, '/v1/shows', 'shows', options);
  }

  /**
   * Yields no ID for a huge game.
   * @param {string} showId
   * @param {ListOptions} [options]
   * @returns {AsyncGenerator<string>}
   */
  listRoomIds(showId, options) {
    return iterateList(this.#sender, formatPath`/v1/shows/${showId}/rooms`, 'room_ids', options);
  }

  /**
   * Makes the show's outcomes final. It ends a huge game's connections, but leaves existing rooms open.
   * @param {string} showId
   * @param {CallOptions} [options]
   */
  async closeShow(showId, options) {
    await this.#sendWrite('POST', formatPath`/v1/shows/${showId}/close`, options);
  }

  /**
   * @param {string} showId
   * @param {CallOptions} [options]
   */
  async deleteShow(showId, options) {
    await this.#sendWrite('DELETE', formatPath`/v1/shows/${showId}`, options);
  }

  /**
   * Returns a huge game's grant for each of any number of IDs, in order.
   * @param {string} showId
   * @param {string[]} playerIds
   * @param {Api.TokenFields} [fields]
   * @param {CallOptions} [options]
   * @returns {Promise<Api.PlayerGrant[]>}
   */
  async createTokens(showId, playerIds, fields, options) {
    const grants = [];
    for (const batch of splitArray('playerIds', playerIds, MAX_BATCH_SIZE)) {
      const body = { ...fields, player_ids: batch };
      grants.push(...(await this.#sendWrite('POST', formatPath`/v1/shows/${showId}/tokens`, options, body)).tokens);
    }
    return grants;
  }

  /**
   * @param {string} showId
   * @param {string} playerId
   * @param {string} reason
   * @param {CallOptions} [options]
   */
  async banPlayer(showId, playerId, reason, options) {
    await this.#sendWrite('PUT', formatPath`/v1/shows/${showId}/bans/${playerId}`, options, { reason });
  }

  /**
   * @param {string} showId
   * @param {string} playerId
   * @param {CallOptions} [options]
   */
  async unbanPlayer(showId, playerId, options) {
    await this.#sendWrite('DELETE', formatPath`/v1/shows/${showId}/bans/${playerId}`, options);
  }

  /**
   * @param {string} showId
   * @param {string} playerId
   * @param {CallOptions} [options]
   */
  async erasePlayer(showId, playerId, options) {
    await this.#sendWrite('POST', formatPath`/v1/shows/${showId}/players/${playerId}/erase`, options);
  }

  /**
   * @param {string} showId
   * @param {string[]} urls
   * @param {CallOptions} [options]
   */
  async announceMedia(showId, urls, options) {
    await this.#sendWrite('PUT', formatPath`/v1/shows/${showId}/media`, options, { urls });
  }

  /**
   * Like a room's `sendMessage`, for every room of the show.
   * @param {string} showId
   * @param {unknown} message
   * @param {CallOptions} [options]
   */
  async sendMessage(showId, message, options) {
    await this.#sendWrite('PUT', formatPath`/v1/shows/${showId}/message`, options, { message });
  }

  /**
   * @param {string} showId
   * @param {CallOptions} [options]
   * @returns {Promise<{loaded_count: number, pending_count: number}>}
   */
  async getMedia(showId, options) {
    return callApi(this.#sender, 'GET', formatPath`/v1/shows/${showId}/media`, options);
  }

  /**
   * Resolves once the question is durable. The service then opens it in every room, now or at `open_at`.
   * @param {string} showId
   * @param {number} question
   * @param {Api.QuestionBody & Omit<Shows.ShowQuestionOptions, 'open_at'> & {open_at?: string | Date}} body
   * @param {CallOptions} [options]
   * @returns {Promise<Shows.ShowQuestionId>}
   */
  async openQuestion(showId, question, body, options) {
    return this.#sendWrite('PUT', formatPath`/v1/shows/${showId}/questions/${question}`, options, body);
  }

  /**
   * Removes the last question while it is scheduled.
   * @param {string} showId
   * @param {number} question
   * @param {CallOptions} [options]
   */
  async cancelQuestion(showId, question, options) {
    await this.#sendWrite('DELETE', formatPath`/v1/shows/${showId}/questions/${question}`, options);
  }

  /**
   * @param {string} showId
   * @param {number} question
   * @param {CallOptions} [options]
   * @returns {Promise<Shows.ShowQuestionState>}
   */
  async getQuestion(showId, question, options) {
    return callApi(this.#sender, 'GET', formatPath`/v1/shows/${showId}/questions/${question}`, options);
  }

  /**
   * @param {string} showId
   * @param {ListOptions} [options]
   * @returns {AsyncGenerator<Shows.ShowQuestionState>}
   */
  listQuestions(showId, options) {
    return iterateList(this.#sender, formatPath`/v1/shows/${showId}/questions`, 'questions', options);
  }

  /**
   * Returns one page, by default of the first 100 entries, or `undefined` before the ruling.
   * @param {string} showId
   * @param {number} question
   * @param {CallOptions & {wait_ms?: number, offset?: number, limit?: number}} [options]
   * @returns {Promise<Shows.ShowRuling | undefined>}
   */
  async getRuling(showId, question, options) {
    return callApi(this.#sender, 'GET', formatPath`/v1/shows/${showId}/questions/${question}/ruling`, options);
  }

  /**
   * Polls until the ruling, and returns its first page.
   * @param {string} showId
   * @param {number} question
   * @param {CallOptions & {limit?: number}} [options]
   * @returns {Promise<Shows.ShowRuling>}
   */
  async waitForRuling(showId, question, options) {
    for (;;) {
      const ruling = await this.getRuling(showId, question, { ...options, wait_ms: RULING_POLL_MS });
      if (ruling) return ruling;
    }
  }

  /**
   * Waits for the ruling, and yields its whole ranking, one page in memory at a time.
   * @param {string} showId
   * @param {number} question
   * @param {CallOptions} [options]
   * @returns {AsyncGenerator<Shows.ShowEntry>}
   */
  async *listRanking(showId, question, options) {
    const limit = MAX_RANKING_PAGE_SIZE;
    for (let offset = 0; ; offset += limit) {
      const pageOptions = { ...options, offset, limit };
      const { ranking, ranked_count } = await this.waitForRuling(showId, question, pageOptions);
      yield* ranking;
      if (offset + limit >= ranked_count) return;
    }
  }

  /**
   * Publishes a ruling that `publish: 'on_release'` withheld.
   * @param {string} showId
   * @param {number} question
   * @param {CallOptions} [options]
   * @returns {Promise<Shows.ShowOutcome>}
   */
  async releaseRuling(showId, question, options) {
    return this.#sendWrite('POST', formatPath`/v1/shows/${showId}/questions/${question}/release`, options);
  }

  /**
   * Ends the wait for players. The ruling still needs every room's answers.
   * @param {string} showId
   * @param {number} question
   * @param {CallOptions} [options]
   * @returns {Promise<Shows.ShowOutcome>}
   */
  async closeQuestion(showId, question, options) {
    return this.#sendWrite('POST', formatPath`/v1/shows/${showId}/questions/${question}/close`, options);
  }

  /**
   * @param {string} showId
   * @param {number} question
   * @param {CallOptions} [options]
   * @returns {Promise<Shows.ShowOutcome>}
   */
  async getOutcome(showId, question, options) {
    return callApi(this.#sender, 'GET', formatPath`/v1/shows/${showId}/questions/${question}/outcome`, options);
  }

  /**
   * @param {string} showId
   * @param {number} question
   * @param {string} playerId
   * @param {CallOptions} [options]
   * @returns {Promise<Shows.ShowAnswerReport>}
   */
  async getAnswer(showId, question, playerId, options) {
    return callApi(
      this.#sender,
      'GET',
      formatPath`/v1/shows/${showId}/questions/${question}/answers/${playerId}`,
      options,
    );
  }

  /**
   * @param {string} showId
   * @param {number} question
   * @param {string} reason
   * @param {CallOptions} [options]
   * @returns {Promise<Shows.ShowJudgement>}
   */
  async voidQuestion(showId, question, reason, options) {
    return this.#sendWrite('PUT', formatPath`/v1/shows/${showId}/questions/${question}/void`, options, { reason });
  }

  /**
   * Rejects with `question_open` before the ruling.
   * @param {string} showId
   * @param {number} question
   * @param {string} playerId
   * @param {string} reason
   * @param {CallOptions} [options]
   * @returns {Promise<Shows.ShowJudgement>}
   */
  async disqualifyPlayer(showId, question, playerId, reason, options) {
    return this.#sendWrite(
      'PUT',
      formatPath`/v1/shows/${showId}/questions/${question}/disqualifications/${playerId}`,
      options,
      { reason },
    );
  }

  /**
   * @param {string} showId
   * @param {number} question
   * @param {Api.RegradeRequest} body
   * @param {RegradeOptions} [options]
   * @returns {Promise<Shows.ShowJudgement>}
   */
  async regradeQuestion(showId, question, body, options) {
    return sendRegrade(this.#sender, formatPath`/v1/shows/${showId}/questions/${question}`, body, options);
  }

  /**
   * @param {string} showId
   * @param {ListOptions} [options]
   * @returns {Promise<Api.StandingsPage>}
   */
  async getStandings(showId, options) {
    return callApi(this.#sender, 'GET', formatPath`/v1/shows/${showId}/standings`, options);
  }

  /**
   * @param {string} showId
   * @param {ListOptions} [options]
   * @returns {AsyncGenerator<Api.Standing>}
   */
  listStandings(showId, options) {
    return iterateList(this.#sender, formatPath`/v1/shows/${showId}/standings`, 'standings', options);
  }

  /**
   * @param {string} showId
   * @param {string} playerId
   * @param {CallOptions} [options]
   * @returns {Promise<Api.StandingsPage>}
   */
  async getPlayerStanding(showId, playerId, options) {
    return callApi(this.#sender, 'GET', formatPath`/v1/shows/${showId}/standings/${playerId}`, options);
  }

  /**
   * @param {string} showId
   * @param {CallOptions} [options]
   * @returns {Promise<string>}
   */
  async getStandingsCsv(showId, options) {
    return readCsv(this.#sender, formatPath`/v1/shows/${showId}/standings.csv`, options);
  }

  /**
   * Returns the signed outcome for `verifyShowCertificate`, or `undefined` before the ruling.
   * @param {string} showId
   * @param {number} question
   * @param {CallOptions} [options]
   * @returns {Promise<string | undefined>}
   */
  async getCertificate(showId, question, options) {
    const path = formatPath`/v1/shows/${showId}/questions/${question}/certificate`;
    return (await callApi(this.#sender, 'GET', path, options))?.certificate;
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {CallOptions} [options]
   * @param {object} [body]
   */
  #sendWrite(method, path, options, body) {
    return callApi(this.#sender, method, path, addIdempotencyKey(options), body);
  }
}
