import { sealMedia } from '../../host-client/index.js';
import { fetchSealedFile } from '../../sdk/media-loader.js';
import { unsealMedia } from '../../sdk/sealed-media.js';
import { addAction, showError } from '../console/actions.js';
import { loadTabValue, saveTabValue } from '../console/tab-state.js';
import { createElement, getElement, setText } from '../shared/dom.js';
import { formatCount } from '../shared/format.js';
/** @import { RoomContext } from './room-view.js' */

/** The host API's limit for an announcement. */
const MAX_URL_COUNT = 16;

/** @typedef {{fileName?: string, key?: string, url?: string}} MediaDraft `url` is set once the file is announced. */

/** Seals and announces the next question's picture or sound, which the host uploads. The key outlives a reload. */
export class MediaForm {
  #context;
  #draftName;
  #form = /** @type {HTMLFormElement} */ (getElement('media-form'));
  #saveLink = /** @type {HTMLAnchorElement} */ (getElement('save-sealed-file'));
  #preview = getElement('media-preview');
  /** Of the sealed file or the preview. */
  #objectUrl = '';
  /** @type {MediaDraft} */
  #draft = {};

  /**
   * @param {RoomContext} context
   * @param {() => void} onAnnounced
   */
  constructor(context, onAnnounced) {
    this.#context = context;
    this.#draftName = `media:${context.roomId}`;
    this.#setDraft(loadTabValue(this.#draftName) ?? {});
    const alert = getElement('media-error');
    this.#form.file.addEventListener('change', async () =>
      showError(await this.#sealFile().catch((error) => error), alert),
    );
    addAction(this.#form, () => this.#announceFile().then(onAnnounced));
    addAction(this.#form.discard, async () => {
      await this.#withdrawUrl(this.#draft.url);
      this.#setDraft({});
    });
  }

  /** Returns the `sealed_media` of the next prompt, or `undefined` without a file. */
  getReference() {
    const { url, key } = this.#draft;
    if (key && !url) throw new Error('Send the picture or sound to the players first, or remove it.');
    return url && key ? { url, key } : undefined;
  }

  /** Returns a warning if a player still lacks the next question's file. */
  async listWarnings() {
    const { client, roomId } = this.#context;
    const { url } = this.#draft;
    if (!url) return [];
    const { urls, pending_count: pendingCount } = await client.getMedia(roomId);
    if (!urls.includes(url)) {
      await this.#updateAnnouncement([url]);
      return ['Another host had withdrawn the picture or sound. It is loading again, so players could lose time.'];
    }
    const players = formatCount(pendingCount, 'player');
    return pendingCount > 0 ? [`The picture or sound is still loading for ${players}, who would lose time.`] : [];
  }

  /** @param {unknown} prompt An opened prompt. Its key is now public, so its file is not used again. */
  clearUsedFile(prompt) {
    if (this.#draft.key && Object(prompt).sealed_media?.key === this.#draft.key) this.#setDraft({});
  }

  async #sealFile() {
    const [file] = this.#form.file.files;
    if (!file) return;
    const previousUrl = this.#draft.url;
    const [result] = await Promise.allSettled([sealDecodableFile(file)]);
    if (file !== this.#form.file.files[0]) return;
    if (result.status === 'fulfilled') {
      const { fileName, bytes, key } = result.value;
      this.#setDraft({ fileName, key }, new Blob([bytes]));
      Object.assign(this.#saveLink, { href: this.#objectUrl, download: fileName, hidden: false });
    } else {
      this.#setDraft({});
    }
    await this.#withdrawUrl(previousUrl);
    if (result.status === 'rejected') throw result.reason;
  }

  /** @param {string | undefined} url */
  async #withdrawUrl(url) {
    if (url) await this.#updateAnnouncement([], url);
  }

  /**
   * Keeps the URLs that other tabs have announced, unless a question has used them.
   * @param {string[]} addedUrls
   * @param {string} [removedUrl]
   */
  async #updateAnnouncement(addedUrls, removedUrl) {
    const { client, roomId, listQuestionStates } = this.#context;
    const { urls } = await client.getMedia(roomId);
    const usedUrls = listQuestionStates().map(({ body }) => Object(body?.prompt).sealed_media?.url);
    const keptUrls = urls.filter((url) => url !== removedUrl && !usedUrls.includes(url));
    await client.announceMedia(roomId, [...new Set([...addedUrls, ...keptUrls])].slice(0, MAX_URL_COUNT));
  }

  /** Reads the file as a player would, so that a wrong URL or a missing CORS header is noticed before the question. */
  async #announceFile() {
    const draft = this.#draft;
    const url = new URL(this.#form.url.value).href;
    const content = await fetchSealedFile(url, 'reload')
      .then((bytes) => unsealMedia(bytes, draft.key ?? ''))
      .catch((cause) => {
        const advice = `It must serve ${draft.fileName} with the header Access-Control-Allow-Origin: *`;
        throw new Error(`Players could not use this URL: ${cause.message}. ${advice}`, { cause });
      });
    await this.#updateAnnouncement([url]);
    if (draft !== this.#draft) return;
    this.#setDraft({ ...draft, url }, content);
    this.#preview.append(
      content.type.startsWith('image/')
        ? createElement('img', { src: this.#objectUrl, alt: 'Preview' })
        : createElement('audio', { src: this.#objectUrl, controls: '' }),
    );
  }

  /**
   * @param {MediaDraft} draft
   * @param {Blob} [blob] Replaces the content of `#objectUrl`.
   */
  #setDraft(draft, blob) {
    this.#draft = draft;
    saveTabValue(this.#draftName, draft.key && draft);
    URL.revokeObjectURL(this.#objectUrl);
    this.#objectUrl = blob ? URL.createObjectURL(blob) : '';
    this.#preview.replaceChildren();
    this.#saveLink.hidden = true;
    if (draft.key) this.#form.querySelector('details')?.setAttribute('open', '');
    else this.#form.reset();
    this.#form.upload.hidden = !draft.key || draft.url !== undefined;
    this.#form.discard.hidden = !draft.key;
    setText(this.#form.instruction, describeDraft(draft));
  }
}

/** @param {File} file */
async function sealDecodableFile(file) {
  const content = await file.arrayBuffer();
  const sealed = await sealMedia(new Uint8Array(content), file.type);
  try {
    if (file.type.startsWith('image/')) (await createImageBitmap(file)).close();
    else await new OfflineAudioContext(1, 1, 44_100).decodeAudioData(content);
  } catch (cause) {
    throw new Error(`This browser cannot decode ${file.name}. Use a JPEG, PNG or MP3 file.`, { cause });
  }
  return sealed;
}

/** @param {MediaDraft} draft */
function describeDraft({ fileName, url }) {
  if (url) return 'Sent to the players, and part of the next question.';
  return fileName ? `Upload the sealed file ${fileName} to your web server or CDN, and keep its name.` : '';
}
