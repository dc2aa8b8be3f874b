// Storage belongs to one origin, so a page on another node gets the API key and the drafts from the tab that opened it.
// They pass through neither a URL nor persistent storage.
import { listTabValues, loadTabValue, saveTabValue } from './tab-state.js';

const REQUEST_TYPE = 'fairbuzz:handoff-request:v1';
const RESPONSE_TYPE = 'fairbuzz:handoff-response:v1';

/**
 * Opens each link with `data-handoff` in a new tab, and sends this tab's values once, to that tab at the link's origin
 * only. Such a link must lead to a node that already receives the API key in requests.
 */
export function serveHandoffs() {
  /** @type {Map<unknown, string>} */
  const originsByWindow = new Map();
  const openLink = (/** @type {MouseEvent} */ event) => {
    const link = event.target instanceof Element && event.target.closest('a[data-handoff]');
    if (!(link instanceof HTMLAnchorElement) || event.button > 1) return;
    const openedWindow = openTabWithoutKey(link.href);
    if (!openedWindow) return;
    event.preventDefault();
    originsByWindow.set(openedWindow, link.origin);
  };
  addEventListener('click', openLink);
  addEventListener('auxclick', openLink);
  addEventListener('message', ({ source, origin, data }) => {
    if (data?.type !== REQUEST_TYPE || originsByWindow.get(source) !== origin) return;
    originsByWindow.delete(source);
    source?.postMessage({ type: RESPONSE_TYPE, values: listTabValues() }, { targetOrigin: origin });
  });
}

/**
 * Asks the opener for its tab's values. Any site can be the opener, so the caller must not use them unless the server
 * accepts their API key.
 * @returns {Promise<Record<string, any>>} Stays pending if no opener responds.
 */
export function requestHandoff() {
  const { opener } = window;
  window.opener = null; // A reload, as after signing out, must not ask again.
  return new Promise((resolve) => {
    if (!opener) return;
    addEventListener('message', ({ source, data }) => {
      if (source === opener && data?.type === RESPONSE_TYPE) resolve({ ...data.values });
    });
    opener.postMessage({ type: REQUEST_TYPE }, '*');
  });
}

/**
 * A new tab gets a copy of this origin's `sessionStorage`, which signing out on another origin could not clear.
 * @param {string} url
 */
function openTabWithoutKey(url) {
  const apiKey = loadTabValue('apiKey');
  saveTabValue('apiKey', undefined);
  const openedWindow = open(url);
  saveTabValue('apiKey', apiKey);
  return openedWindow;
}
