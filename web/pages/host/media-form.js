import { sealMedia } from '../../host-client/index.js';
import { fetchSealedFile } from '../../sdk/media-loader.js';
import { unsealMedia } from '../../sdk/sealed-media.js';
import { addAction, showError } from '../console/actions.js';
import { loadTabValue, saveTabValue } from '../console/tab-state.js';
import { createElement, getElement, setText } from '../shared/dom.js';
import { formatCount } from '../shared/format.js';
/** @import { RoomContext } from './room-view.js' */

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
      if (this.#draft.url) await context.client.announceMedia(context.roomId, []);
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
    const pendingCount = this.#draft.url ? (await client.getMedia(roomId)).pending_count : 0;
    const players = formatCount(pendingCount, 'player');
    return pendingCount > 0 ? [`The picture or sound is still loading for ${players}, who would lose time.`] : [];
  }

  /** @param {unknown} prompt An opened prompt. Its key is now public, so its file is not used again. */
  clearUsedFile(prompt) {
    if (Object(prompt).sealed_media?.key === this.#draft.key) this.#setDraft({});
  }

  async #sealFile() {
    const [file] = this.#form.file.files;
    if (!file) return;
    const { fileName, bytes, key } = await sealMedia(new Uint8Array(await file.arrayBuffer()), file.type);
    this.#setDraft({ fileName, key }, new Blob([bytes]));
    Object.assign(this.#saveLink, { href: this.#objectUrl, download: fileName, hidden: false });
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
    await this.#context.client.announceMedia(this.#context.roomId, [url]);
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

/** @param {MediaDraft} draft */
function describeDraft({ fileName, url }) {
  if (url) return 'Sent to the players, and part of the next question.';
  return fileName ? `Upload the sealed file ${fileName} to your web server or CDN, and keep its name.` : '';
}
