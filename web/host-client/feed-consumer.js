import { HostApiError } from './errors.js';
import { sleep } from './timers.js';
/** @import { FeedEventPage } from './api-types.js' */
/** @import { HostClient } from './host-client.js' */

const LONG_POLL_MS = 10_000;
const DISCOVERY_INTERVAL_MS = 5000;
const RETRY_DELAY_MS = 1000;
const RESTORED_PARTITION_INTERVAL_MS = 60_000;
/** A malformed cursor or a wrong key, which no retry can fix. */
const FATAL_STATUSES = [400, 401, 403];

/**
 * `previousCursor` is the partition's saved cursor, as far as the consumer knows.
 * @typedef {FeedEventPage & {previousCursor: string | undefined}} ConsumedPage
 */

/**
 * @typedef {object} FeedConsumerOptions
 * @property {(partition: string, page: ConsumedPage) => unknown} handlePage Processes a non-empty page, and may be
 *   async. Calls are serial for one partition and concurrent for different ones.
 * @property {(partition: string) => Promise<string | null | undefined> | string | null | undefined} [loadCursor] Reads
 *   a partition's saved cursor, if any: before its first page, and after each exception from `handlePage`.
 * @property {() => Promise<Iterable<string>> | Iterable<string>} [listSavedPartitions] Lists the partitions for which
 *   `loadCursor` has a cursor. Without it, `onRestore` misses a partition that a restore lost before the consumer's start.
 * @property {Record<string, string> | Map<string, string>} [cursors] Initial cursors by partition, in place of
 *   `loadCursor`. Each is read even if the cluster does not list it. Other partitions are read from their start.
 * @property {boolean} [archived] Delivers an event only once a continuous backup holds it, so that no restore loses it.
 * @property {AbortSignal} [signal] Stops the consumer.
 * @property {(error: unknown) => void} [onError] Called before each retry. Default: `console.warn`.
 * @property {(partition: string, cursor: string | undefined) => void} [onRestore] Called once for each cursor that a
 *   restored backup lacks: events which this consumer has processed are lost. Default: `console.warn`.
 */

/**
 * Follows every partition, including those that growth or a restore adds. A handler sees each event exactly once if
 * its transaction replaces `page.previousCursor` with `page.cursor`, and fails if the saved cursor is another.
 * @param {HostClient} host
 * @param {FeedConsumerOptions} options
 * @returns {Promise<void>} Settles when no handler is running any more: resolves after `signal` aborts, and rejects
 *   after status 400, 401 or 403, or an exception from `onError`. Without `loadCursor`, also rejects after an
 *   exception from `handlePage`, whose transaction may have committed.
 */
export async function consumeFeed(host, options) {
  if (typeof options.handlePage !== 'function') throw new TypeError('handlePage must be a function');
  if (options.loadCursor !== undefined && (typeof options.loadCursor !== 'function' || options.cursors)) {
    throw new TypeError('loadCursor must be a function, and excludes cursors');
  }
  await new FeedConsumer(host, options).consumePartitions();
}

class FeedConsumer {
  #host;
  #options;
  #initialCursors;
  /** @type {string[] | undefined} */
  #savedPartitions;
  /** @type {Map<string, {readCursor?: string, savedCursor?: string}>} Lacks a partition whose saved cursor is unknown. */
  #positions = new Map();
  #failureController = new AbortController();
  /** @type {Map<string, Promise<void>>} */
  #loopsByPartition = new Map();
  /** @type {Set<string>} Each partition and cursor that `onRestore` has had. */
  #reportedPositions = new Set();

  /**
   * @param {HostClient} host
   * @param {FeedConsumerOptions} options
   */
  constructor(
    host,
    {
      archived = false,
      cursors = {},
      onError = warnOfError,
      onRestore = warnOfRestore,
      handlePage,
      loadCursor,
      listSavedPartitions,
      signal,
    },
  ) {
    this.#host = host;
    this.#options = { archived, onError, onRestore, handlePage, loadCursor, listSavedPartitions, signal };
    this.#initialCursors = new Map(cursors instanceof Map ? cursors : Object.entries(cursors));
    // Reading from the start because of an unusable value, such as a promise, would repeat every payout.
    if (!(cursors instanceof Map) && Object.prototype.toString.call(cursors) !== '[object Object]') {
      throw new TypeError('cursors must be a Map or an object whose keys are partitions');
    }
  }

  async consumePartitions() {
    await this.#repeatStep((signal) => this.#discoverPartitions(signal));
    await Promise.all(this.#loopsByPartition.values());
    this.#failureController.signal.throwIfAborted();
  }

  /** @param {AbortSignal} signal */
  async #discoverPartitions(signal) {
    const listedPartitions = await this.#host.listFeedPartitions({ signal });
    // A restored cluster does not list a partition that its backup lacks.
    this.#savedPartitions ??= [
      ...this.#initialCursors.keys(),
      ...((await this.#options.listSavedPartitions?.()) ?? []),
    ];
    for (const partition of [...listedPartitions, ...this.#savedPartitions]) {
      if (this.#loopsByPartition.has(partition)) continue;
      const loop = this.#repeatStep((loopSignal) => this.#consumePage(partition, loopSignal));
      this.#loopsByPartition.set(partition, loop);
    }
    await sleep(DISCOVERY_INTERVAL_MS, signal);
  }

  /**
   * @param {string} partition
   * @param {AbortSignal} signal
   */
  async #consumePage(partition, signal) {
    const position = this.#positions.get(partition) ?? (await this.#loadPosition(partition));
    const after = position.readCursor;
    let page;
    try {
      const archived = this.#options.archived || undefined;
      page = await this.#host.readFeedEvents(partition, { after, archived, wait_ms: LONG_POLL_MS, signal });
    } catch (error) {
      if (!(error instanceof HostApiError) || error.code !== 'not_in_backup') throw error;
      const lostPosition = `${partition}/${after}`;
      if (!this.#reportedPositions.has(lostPosition)) this.#options.onRestore(partition, after);
      this.#reportedPositions.add(lostPosition);
      // A cluster of release 0.2.0 appends nothing to a restored partition.
      if (error.resumeCursor === undefined) return sleep(RESTORED_PARTITION_INTERVAL_MS, signal);
      position.readCursor = error.resumeCursor;
      return;
    }
    if (page.events.length > 0) {
      if (this.#options.archived && page.archived_position === undefined) {
        throw new Error('a node of release 0.5.0 or earlier ignores archived: true; upgrade the cluster');
      }
      await this.#deliverPage(partition, { ...page, previousCursor: position.savedCursor }, signal);
      position.savedCursor = page.cursor;
    }
    position.readCursor = page.cursor;
  }

  /** @param {string} partition */
  async #loadPosition(partition) {
    const savedCursor = (await this.#options.loadCursor?.(partition)) ?? this.#initialCursors.get(partition);
    const position = { readCursor: savedCursor, savedCursor };
    this.#positions.set(partition, position);
    return position;
  }

  /**
   * @param {string} partition
   * @param {ConsumedPage} page
   * @param {AbortSignal} signal
   */
  async #deliverPage(partition, page, signal) {
    try {
      await this.#options.handlePage(partition, page);
    } catch (error) {
      // The transaction may have committed, and only its database knows.
      this.#positions.delete(partition);
      if (!this.#options.loadCursor && !signal.aborted) this.#failureController.abort(error);
      throw error;
    }
  }

  /**
   * Repeats `step` until the consumer stops. Never rejects.
   * @param {(signal: AbortSignal) => Promise<void>} step
   */
  async #repeatStep(step) {
    const stopSignals = [this.#failureController.signal, this.#options.signal];
    const signal = AbortSignal.any(stopSignals.filter((candidate) => candidate !== undefined));
    try {
      while (!signal.aborted) await step(signal).catch((error) => this.#prepareRetry(error, signal));
    } catch (error) {
      if (!signal.aborted) this.#failureController.abort(error);
    }
  }

  /**
   * @param {unknown} error
   * @param {AbortSignal} signal
   */
  async #prepareRetry(error, signal) {
    if (signal.aborted || (error instanceof HostApiError && FATAL_STATUSES.includes(error.status))) throw error;
    this.#options.onError(error);
    await sleep(RETRY_DELAY_MS, signal);
  }
}

/** @param {unknown} error */
function warnOfError(error) {
  console.warn(`The Fairbuzz feed consumer retries in ${RETRY_DELAY_MS} ms after an error:`, error);
}

/**
 * @param {string} partition
 * @param {string | undefined} cursor
 */
function warnOfRestore(partition, cursor) {
  console.warn(`Fairbuzz feed partition=${partition} was restored from a backup that is older than cursor=${cursor}`);
}
