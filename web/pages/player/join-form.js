import { JoinError, redeemJoinCode } from '../../sdk/index.js';
import { loadDeviceKey } from '../../sdk/join-code.js';
import { getElement, setText } from '../shared/dom.js';

const DEVICE_KEY_COOKIE = 'fairbuzz-device-key';
const COOKIE_LIFETIME_S = 365 * 24 * 60 * 60;

/** @type {Record<string, string | undefined>} By the error code of `POST /v1/join`. */
const EXPLANATIONS = {
  invalid_name: 'This name is blank or too long. Choose another.',
  name_taken: 'This name, or one that looks like it, is taken. Choose another.',
  join_code_not_found: 'No room has this code. Check it, or ask the host for the current one.',
  invalid_field: 'No room has this code. Check it, or ask the host for the current one.',
  room_locked: 'The host has locked this room. Ask them to unlock it.',
  room_full: 'This room is full.',
  room_closed: 'This quiz is over.',
  player_banned: 'The host removed you from this room.',
  overloaded: 'Many people are joining. Try again in a few seconds.',
};

/**
 * Resolves with the token of this tab, of this device's earlier join, or of the name that the player enters. The token
 * stays out of the URL, which players pass on to their friends.
 * @param {string} code From the link, or empty.
 * @returns {Promise<string>}
 */
export async function obtainToken(code) {
  if (history.state?.token) return history.state.token;
  const form = /** @type {HTMLFormElement} */ (getElement('join-form'));
  const [codeInput, nameInput] = form.querySelectorAll('input');
  const button = /** @type {HTMLButtonElement} */ (form.querySelector('button'));
  const alert = getElement('join-error');
  codeInput.value = code;
  let result = code ? await tryCode(code, undefined) : {};
  while (!result.token) {
    const { errorCode } = result;
    const needsName = errorCode === undefined || errorCode === 'player_not_found';
    setText(
      alert,
      needsName ? '' : (EXPLANATIONS[errorCode] ?? 'Cannot reach the quiz. Check your connection, and try again.'),
    );
    getElement('join-code-field').hidden = Boolean(code) && errorCode === 'player_not_found';
    document.body.dataset.phase = 'joining';
    button.disabled = false;
    (codeInput.value ? nameInput : codeInput).focus();
    await waitForSubmission(form);
    button.disabled = true;
    result = await tryCode(codeInput.value, nameInput.value);
  }
  history.replaceState({ token: result.token }, '', `#${new URLSearchParams({ code: codeInput.value })}`);
  document.body.dataset.phase = 'waiting';
  return result.token;
}

/** Makes a reload ask for a new token. */
export function discardToken() {
  history.replaceState(null, '');
}

/**
 * @param {string} code
 * @param {string | undefined} name
 * @returns {Promise<{token?: string, errorCode?: string}>}
 */
async function tryCode(code, name) {
  try {
    return await redeemJoinCode({
      url: new URL('.', location.href).href,
      code,
      name,
      deviceKey: loadSharedDeviceKey(),
    });
  } catch (error) {
    if (!(error instanceof JoinError)) throw error;
    return { errorCode: error.code };
  }
}

/**
 * The nodes of one machine differ only in their ports, which share cookies but not `localStorage`. So a player keeps
 * their name when the room's link moves to another of them.
 */
function loadSharedDeviceKey() {
  let deviceKey = loadDeviceKey();
  if (!location.port) return deviceKey;
  try {
    deviceKey = document.cookie.match(`(?:^|; )${DEVICE_KEY_COOKIE}=([0-9a-f]{32})(?:;|$)`)?.[1] ?? deviceKey;
    document.cookie = `${DEVICE_KEY_COOKIE}=${deviceKey}; Path=${location.pathname}; Max-Age=${COOKIE_LIFETIME_S}; SameSite=Strict`;
  } catch {
    // A sandboxed frame has no cookies.
  }
  return deviceKey;
}

/** @param {HTMLFormElement} form */
function waitForSubmission(form) {
  return new Promise((resolve) =>
    form.addEventListener('submit', (event) => resolve(event.preventDefault()), { once: true }),
  );
}
