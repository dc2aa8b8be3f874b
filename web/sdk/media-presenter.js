import { MediaLoader } from './media-loader.js';
import { isPageHidden } from './platform.js';
import { checkSecureContext, unsealMedia } from './sealed-media.js';
/** @import { PreloadStatus } from './media-loader.js' */
/** @import { Loaded, MediaList, Prompt } from './messages.js' */
/** @import { SessionOptions } from './session.js' */

/**
 * The state of a prompt's image or sound.
 * @typedef {object} MediaEvent
 * @property {number} question
 * @property {'loading' | 'ready' | 'blocked' | 'failed'} state `loading` means that the preload is incomplete, and
 *   `blocked` that the browser plays the sound only after a press.
 * @property {HTMLImageElement | HTMLAudioElement} [element] With `ready` and `blocked`.
 * @property {string} [error] With `failed`.
 */

/** Preloads a room's sealed media, and turns a prompt's file into a decoded image or a playing sound. */
export class MediaPresenter {
  #emitEvent;
  #sendMessage;
  #loader = new MediaLoader((status) => this.#handleStatus(status));
  #revision = 0;
  #loadedRevision = 0;
  /** @type {{question: number, isRuled?: boolean, objectUrl?: string, audio?: HTMLAudioElement}} */
  #current = { question: 0 };

  /**
   * @param {SessionOptions['emitEvent']} emitEvent
   * @param {(message: Loaded) => void} sendMessage
   */
  constructor(emitEvent, sendMessage) {
    this.#sendMessage = sendMessage;
    this.#emitEvent = emitEvent;
  }

  /** @param {MediaList} list */
  preloadFiles({ revision, urls }) {
    // Each new connection repeats the list, and needs its own report.
    if (revision === this.#loadedRevision) this.#sendMessage({ type: 'loaded', revision });
    if (revision <= this.#revision) return;
    this.#revision = revision;
    this.#loader.setAnnouncedUrls(urls);
  }

  /**
   * Releases the previous question's media, and starts to present that of `prompt`. It emits no event before it returns.
   * @param {Prompt} prompt
   * @returns {Promise<number | undefined> | undefined} `undefined` for a prompt without media. The result is the
   *   `performance.now()` time of the display or the start of playback, if there is one.
   */
  presentMedia({ question, prompt }) {
    this.#replaceCurrent(question);
    const reference = Object(prompt).sealed_media;
    if (!reference) return undefined;
    const current = this.#current;
    return this.#presentFile(reference).catch((error) => {
      if (current === this.#current) this.#emitEvent('media', { question, state: 'failed', error: error.message });
      return undefined;
    });
  }

  /** @param {number} question A ruled question, whose sound stops. Its image stays valid until the next prompt. */
  endQuestion(question) {
    if (question !== this.#current.question) return;
    this.#current.isRuled = true;
    this.#current.audio?.pause();
  }

  stop() {
    this.#replaceCurrent(0);
    this.#loader.stop();
  }

  /** @param {PreloadStatus} status */
  #handleStatus(status) {
    if (status.pendingUrls.length === 0 && this.#loadedRevision < this.#revision) {
      this.#loadedRevision = this.#revision;
      this.#sendMessage({ type: 'loaded', revision: this.#revision });
    }
    this.#emitEvent('preload', status);
  }

  /** @param {number} question */
  #replaceCurrent(question) {
    this.#current.audio?.pause();
    if (this.#current.objectUrl) URL.revokeObjectURL(this.#current.objectUrl);
    this.#current = { question };
  }

  /** @param {{url: string, key: string}} reference */
  async #presentFile({ url, key }) {
    checkSecureContext();
    if (!/^https?:\/\//.test(url))
      throw new TypeError(`sealed_media.url must be an https: or http: URL, but is ${url}`);
    const current = this.#current;
    const download = this.#loader.requestFile(url);
    if (download.state !== 'loaded') {
      queueMicrotask(() => this.#emitEvent('media', { question: current.question, state: 'loading' }));
    }
    const content = await unsealMedia(await download.bytes, key);
    if (current !== this.#current) return undefined;
    current.objectUrl = URL.createObjectURL(content);
    return content.type.startsWith('image/') ? this.#showImage(current.objectUrl) : this.#playSound(current.objectUrl);
  }

  /**
   * @param {string} objectUrl
   * @returns {Promise<number | undefined>}
   */
  async #showImage(objectUrl) {
    const current = this.#current;
    const element = new Image();
    element.src = objectUrl;
    await element.decode();
    if (current !== this.#current) return undefined;
    this.#emitEvent('media', { question: current.question, state: 'ready', element });
    await new Promise(requestAnimationFrame);
    // Firefox runs animation frames in a hidden tab too.
    return isPageHidden() ? undefined : performance.now();
  }

  /** @param {string} objectUrl */
  async #playSound(objectUrl) {
    const current = this.#current;
    if (current.isRuled) return undefined;
    const element = (current.audio = new Audio(objectUrl));
    element.controls = true;
    /** @type {Error | void} */
    const error = await element.play().catch((reason) => reason);
    if (current !== this.#current || current.isRuled) return undefined;
    if (error && error.name !== 'NotAllowedError') throw error;
    const startedAtMs = performance.now();
    this.#emitEvent('media', { question: current.question, state: error ? 'blocked' : 'ready', element });
    return error ? undefined : startedAtMs;
  }
}
