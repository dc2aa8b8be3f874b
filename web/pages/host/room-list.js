import { addAction } from '../console/actions.js';
import { Poller } from '../console/poller.js';
import { createBadge, createElement, createUserText, getElement, updateChildren } from '../shared/dom.js';
import { formatCount } from '../shared/format.js';
import { showDialog } from './dialog.js';
import { readListStart } from './paging.js';
import { parseText } from './text-input.js';
/** @import { HostClient, RoomSummary } from '../../host-client/index.js' */
/** @import { ClusterConnection } from '../console/cluster-connection.js' */

const PAGE_SIZE = 500;
const MIN_FILTERED_ROOM_COUNT = 8;
/** The list asks every shard. */
const POLL_INTERVAL_MS = 10_000;
const MAX_ROOM_NAME_BYTES = 128;

/**
 * @param {ClusterConnection} connection
 * @param {AbortSignal} signal
 */
export function showRoomList(connection, signal) {
  const [list, moreButton] = [getElement('rooms'), getElement('more-rooms')];
  const filter = /** @type {HTMLInputElement} */ (getElement('room-filter'));
  let maxRoomCount = PAGE_SIZE;
  /** @type {RoomSummary[]} */
  let rooms = [];

  function showRooms() {
    const query = filter.value.trim().toLowerCase();
    const matches = rooms.filter((room) => `${room.name ?? ''} ${room.room_id}`.toLowerCase().includes(query));
    updateChildren(list, matches.map(createRoomItem));
  }

  async function refreshRooms() {
    const { items, hasMore } = await readListStart((options) => connection.client.listRooms(options), maxRoomCount);
    rooms = items.sort((left, right) => getSortKey(left) - getSortKey(right));
    filter.hidden = rooms.length < MIN_FILTERED_ROOM_COUNT && filter.value === '';
    moreButton.hidden = !hasMore;
    showRooms();
  }

  const poller = new Poller(connection, refreshRooms, signal);
  poller.intervalMs = POLL_INTERVAL_MS;
  poller.start();
  filter.addEventListener('input', showRooms);
  addAction(moreButton, () => {
    maxRoomCount *= 2;
    return poller.refreshNow();
  });
}

/**
 * Asks for a name, creates the room and navigates to it.
 * @param {HostClient} client
 * @param {boolean} isInRoom
 */
export function createRoom(client, isInRoom) {
  const date = new Date().toLocaleString('en', { dateStyle: 'medium', timeStyle: 'short' });
  const input = createElement('input', { required: '', value: `Quiz, ${date}`, dir: 'auto' });
  const warning = 'You will leave the current quiz. Its players stay there, and you can return to it under All rooms.';
  // A repetition after a lost reply must return the same room. The server refuses a key with another name.
  let request = { name: '', idempotency_key: '' };
  return showDialog('New room', [...(isInRoom ? [warning] : []), createElement('label', {}, 'Room name', input)], {
    label: 'Create room',
    action: async () => {
      const name = parseText('The name', input.value, MAX_ROOM_NAME_BYTES);
      if (name !== request.name)
        request = { name, idempotency_key: crypto.getRandomValues(new Uint32Array(4)).join('-') };
      const { room_id } = await client.createRoom(request);
      location.hash = `${new URLSearchParams({ room_id })}`;
    },
  });
}

/**
 * Rooms with players come first, and closed ones last.
 * @param {RoomSummary} room
 */
function getSortKey({ closed, player_count }) {
  return Number(closed) - Math.sign(player_count);
}

/** @param {RoomSummary} room */
function createRoomItem({ room_id, name, closed, player_count, last_question, question_open }) {
  const link = createElement(
    'a',
    { href: `#${new URLSearchParams({ room_id })}` },
    createElement('strong', {}, createUserText(name ?? room_id)),
    closed ? createBadge('ended') : '',
    question_open ? createBadge('question open', 'success') : '',
    createElement(
      'small',
      { class: 'trailing' },
      `${formatCount(player_count, 'player')} · ${formatCount(last_question, 'question')}`,
    ),
  );
  return createElement('li', {}, link);
}
