import { callApi } from './api.js';
import { createElement, createPlayerLabel, createSvgElement, setError } from './dom.js';

const COPY_CONFIRMATION_MS = 1500;

/**
 * Issues a token for `playerId`, and returns a list item with the join link and its QR code.
 * @param {string} roomPath
 * @param {string} playerId
 */
export async function createInvitation(roomPath, playerId) {
  const { tokens } = await callApi('POST', `${roomPath}/tokens`, { player_ids: [playerId] });
  // A fragment is not sent in requests, so the token stays out of access logs.
  const joinUrl = new URL(`play#${new URLSearchParams({ token: tokens[0].token })}`, location.href).href;
  const { rows } = await callApi('POST', 'qr-codes', { text: joinUrl });
  const link = createElement('a', { href: joinUrl, target: '_blank', class: 'truncated' }, createPlayerLabel(playerId));
  return createElement(
    'li',
    {},
    createQrCode(rows, `QR code of the join link for ${playerId}`),
    link,
    createCopyButton(joinUrl),
  );
}

/**
 * @param {string[]} rows `1` is a dark module.
 * @param {string} label
 */
function createQrCode(rows, label) {
  const rectangles = rows.flatMap((row, rowIndex) =>
    [...row.matchAll(/1+/g)].map((run) => `M${run.index} ${rowIndex}h${run[0].length}v1H${run.index}z`),
  );
  return createSvgElement(
    'svg',
    { viewBox: `0 0 ${rows.length} ${rows.length}`, role: 'img', 'aria-label': label },
    createSvgElement('path', { d: rectangles.join('') }),
  );
}

/** @param {string} text */
function createCopyButton(text) {
  const button = createElement('button', { type: 'button' }, 'Copy');
  button.hidden = !isSecureContext; // navigator.clipboard is undefined elsewhere.
  button.addEventListener('click', () =>
    navigator.clipboard.writeText(text).then(() => {
      button.textContent = 'Copied';
      setTimeout(() => (button.textContent = 'Copy'), COPY_CONFIRMATION_MS);
    }, setError),
  );
  return button;
}
