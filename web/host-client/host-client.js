import { MAX_BATCH_SIZE, sampleRooms, selectLinks, splitArray, splitBulkOpening } from './batches.js';
import { hasErrorCode, HostApiError } from './errors.js';
import {
  addIdempotencyKey,
  callApi,
  createIdempotencyKey,
  formatPath,
  iterateList,
  RULING_POLL_MS,
} from './requests.js';
import { readCsv, sendRegrade } from './scoring.js';
import { ShowClient } from './show-client.js';
import { sleep } from './timers.js';
import { checkTimeout, computeBackoffMs, RETRYABLE_STATUSES, RetryingTransport } from './transport.js';
/** @import * as Api from './api-types.js' */
/** @import { ListOptions } from './requests.js' */
/** @import { RegradeOptions } from './scoring.js' */
/** @import { CallOptions, HostClientOptions, RequestOptions } from './transport.js' */

const STATUS_COLLECTING = 202;

/** @typedef {ListOptions & {wait_ms?: number, archived?: boolean}} FeedOptions */

/** The host API. Every method is idempotent, retries across nodes, and rejects with a `HostApiError`. */
export class HostClient {
  #transport;
  /** The calls for shows. @readonly */
  shows = new ShowClient(this);

  /** @param {HostClientOptions} options */
  constructor(options) {
    this.#transport = new RetryingTransport(options);
  }

  /** The base URL that responded last, unless it has failed since. */
  get url() {
    return this.#transport.url;
  }

  /** @param {string[]} urls */
  setUrls(urls) {
    this.#transport.setUrls(urls);
  }

  /**
   * @param {Api.RoomRequest} [body]
   * @param {CallOptions} [options]
   * @returns {Promise<{room_id: string}>}
   */
  async createRoom(body = {}, options) {
    const key = body.idempotency_key ?? createIdempotencyKey();
    return callApi(this, 'POST', '/v1/rooms', options, { ...body, idempotency_key: key });
  }

  /**
   * @param {string} roomId
   * @param {CallOptions} [options]
   * @returns {Promise<Api.Room>}
   */
  async getRoom(roomId, options) {
    return callApi(this, 'GET', formatPath`/v1/rooms/${roomId}`, options);
  }

  /**
   * @param {ListOptions} [options]
   * @returns {AsyncGenerator<Api.RoomSummary>}
   */
  listRooms(options) {
    return iterateList(this, '/v1/rooms', 'rooms', options);
  }

  /**
   * Needs the scope `operate`.
   * @param {CallOptions} [options]
   * @returns {Promise<{keys: Api.KeySummary[]}>}
   */
  async listKeys(options) {
    return callApi(this, 'GET', '/v1/keys', options);
  }

  /**
   * Revokes an API key on every node, permanently. Needs the scope `operate`.
   * @param {string} keyId
   * @param {CallOptions} [options]
   * @returns {Promise<{key_id: string, unconfirmed_nodes: string[]}>}
   */
  async revokeKey(keyId, options) {
    return callApi(this, 'PUT', formatPath`/v1/keys/${keyId}/revocation`, options);
  }

  /**
   * Ends the room's connections and makes its outcomes final.
   * @param {string} roomId
   * @param {CallOptions} [options]
   */
  async closeRoom(roomId, options) {
    await this.#callFenced('POST', formatPath`/v1/rooms/${roomId}`, '/close', options);
  }

  /**
   * Closes the room and erases its data.
   * @param {string} roomId
   * @param {CallOptions} [options]
   */
  async deleteRoom(roomId, options) {
    await this.#callFenced('DELETE', formatPath`/v1/rooms/${roomId}`, '', options);
  }

  /**
   * Returns one grant for each of any number of IDs, in order.
   * @param {string} roomId
   * @param {string[]} playerIds
   * @param {Api.TokenFields} [fields]
   * @param {CallOptions} [options]
   * @returns {Promise<Api.PlayerGrant[]>}
   */
  async createTokens(roomId, playerIds, fields = {}, options) {
    const grants = [];
    for (const batch of splitArray('playerIds', playerIds, MAX_BATCH_SIZE)) {
      const body = { ...fields, player_ids: batch };
      grants.push(
        ...(await this.#callFenced('POST', formatPath`/v1/rooms/${roomId}`, '/tokens', options, body)).tokens,
      );
    }
    return grants;
  }

  /**
   * Creates the room's join code if it has none, and replaces all its settings.
   * @param {string} roomId
   * @param {Partial<Api.JoinCodeSettings>} [settings]
   * @param {CallOptions} [options]
   * @returns {Promise<Api.JoinCode>}
   */
  async setJoinCode(roomId, { locked, max_players, name_suffix } = {}, options) {
    const body = { locked, max_players, name_suffix };
    return this.#callFenced('PUT', formatPath`/v1/rooms/${roomId}`, '/join-code', options, body);
  }

  /**
   * @param {string} roomId
   * @param {CallOptions} [options]
   * @returns {Promise<Api.JoinCode | null>}
   */
  async getJoinCode(roomId, options) {
    return callApi(this, 'GET', formatPath`/v1/rooms/${roomId}/join-code`, options).catch((error) => {
      if (!hasErrorCode(error, 'join_code_not_found')) throw error;
      return null;
    });
  }

  /**
   * Players keep their names and tokens. The next `setJoinCode` draws another code.
   * @param {string} roomId
   * @param {CallOptions} [options]
   */
  async deleteJoinCode(roomId, options) {
    await this.#callFenced('DELETE', formatPath`/v1/rooms/${roomId}`, '/join-code', options);
  }

  /**
   * @param {string} roomId
   * @param {ListOptions} [options]
   * @returns {AsyncGenerator<Api.PlayerState>}
   */
  listPlayers(roomId, options) {
    return iterateList(this, formatPath`/v1/rooms/${roomId}/players`, 'players', options);
  }

  /**
   * Frees the seat. A valid token can join again.
   * @param {string} roomId
   * @param {string} playerId
   * @param {CallOptions} [options]
   */
  async removePlayer(roomId, playerId, options) {
    await this.#callFenced('DELETE', formatPath`/v1/rooms/${roomId}`, formatPath`/players/${playerId}`, options);
  }

  /**
   * Removes the player, and erases their data apart from rankings, disqualifications and a ban. Rejects with
   * `question_open` while the player is part of an open question.
   * @param {string} roomId
   * @param {string} playerId
   * @param {CallOptions} [options]
   */
  async erasePlayer(roomId, playerId, options) {
    await this.#callFenced('POST', formatPath`/v1/rooms/${roomId}`, formatPath`/players/${playerId}/erase`, options);
  }

  /**
   * Frees the seat and refuses later joins. An answer that has bound stands until it is disqualified.
   * @param {string} roomId
   * @param {string} playerId
   * @param {string} reason
   * @param {CallOptions} [options]
   */
  async banPlayer(roomId, playerId, reason, options) {
    await this.#callFenced('PUT', formatPath`/v1/rooms/${roomId}`, formatPath`/bans/${playerId}`, options, { reason });
  }

  /**
   * @param {string} roomId
   * @param {string} playerId
   * @param {CallOptions} [options]
   */
  async unbanPlayer(roomId, playerId, options) {
    await this.#callFenced('DELETE', formatPath`/v1/rooms/${roomId}`, formatPath`/bans/${playerId}`, options);
  }

  /**
   * Replaces the list of files from `sealMedia` that the room's clients preload.
   * @param {string} roomId
   * @param {string[]} urls At most 16, in download order.
   * @param {CallOptions} [options]
   */
  async announceMedia(roomId, urls, options) {
    await this.#callFenced('PUT', formatPath`/v1/rooms/${roomId}`, '/media', options, { urls });
  }

  /**
   * Like `announceMedia`, for any number of rooms.
   * @param {string[]} roomIds
   * @param {string[]} urls
   * @param {CallOptions} [options]
   * @returns {Promise<Api.RoomFailure[]>}
   */
  async announceMediaToRooms(roomIds, urls, options) {
    return this.#announceToRooms(roomIds, { path: '/v1/media', fields: { urls } }, options);
  }

  /**
   * Replaces the message that the room's clients have, and get after each join.
   * @param {string} roomId
   * @param {unknown} message Any JSON value of at most 4 KiB. `null` clears the message.
   * @param {CallOptions} [options]
   */
  async sendMessage(roomId, message, options) {
    await this.#callFenced('PUT', formatPath`/v1/rooms/${roomId}`, '/message', options, { message });
  }

  /**
   * Like `sendMessage`, for any number of rooms.
   * @param {string[]} roomIds
   * @param {unknown} message
   * @param {CallOptions} [options]
   * @returns {Promise<Api.RoomFailure[]>}
   */
  async sendMessageToRooms(roomIds, message, options) {
    return this.#announceToRooms(roomIds, { path: '/v1/messages', fields: { message } }, options);
  }

  /**
   * @param {string} roomId
   * @param {CallOptions} [options]
   * @returns {Promise<{revision: number, message: unknown}>}
   */
  async getMessage(roomId, options) {
    return callApi(this, 'GET', formatPath`/v1/rooms/${roomId}/message`, options);
  }

  /**
   * @param {string} roomId
   * @param {CallOptions} [options]
   * @returns {Promise<{revision: number, urls: string[], loaded_count: number, pending_count: number}>} The counts are
   *   of players who hold every file, and who do not yet.
   */
  async getMedia(roomId, options) {
    return callApi(this, 'GET', formatPath`/v1/rooms/${roomId}/media`, options);
  }

  /**
   * @param {string} roomId
   * @param {number} question
   * @param {Api.QuestionBody & {publish?: 'immediately' | 'on_release'}} body
   * @param {CallOptions} [options]
   * @returns {Promise<Api.QuestionId>}
   */
  async openQuestion(roomId, question, body, options) {
    return callApi(
      this,
      'PUT',
      formatPath`/v1/rooms/${roomId}/questions/${question}`,
      addIdempotencyKey(options),
      body,
    );
  }

  /**
   * Opens `body` in any number of rooms. Check each result, in the order of `rooms`: status 200 or 201 means open.
   * With `correct_choices`, players get the rulings after the answer window, unless `publish` is `'immediately'`.
   * @param {Api.RoomOpening[]} rooms
   * @param {Api.QuestionBody} body
   * @param {CallOptions & {publish?: Api.Publication}} [options]
   * @returns {Promise<Api.OpenResult[]>}
   */
  async openQuestions(rooms, body, options) {
    const batches = splitBulkOpening(rooms, body);
    const { publish, ...callOptions } = options ?? {};
    const shared = { body, publish, other_rooms: batches.length > 1 ? selectLinks(batches) : [] };
    return (await Promise.all(batches.map((batch) => this.#openBatch(batch, shared, callOptions)))).flat();
  }

  /**
   * @param {string} roomId
   * @param {number} question
   * @param {CallOptions} [options]
   * @returns {Promise<Api.QuestionState>}
   */
  async getQuestion(roomId, question, options) {
    return callApi(this, 'GET', formatPath`/v1/rooms/${roomId}/questions/${question}`, options);
  }

  /**
   * @param {string} roomId
   * @param {ListOptions} [options]
   * @returns {AsyncGenerator<Api.QuestionState>}
   */
  listQuestions(roomId, options) {
    return iterateList(this, formatPath`/v1/rooms/${roomId}/questions`, 'questions', options);
  }

  /**
   * Returns `undefined` while the question is open. Without `offset` and `limit`, reads the whole ranking.
   * @param {string} roomId
   * @param {number} question
   * @param {CallOptions & {wait_ms?: number, offset?: number, limit?: number, replica?: 'local'}} [options]
   * @returns {Promise<Api.FullRuling | undefined>}
   */
  async getRuling(roomId, question, options) {
    const path = formatPath`/v1/rooms/${roomId}/questions/${question}/ruling`;
    const ruling = await callApi(this, 'GET', path, options);
    if (!ruling || options?.offset !== undefined || options?.limit !== undefined) return ruling;
    let page = ruling;
    while (ruling.ranking.length < ruling.ranked_count && page.ranking.length > 0) {
      page = await callApi(this, 'GET', path, { ...options, offset: ruling.ranking.length });
      ruling.ranking.push(...page.ranking);
    }
    return ruling;
  }

  /**
   * Polls for as long as the question is open. The ruling ignores judgements; `getOutcome` applies them.
   * @param {string} roomId
   * @param {number} question
   * @param {CallOptions & {limit?: number}} [options]
   * @returns {Promise<Api.FullRuling>}
   */
  async waitForRuling(roomId, question, options) {
    for (;;) {
      const ruling = await this.getRuling(roomId, question, { ...options, wait_ms: RULING_POLL_MS });
      if (ruling) return ruling;
    }
  }

  /**
   * @param {string} roomId
   * @param {number} question
   * @param {string} playerId
   * @param {CallOptions} [options]
   * @returns {Promise<Api.AnswerReport>}
   */
  async getAnswer(roomId, question, playerId, options) {
    return callApi(this, 'GET', formatPath`/v1/rooms/${roomId}/questions/${question}/answers/${playerId}`, options);
  }

  /**
   * @param {string} roomId
   * @param {number} question
   * @param {ListOptions} [options]
   * @returns {AsyncGenerator<Api.PlayerAnswer>}
   */
  listAnswers(roomId, question, options) {
    return iterateList(this, formatPath`/v1/rooms/${roomId}/questions/${question}/answers`, 'answers', options);
  }

  /**
   * @param {string} roomId
   * @param {number} question
   * @param {string} reason
   * @param {CallOptions} [options]
   * @returns {Promise<Api.Judgement>}
   */
  async voidQuestion(roomId, question, reason, options) {
    return callApi(
      this,
      'PUT',
      formatPath`/v1/rooms/${roomId}/questions/${question}/void`,
      addIdempotencyKey(options),
      { reason },
    );
  }

  /**
   * Lists the players for whom an open question waits, and the time until each wait ends.
   * @param {string} roomId
   * @param {number} question
   * @param {CallOptions} [options]
   * @returns {Promise<Api.AwaitedPlayerList>}
   */
  async listAwaitedPlayers(roomId, question, options) {
    return callApi(this, 'GET', formatPath`/v1/rooms/${roomId}/questions/${question}/awaited`, options);
  }

  /**
   * Ranks the accepted answers now. If that ends a wait, the winner is not verified. A ruled question keeps its ruling.
   * @param {string} roomId
   * @param {number} question
   * @param {CallOptions} [options]
   * @returns {Promise<Api.Outcome>}
   */
  async closeQuestion(roomId, question, options) {
    const path = formatPath`/v1/rooms/${roomId}/questions/${question}/close`;
    return callApi(this, 'POST', path, addIdempotencyKey(options));
  }

  /**
   * @param {string} roomId
   * @param {number} question
   * @param {string} playerId
   * @param {string} reason
   * @param {CallOptions} [options]
   * @returns {Promise<Api.Judgement>}
   */
  async disqualifyPlayer(roomId, question, playerId, reason, options) {
    const path = formatPath`/v1/rooms/${roomId}/questions/${question}/disqualifications/${playerId}`;
    return callApi(this, 'PUT', path, addIdempotencyKey(options), { reason });
  }

  /**
   * Replaces a ruled question's whole answer key. Rejects with `question_open` before the ruling.
   * @param {string} roomId
   * @param {number} question
   * @param {Api.RegradeRequest} body
   * @param {RegradeOptions} [options]
   * @returns {Promise<Api.Judgement>}
   */
  async regradeQuestion(roomId, question, body, options) {
    return sendRegrade(this, formatPath`/v1/rooms/${roomId}/questions/${question}`, body, options);
  }

  /**
   * Returns one page, by default the first 100 entries.
   * @param {string} roomId
   * @param {ListOptions} [options]
   * @returns {Promise<Api.StandingsPage>}
   */
  async getStandings(roomId, options) {
    return callApi(this, 'GET', formatPath`/v1/rooms/${roomId}/standings`, options);
  }

  /**
   * Rejects with `standings_changed` if a ruling or a judgement comes between two pages.
   * @param {string} roomId
   * @param {ListOptions} [options]
   * @returns {AsyncGenerator<Api.Standing>}
   */
  listStandings(roomId, options) {
    return iterateList(this, formatPath`/v1/rooms/${roomId}/standings`, 'standings', options);
  }

  /**
   * Returns a page with one entry, which has 0 points if the player is not listed.
   * @param {string} roomId
   * @param {string} playerId
   * @param {CallOptions} [options]
   * @returns {Promise<Api.StandingsPage>}
   */
  async getPlayerStanding(roomId, playerId, options) {
    return callApi(this, 'GET', formatPath`/v1/rooms/${roomId}/standings/${playerId}`, options);
  }

  /**
   * Returns all entries as the text of a file for spreadsheets.
   * @param {string} roomId
   * @param {CallOptions} [options]
   * @returns {Promise<string>}
   */
  async getStandingsCsv(roomId, options) {
    return readCsv(this, formatPath`/v1/rooms/${roomId}/standings.csv`, options);
  }

  /**
   * Publishes a ruling that `publish: 'on_release'` withheld. Rejects with `question_open` before the ruling.
   * @param {string} roomId
   * @param {number} question
   * @param {CallOptions} [options]
   * @returns {Promise<Api.Outcome>}
   */
  async releaseRuling(roomId, question, options) {
    const path = formatPath`/v1/rooms/${roomId}/questions/${question}/release`;
    return callApi(this, 'POST', path, addIdempotencyKey(options));
  }

  /**
   * Like `releaseRuling`, for up to 10,000 rooms. It releases none while one has no ruling.
   * @param {Api.QuestionId[]} rooms
   * @param {CallOptions} [options]
   */
  async releaseRulings(rooms, options) {
    const questionIds = rooms.map(({ room_id, question }) => ({ room_id, question }));
    await callApi(this, 'POST', '/v1/releases', options, { rooms: questionIds });
  }

  /**
   * Returns the current winner, after all judgements.
   * @param {string} roomId
   * @param {number} question
   * @param {CallOptions} [options]
   * @returns {Promise<Api.Outcome>}
   */
  async getOutcome(roomId, question, options) {
    return callApi(this, 'GET', formatPath`/v1/rooms/${roomId}/questions/${question}/outcome`, options);
  }

  /**
   * Returns the signed outcome for `verifyCertificate`, or `undefined` while the question is open.
   * @param {string} roomId
   * @param {number} question
   * @param {CallOptions} [options]
   * @returns {Promise<string | undefined>}
   */
  async getCertificate(roomId, question, options) {
    const path = formatPath`/v1/rooms/${roomId}/questions/${question}/certificate`;
    return (await callApi(this, 'GET', path, options))?.certificate;
  }

  /**
   * @param {CallOptions} [options]
   * @returns {Promise<Api.SigningKeySet>}
   */
  async getSigningKeys(options) {
    return callApi(this, 'GET', '/.well-known/jwks.json', options);
  }

  /**
   * @param {CallOptions} [options]
   * @returns {Promise<string[]>}
   */
  async listFeedPartitions(options) {
    return (await callApi(this, 'GET', '/v1/feeds', options)).partitions;
  }

  /**
   * Reads rulings only, without their judgements.
   * @param {string} partition
   * @param {FeedOptions} [options]
   * @returns {Promise<Api.FeedPage>}
   */
  async readFeed(partition, options) {
    return callApi(this, 'GET', formatPath`/v1/feeds/${partition}`, options);
  }

  /**
   * @param {string} partition
   * @param {FeedOptions} [options]
   * @returns {Promise<Api.FeedEventPage>}
   */
  async readFeedEvents(partition, options) {
    return callApi(this, 'GET', formatPath`/v1/feeds/${partition}/events`, options);
  }

  /**
   * @param {CallOptions} [options]
   * @returns {Promise<Api.ClusterStatus>}
   */
  async getCluster(options) {
    return callApi(this, 'GET', '/v1/cluster', options);
  }

  /**
   * @param {string} nodeId
   * @param {CallOptions} [options]
   */
  async drainNode(nodeId, options) {
    await this.#callFenced('PUT', '/v1/cluster', formatPath`/nodes/${nodeId}/drain`, options);
  }

  /**
   * @param {string} nodeId
   * @param {CallOptions} [options]
   */
  async cancelDrain(nodeId, options) {
    await this.#callFenced('DELETE', '/v1/cluster', formatPath`/nodes/${nodeId}/drain`, options);
  }

  /**
   * @param {string} text
   * @param {CallOptions} [options]
   * @returns {Promise<{rows: string[]}>}
   */
  async createQrCode(text, options) {
    return callApi(this, 'POST', '/v1/qr-codes', options, { text });
  }

  /**
   * Calls any JSON route, with retries.
   * @param {string} method
   * @param {string} path Percent-encoded, such as `/v1/cluster`.
   * @param {RequestOptions} [options]
   * @returns {Promise<any>} The response body, or `undefined` for status 202 or 204.
   */
  async sendRequest(method, path, options = {}) {
    if (!path.startsWith('/')) throw new TypeError(`path must start with "/", but is ${JSON.stringify(path)}`);
    const { status, body } = await this.#transport.sendRequest(method, path, options);
    return status === STATUS_COLLECTING ? undefined : body;
  }

  /**
   * Returns a function that gives the options of a write's next request: one deadline and one idempotency key for all.
   * @param {CallOptions} [options]
   */
  #prepareWrite({ signal, timeoutMs = this.#transport.timeoutMs } = {}) {
    const deadlineMs = performance.now() + checkTimeout('timeoutMs', timeoutMs);
    const key = createIdempotencyKey();
    return () => ({ signal, timeoutMs: Math.max(1, deadlineMs - performance.now()), idempotency_key: key });
  }

  /**
   * Sends a write so that it takes effect once, and an abandoned attempt cannot follow a later write.
   * @param {string} method
   * @param {string} scopePath The path of the room or the cluster.
   * @param {string} subpath
   * @param {CallOptions} [options]
   * @param {object} [body]
   */
  async #callFenced(method, scopePath, subpath, options, body) {
    const createOptions = this.#prepareWrite(options);
    for (;;) {
      const response = await this.#readFencingToken('GET', `${scopePath}/fencing-token`, createOptions());
      try {
        return await callApi(
          this,
          method,
          scopePath + subpath,
          { ...createOptions(), fencing_token: response?.fencing_token },
          body,
        );
      } catch (error) {
        if (!needsNewToken(error, createOptions())) throw error;
      }
    }
  }

  /**
   * Returns `undefined` if an older release lacks the route, or if the room is deleted, which the write reports.
   * @param {string} method
   * @param {string} path
   * @param {CallOptions} options
   * @param {object} [body]
   */
  #readFencingToken(method, path, { signal, timeoutMs }, body) {
    return this.sendRequest(method, path, { signal, timeoutMs, body }).catch((error) => {
      if (!hasErrorCode(error, 'route_not_found') && !hasErrorCode(error, 'room_deleted')) throw error;
    });
  }

  /**
   * @param {string[]} roomIds
   * @param {Announcement} announcement
   * @param {CallOptions} [options]
   */
  async #announceToRooms(roomIds, announcement, options) {
    const createOptions = this.#prepareWrite(options);
    const batches = splitArray('roomIds', roomIds, MAX_BATCH_SIZE);
    return (await Promise.all(batches.map((batch) => this.#announceBatch(batch, announcement, createOptions)))).flat();
  }

  /**
   * Sends one fenced request for each group of rooms that shares a token, and returns the failures.
   * @param {string[]} roomIds
   * @param {Announcement} announcement
   * @param {() => {timeoutMs: number}} createOptions
   * @returns {Promise<any[]>}
   */
  async #announceBatch(roomIds, announcement, createOptions) {
    const response = await this.#readFencingToken('POST', '/v1/fencing-tokens', createOptions(), { room_ids: roomIds });
    /** @type {{room_ids: string[], fencing_token?: string, unavailable?: boolean}[]} */
    const groups = response?.groups ?? [{ room_ids: roomIds }];
    const calls = groups.map(async ({ room_ids, fencing_token, unavailable }) => {
      if (unavailable) return this.#announceBatch(room_ids, announcement, createOptions);
      try {
        const body = { room_ids, ...announcement.fields };
        return (await callApi(this, 'POST', announcement.path, { ...createOptions(), fencing_token }, body)).failures;
      } catch (error) {
        if (!needsNewToken(error, createOptions())) throw error;
        return this.#announceBatch(room_ids, announcement, createOptions);
      }
    });
    return (await Promise.all(calls)).flat();
  }

  /**
   * Repeats the request for the rooms whose result is retryable, until the timeout.
   * @param {Api.RoomOpening[]} batch
   * @param {SharedOpening} shared
   * @param {CallOptions} [options]
   */
  async #openBatch(batch, shared, options) {
    const deadlineMs = performance.now() + checkTimeout('timeoutMs', options?.timeoutMs ?? this.#transport.timeoutMs);
    /** @type {Api.OpenResult[]} */
    const results = [];
    const keyedOptions = addIdempotencyKey(options);
    let pendingIndexes = [...batch.keys()];
    for (let attemptCount = 1; ; attemptCount++) {
      const rooms = pendingIndexes.map((index) => batch[index]);
      const attemptOptions = { ...keyedOptions, timeoutMs: Math.max(1, deadlineMs - performance.now()) };
      const openedRooms = results.filter(({ status }) => status < 300);
      const request = createBulkOpening(rooms, shared, openedRooms);
      const response = await callApi(this, 'POST', '/v1/questions', attemptOptions, request).catch((error) => {
        if (attemptCount === 1 || !(error instanceof HostApiError)) throw error;
      });
      if (!response) return results; // The other rooms have opened, and these keep their retryable status.
      for (const [responseIndex, index] of pendingIndexes.entries()) results[index] = response.results[responseIndex];
      pendingIndexes = pendingIndexes.filter((index) => isRetryable(results[index]));
      if (pendingIndexes.length === 0 || performance.now() >= deadlineMs) return results;
      await sleep(computeBackoffMs(attemptCount), options?.signal);
    }
  }
}

/** @typedef {{path: string, fields: object}} Announcement A bulk POST, with its body apart from `room_ids`. */
/** @typedef {{body: Api.QuestionBody, publish?: Api.Publication, other_rooms: Api.QuestionId[]}} SharedOpening */

/**
 * The rooms that other requests open tell the service when the question was first shown.
 * @param {Api.RoomOpening[]} rooms
 * @param {SharedOpening} shared The fields that all requests of one call have.
 * @param {Api.QuestionId[]} openedRooms Those that earlier attempts have opened.
 */
function createBulkOpening(rooms, { body, publish, other_rooms }, openedRooms) {
  const otherRooms = [...other_rooms, ...sampleRooms(openedRooms)];
  return { rooms, body, publish, other_rooms: otherRooms.length > 0 ? otherRooms : undefined };
}

/**
 * `data_may_be_lost` is permanent, and retrying it would withhold the other rooms' results.
 * @param {Api.OpenResult} result
 */
function isRetryable({ status, code }) {
  return RETRYABLE_STATUSES.includes(status) && code !== 'data_may_be_lost';
}

/**
 * @param {unknown} error
 * @param {{timeoutMs: number}} options `timeoutMs` is the remaining time, and 1 after the deadline.
 */
function needsNewToken(error, { timeoutMs }) {
  return hasErrorCode(error, 'stale_fencing_token') && timeoutMs > 1;
}
