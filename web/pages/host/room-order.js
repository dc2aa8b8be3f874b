/** @import { RoomSummary } from '../../host-client/index.js' */

/**
 * Returns the running rooms and then the others, each newest first. Rooms without a date come from an earlier release,
 * so they are the oldest.
 * @param {RoomSummary[]} rooms
 * @param {number} maxRoomCount Over both groups.
 * @returns {{title: string, members: RoomSummary[]}[]} Without an empty group.
 */
export function groupRooms(rooms, maxRoomCount) {
  const sortedRooms = rooms
    .map((room) => ({ room, createdAtEpochMs: room.created_at ? Date.parse(room.created_at) : 0 }))
    .sort((left, right) => right.createdAtEpochMs - left.createdAtEpochMs)
    .map(({ room }) => room);
  const running = sortedRooms.filter(isRunning).slice(0, maxRoomCount);
  const others = sortedRooms.filter((room) => !isRunning(room)).slice(0, maxRoomCount - running.length);
  return [
    { title: 'Running', members: running },
    { title: 'Not running', members: others },
  ].filter(({ members }) => members.length > 0);
}

/** @param {RoomSummary} room */
function isRunning({ closed, player_count, question_open }) {
  return !closed && (player_count > 0 || question_open);
}
