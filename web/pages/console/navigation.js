// The links between the host's pages. They lead back to the current quiz, and to a node that is up.
import { PAGE_BASE_URL } from './cluster-connection.js';
import { loadTabValue, saveTabValue } from './tab-state.js';
/** @import { RoomSummary } from '../../host-client/index.js' */

/** @returns {Pick<RoomSummary, 'room_id' | 'name'> | undefined} The last room that this tab showed, unless it has ended. */
export function loadCurrentRoom() {
  return loadTabValue('currentRoom');
}

/**
 * A visit to an ended quiz leaves the current one unchanged.
 * @param {RoomSummary} room
 */
export function saveCurrentRoom({ room_id, name, closed }) {
  const isCurrent = room_id === loadCurrentRoom()?.room_id;
  if (closed && isCurrent) saveTabValue('currentRoom', undefined);
  if (!closed && !isCurrent) saveTabValue('currentRoom', { room_id, name });
}

/** @param {string} roomId */
export function formatRoomFragment(roomId) {
  return `#${new URLSearchParams({ room_id: roomId })}`;
}

/** @param {string} liveUrl */
export function updateNavigationLinks(liveUrl) {
  const room = loadCurrentRoom();
  for (const link of document.querySelectorAll('nav a[data-page]')) {
    const page = link.getAttribute('data-page');
    const fragment = page === 'host' && room ? formatRoomFragment(room.room_id) : '#';
    const isThisPage = link.hasAttribute('aria-current');
    link.setAttribute('href', isThisPage ? fragment : `${liveUrl}/${page}${fragment}`);
    link.toggleAttribute('data-handoff', !isThisPage && liveUrl !== PAGE_BASE_URL);
  }
}
