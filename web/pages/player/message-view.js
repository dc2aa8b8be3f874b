import { createElement, getElement, setText } from '../shared/dom.js';
import { parseMessage } from '../shared/format.js';
import { createQrCode } from '../shared/qr-code.js';
import { isSpectatorScreen } from './viewport.js';

/**
 * Shows the host's text, and on a spectator screen how to join.
 * @param {unknown} message
 */
export function showMessage(message) {
  const { text, join } = parseMessage(message);
  setText(getElement('message'), text);
  const card = getElement('join-details');
  card.hidden = !join || !isSpectatorScreen();
  if (!join || card.hidden) return;
  card.replaceChildren(
    createQrCode(join.qr_rows, 'QR code for the room'),
    createElement('p', {}, `Scan to play, or open ${join.address} and enter `, createElement('strong', {}, join.code)),
  );
}
