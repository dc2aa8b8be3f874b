import { createElement, getElement } from '../shared/dom.js';
import { addAction, showError } from './actions.js';
import { ClusterConnection } from './cluster-connection.js';
import { requestHandoff, serveHandoffs } from './tab-handoff.js';
import { loadTabValue, saveTabValue } from './tab-state.js';
import { isTransientError } from './error-text.js';

/** Resolves once the server has accepted an API key from the URL fragment, the tab's state, its opener or the user. */
export async function signIn() {
  // The key must leave the address bar also if its URL is pasted into an open page.
  addEventListener('hashchange', () => moveKeyFromFragment() && location.reload());
  moveKeyFromFragment();
  const connection = await connectWithSavedKey().catch(promptForApiKey);
  showError(undefined);
  serveHandoffs();
  getElement('sign-out').hidden = false;
  addAction(getElement('sign-out'), () => {
    saveTabValue('apiKey', undefined);
    location.reload();
  });
  return connection;
}

/** The host's address bar is often visible to players. Returns whether the fragment had a key. */
function moveKeyFromFragment() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (!parameters.has('api_key')) return false;
  saveTabValue('apiKey', parameters.get('api_key'));
  parameters.delete('api_key');
  history.replaceState(history.state, '', `#${parameters}`);
  return true;
}

function connectWithSavedKey() {
  const apiKey = loadTabValue('apiKey');
  return apiKey ? retryThroughOutage(() => ClusterConnection.open(apiKey)) : promptForApiKey();
}

/**
 * An outage says nothing about the key.
 * @template T
 * @param {() => Promise<T>} connect
 */
async function retryThroughOutage(connect) {
  for (;;) {
    try {
      return await connect();
    } catch (error) {
      if (!isTransientError(error)) throw error;
      showError(error);
    }
  }
}

/**
 * @param {unknown} [previousError]
 * @returns {Promise<ClusterConnection>}
 */
function promptForApiKey(previousError) {
  const input = createElement('input', {
    type: 'password',
    required: '',
    pattern: ' *[!-~]+ *',
    title: 'Printable ASCII characters',
  });
  const alert = createElement('p', { role: 'alert' });
  const form = createElement(
    'form',
    { class: 'card narrow' },
    createElement('h1', {}, 'Sign in'),
    createElement(
      'label',
      {},
      'API key',
      input,
      createElement('small', {}, 'A local cluster writes its key to cluster.json.'),
    ),
    alert,
    createElement('button', { class: 'primary' }, 'Sign in'),
  );
  showError(undefined);
  showError(previousError, alert);
  document.body.append(form);
  input.focus();
  return new Promise((resolve) => {
    /** @param {Record<string, any>} values Saved in the tab if the server accepts their `apiKey`. */
    async function connectWithValues(values) {
      const connection = await ClusterConnection.open(values.apiKey);
      for (const [name, value] of Object.entries(values)) saveTabValue(name, value);
      form.remove();
      resolve(connection);
    }

    addAction(form, () => connectWithValues({ apiKey: input.value.trim() }));
    requestHandoff().then(async (values) => {
      if (!form.isConnected) return;
      form.hidden = true;
      await retryThroughOutage(() => connectWithValues(values)).catch((error) => showError(error, alert));
      form.hidden = false;
    });
  });
}
