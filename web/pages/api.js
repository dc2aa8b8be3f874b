import { createElement, setError } from './dom.js';

const API_KEY_STORAGE_KEY = 'fairbuzz:api-key';
const REQUEST_TIMEOUT_MS = 15_000;
const MAX_ATTEMPT_COUNT = 5;
const POLL_INTERVAL_MS = 1000;

/** @type {Promise<string> | undefined} */
let pendingSignIn;

/** Takes the API key from the URL fragment, the tab's storage or the user, and then shows the page. */
export async function signIn() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const apiKey = parameters.get('api_key');
  if (apiKey) {
    sessionStorage.setItem(API_KEY_STORAGE_KEY, apiKey);
    // The host's address bar is often visible to players.
    parameters.delete('api_key');
    history.replaceState(null, '', `#${parameters}`);
  }
  addEventListener('hashchange', () => location.reload());
  await getApiKey();
  document.querySelector('main')?.removeAttribute('hidden');
}

/**
 * Calls the host API of the node that served the page. Retries after 429 and 503, and asks for the key after 401.
 * @param {'GET' | 'POST' | 'PUT'} method
 * @param {string} path Relative to `/v1/`.
 * @param {object} [body]
 * @returns {Promise<any>} The JSON response, or `undefined` for status 202.
 */
export async function callApi(method, path, body) {
  for (let attemptCount = 1; ; attemptCount++) {
    const response = await sendRequest(method, path, body);
    if (response.status === 202) return undefined;
    if (response.ok) return response.json();
    if (response.status === 401) {
      sessionStorage.removeItem(API_KEY_STORAGE_KEY);
      setError('The server rejected the API key.');
    } else if ([429, 503].includes(response.status) && attemptCount < MAX_ATTEMPT_COUNT) {
      await waitForTimeout((Number(response.headers.get('Retry-After')) || 1) * 1000);
    } else {
      // A proxy's error page is not a problem document.
      const problem = await response.json().catch(() => ({}));
      throw new Error(problem.detail ?? `${method} /v1/${path} returned status ${response.status}`);
    }
  }
}

/**
 * Calls `refresh` once a second for the lifetime of the page, and shows its error until it succeeds again.
 * @param {() => Promise<void>} refresh
 */
export async function startPolling(refresh) {
  let hasFailed = false;
  for (;;) {
    try {
      await refresh();
      if (hasFailed) setError(undefined);
      hasFailed = false;
    } catch (error) {
      setError(error);
      hasFailed = true;
    }
    document.querySelector('main')?.classList.toggle('stale', hasFailed);
    await waitForTimeout(POLL_INTERVAL_MS);
  }
}

/**
 * @param {string} method
 * @param {string} path
 * @param {object | undefined} body
 */
async function sendRequest(method, path, body) {
  const headers = { Authorization: `Bearer ${await getApiKey()}`, 'Content-Type': 'application/json' };
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  try {
    return await fetch(`v1/${path}`, { method, headers, body: JSON.stringify(body), signal });
  } catch (cause) {
    throw new Error(`No response from ${location.host}. If that node is down, open this page on another one.`, {
      cause,
    });
  }
}

async function getApiKey() {
  return sessionStorage.getItem(API_KEY_STORAGE_KEY) ?? (pendingSignIn ??= promptForApiKey());
}

async function promptForApiKey() {
  const input = createElement('input', {
    type: 'password',
    required: '',
    pattern: ' *[!-~]+ *',
    title: 'Printable ASCII characters',
  });
  const form = createElement(
    'form',
    { class: 'card sign-in' },
    createElement(
      'label',
      {},
      'API key',
      input,
      createElement('small', {}, 'A local cluster writes its key to cluster.json.'),
    ),
    createElement('button', { class: 'primary' }, 'Sign in'),
  );
  document.querySelector('main')?.before(form);
  input.focus();
  form.addEventListener('submit', (event) => event.preventDefault());
  await new Promise((resolve) => form.addEventListener('submit', resolve));
  form.remove();
  setError(undefined);
  pendingSignIn = undefined;
  const apiKey = input.value.trim();
  sessionStorage.setItem(API_KEY_STORAGE_KEY, apiKey);
  return apiKey;
}

/** @param {number} durationMs */
function waitForTimeout(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}
