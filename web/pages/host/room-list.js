import { addAction } from '../console/actions.js';
import { formatRoomFragment, loadCurrentRoom } from '../console/navigation.js';
import { Poller } from '../console/poller.js';
import { createBadge, createElement, createUserText, getElement, updateChildren } from '../shared/dom.js';
import { formatCount } from '../shared/format.js';
import { showDialog } from './dialog.js';
import { readListStart } from './paging.js';
import { groupRooms } from './room-order.js';
import { parseText } from './text-input.js';
/** @import { HostClient, RoomSummary } from '../../host-client/index.js' */
/** @import { ClusterConnection } from '../console/cluster-connection.js' */

const PAGE_SIZE = 200;
/** The server lists rooms by ID, so the order by date is complete only in a cluster with at most this many. */
const INITIAL_READ_ROOM_COUNT = 20_000;
const MIN_FILTERED_ROOM_COUNT = 8;
/** The list asks every shard. */
const POLL_INTERVAL_MS = 10_000;
const MAX_ROOM_NAME_BYTES = 128;
const DATE_FORMAT = new Intl.DateTimeFormat('en', { dateStyle: 'medium', timeStyle: 'short' });

/**
 * @param {ClusterConnection} connection
 * @param {AbortSignal} signal
 */
export function showRoomList(connection, signal) {
  const [list, moreButton] = [getElement('rooms'), getElement('more-rooms')];
  const filter = /** @type {HTMLInputElement} */ (getElement('room-filter'));
  let [maxShownCount, maxReadCount] = [PAGE_SIZE, INITIAL_READ_ROOM_COUNT];
  let hasUnreadRooms = false;
  /** @type {RoomSummary[]} */
  let rooms = [];

  function showRooms() {
    const query = filter.value.trim().toLowerCase();
    const matches = rooms.filter((room) => `${room.name ?? ''} ${room.room_id}`.toLowerCase().includes(query));
    const groups = groupRooms(matches, maxShownCount).flatMap(({ title, members }) => [
      createElement('h2', { class: 'overline' }, title),
      createElement('ul', { class: 'link-list', 'aria-label': title }, ...members.map(createRoomItem)),
    ]);
    const note = `Only ${formatCount(rooms.length, 'room')} are loaded, so newer ones may be missing.`;
    updateChildren(list, hasUnreadRooms ? [createElement('p', { class: 'muted' }, note), ...groups] : groups);
    moreButton.hidden = !hasUnreadRooms && matches.length <= maxShownCount;
  }

  async function refreshRooms() {
    const { items, hasMore } = await readListStart((options) => connection.client.listRooms(options), maxReadCount);
    [rooms, hasUnreadRooms] = [items, hasMore];
    filter.hidden = rooms.length < MIN_FILTERED_ROOM_COUNT && filter.value === '';
    showRooms();
  }

  showCurrentRoomLink();
  const poller = new Poller(connection, refreshRooms, signal);
  poller.intervalMs = POLL_INTERVAL_MS;
  poller.start();
  filter.addEventListener('input', showRooms);
  addAction(moreButton, () => {
    maxShownCount *= 2;
    maxReadCount *= 2;
    return poller.refreshNow();
  });
}

/**
 * Asks for a name, creates the room and navigates to it.
 * @param {HostClient} client
 * @param {boolean} isInRoom
 */
export function createRoom(client, isInRoom) {
  const date = DATE_FORMAT.format();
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
      location.hash = formatRoomFragment(room_id);
    },
  });
}

function showCurrentRoomLink() {
  const room = loadCurrentRoom();
  if (!room) return;
  const link = getElement('current-room');
  link.setAttribute('href', formatRoomFragment(room.room_id));
  link.replaceChildren('Return to ', createUserText(room.name ?? room.room_id));
  link.hidden = false;
}

/** @param {RoomSummary} room */
function createRoomItem({ room_id, name, created_at, closed, player_count, last_question, question_open }) {
  const link = createElement(
    'a',
    { href: formatRoomFragment(room_id) },
    createElement('strong', {}, createUserText(name ?? room_id)),
    closed ? createBadge('ended') : '',
    question_open ? createBadge('question open', 'success') : '',
    createElement(
      'small',
      { class: 'trailing' },
      `${formatCount(player_count, 'player')} · ${formatCount(last_question, 'question')}`,
    ),
    created_at ? createElement('small', { class: 'date' }, `Created ${DATE_FORMAT.format(new Date(created_at))}`) : '',
  );
  return createElement('li', {}, link);
}
