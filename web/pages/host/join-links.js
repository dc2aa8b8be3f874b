import { createActionButton } from '../console/actions.js';
import { createElement } from '../shared/dom.js';
import { createQrCode } from '../shared/qr-code.js';
/** @import { ClusterConnection } from '../console/cluster-connection.js' */

/** @typedef {{url: string, qrRows: string[]}} JoinLink */

/** Far below a token's default lifetime of 24 hours, so that a displayed link lasts for the quiz. */
const MAX_CACHE_AGE_MS = 3_600_000;
const SPECTATOR_ID = 'spectator screen';

/** Issues a room's join links, for the address of a node that is up. */
export class JoinLinks {
  #connection;
  #roomId;
  /** @type {Map<string, JoinLink & {createdAtEpochMs: number}>} */
  #linksByPlayerId = new Map();
  /** @type {JoinLink | undefined} */
  #codeLink;

  /**
   * @param {ClusterConnection} connection
   * @param {string} roomId
   */
  constructor(connection, roomId) {
    this.#connection = connection;
    this.#roomId = roomId;
  }

  /**
   * Returns the link that was issued last, unless it is old or leads to a failed node.
   * @param {string} playerId
   */
  findPlayerLink(playerId) {
    const link = this.#linksByPlayerId.get(playerId);
    if (!link || Date.now() - link.createdAtEpochMs > MAX_CACHE_AGE_MS) return undefined;
    return link.url.startsWith(`${this.#connection.liveUrl}/play#`) ? link : undefined;
  }

  /**
   * Also adds an unknown player to the room's list.
   * @param {string} playerId
   */
  async issuePlayerLink(playerId) {
    const link = await this.#issueLink(playerId, 'player');
    this.#linksByPlayerId.set(playerId, { ...link, createdAtEpochMs: Date.now() });
    return link;
  }

  issueSpectatorLink() {
    return this.#issueLink(SPECTATOR_ID, 'spectator');
  }

  /** @param {string} code The room's join code. */
  async getCodeLink(code) {
    const url = `${this.#connection.liveUrl}/play#${new URLSearchParams({ code })}`;
    if (this.#codeLink?.url !== url) this.#codeLink = await this.#createLink(url);
    return this.#codeLink;
  }

  /** @param {string} url */
  async #createLink(url) {
    return { url, qrRows: (await this.#connection.client.createQrCode(url)).rows };
  }

  /**
   * @param {string} playerId
   * @param {'player' | 'spectator'} role
   * @returns {Promise<JoinLink>}
   */
  async #issueLink(playerId, role) {
    const { client } = this.#connection;
    const [{ token }] = await client.createTokens(this.#roomId, [playerId], { role });
    if (client.url !== this.#connection.liveUrl) await this.#connection.updateLiveUrl();
    // A fragment is not sent in requests, so the token stays out of access logs.
    return this.#createLink(`${this.#connection.liveUrl}/play#${new URLSearchParams({ token })}`);
  }
}

/**
 * @param {JoinLink} link
 * @param {string} owner The player's name, for assistive technology.
 */
export function createLinkElement({ url, qrRows }, owner) {
  const label = `Join link for ${owner}`;
  const anchor = createElement(
    'a',
    { href: url, target: '_blank', class: 'button compact', 'aria-label': label },
    'Open',
  );
  return createElement(
    'div',
    { class: 'join-link' },
    createQrCode(qrRows, `QR code for ${owner}`),
    createElement('div', { class: 'field-row' }, createCopyControl(url), anchor),
  );
}

/** @param {string} url */
function createCopyControl(url) {
  // navigator.clipboard is undefined on an http: address other than localhost.
  if (!isSecureContext) {
    const input = createElement('input', { readonly: '', value: url, class: 'compact', 'aria-label': 'Link to copy' });
    input.addEventListener('focus', () => input.select());
    return input;
  }
  const button = createActionButton('Copy link', { class: 'compact' }, async () => {
    await navigator.clipboard.writeText(url);
    button.textContent = 'Copied';
  });
  return button;
}
