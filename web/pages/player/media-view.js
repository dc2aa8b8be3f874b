import { createElement, getElement, setText } from '../shared/dom.js';
/** @import { MediaEvent, Player, PreloadStatus } from '../../sdk/index.js' */

const STATE_TEXTS = {
  loading: 'The picture or sound is still loading. Your time is running.',
  ready: '',
  blocked: 'Press play to hear the question. Your time is running.',
  failed: 'This device cannot show the picture or play the sound. You can still answer.',
};
const INSECURE_TEXT = 'Pictures and sounds need an https: link. Ask the host for one.';

/**
 * Shows a question's picture or sound, and the progress of the preload. Call it before adding the listener that lays out
 * a prompt: it reserves the picture's area, so that no control moves when the picture appears.
 * @param {Player} player
 */
export function addMediaListeners(player) {
  const container = getElement('media');
  const soundButton = getElement('enable-sound');
  let promptedQuestion = 0;

  // Any press permits autoplay. The media's type is secret until the prompt, so the button also precedes a picture.
  soundButton.addEventListener('click', () => (soundButton.hidden = true));
  player.on('preload', (status) => {
    soundButton.hidden = status.urls.length === 0 || !isSecureContext || navigator.userActivation?.hasBeenActive;
    setText(getElement('preload-status'), describePreload(status));
  });
  player.on('welcome', () => (container.hidden = true));
  player.on('ruling', ({ question }) => (container.hidden ||= question > promptedQuestion));
  player.on('prompt', ({ question, prompt }) => {
    promptedQuestion = question;
    container.replaceChildren();
    container.hidden = !Object(prompt).sealed_media;
  });
  player.on('media', (event) => container.replaceChildren(...createContent(event)));
}

/** @param {MediaEvent} event */
function createContent({ state, element }) {
  if (element instanceof HTMLImageElement) element.alt = 'The picture of this question';
  const note = createElement('p', { class: 'muted', role: 'status' });
  setText(note, isSecureContext ? STATE_TEXTS[state] : INSECURE_TEXT);
  element?.addEventListener('playing', () => setText(note));
  return element ? [element, note] : [note];
}

/** @param {PreloadStatus} status */
function describePreload({ urls, pendingUrls, error }) {
  if (urls.length === 0) return '';
  if (!isSecureContext) return INSECURE_TEXT;
  if (error) return 'A picture or sound could not be loaded. Trying again…';
  if (pendingUrls.length === 0) return 'Pictures and sounds are ready.';
  return `Loading pictures and sounds: ${urls.length - pendingUrls.length} of ${urls.length}`;
}
