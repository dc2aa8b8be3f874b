// Splits bulk calls into requests within the API's limits.
/** @import * as Api from './api-types.js' */

export const MAX_BATCH_SIZE = 1000;
const MAX_REQUEST_BYTES = 1024 * 1024;
/** The limit on the product of a bulk opening's room count and body size. */
const MAX_BULK_OPEN_BYTES = 20 * 1024 * 1024;
const SAMPLED_ROOM_COUNT = 16;
/** The links of all requests of a call, unless that leaves a request without one. */
const USUAL_LINK_COUNT = 64;
/** For `publish` and `other_rooms`. */
const RESERVED_BYTES = 64 * 1024;

/**
 * @param {Api.RoomOpening[]} rooms
 * @param {Api.QuestionBody} body
 */
export function splitBulkOpening(rooms, body) {
  const bodyBytes = countJsonBytes({ rooms: [], body });
  const batchSize = Math.max(1, Math.min(MAX_BATCH_SIZE, Math.floor(MAX_BULK_OPEN_BYTES / bodyBytes)));
  const maxRoomBytes = MAX_REQUEST_BYTES - bodyBytes - RESERVED_BYTES;
  return splitArray('rooms', rooms, batchSize).flatMap((batch) => splitOpenings(batch, maxRoomBytes));
}

/**
 * Returns rooms of every batch, through which each request learns that another has opened the question.
 * @param {Api.QuestionId[][]} batches
 */
export function selectLinks(batches) {
  const countPerBatch = Math.ceil(USUAL_LINK_COUNT / batches.length);
  const links = batches.flatMap((batch) => sampleRooms(batch, countPerBatch));
  return sampleRooms(links, MAX_BATCH_SIZE - SAMPLED_ROOM_COUNT);
}

/**
 * Returns evenly spaced rooms, starting with the first.
 * @param {Api.QuestionId[]} rooms
 * @returns {Api.QuestionId[]}
 */
export function sampleRooms(rooms, maxCount = SAMPLED_ROOM_COUNT) {
  const length = Math.min(maxCount, rooms.length);
  return Array.from({ length }, (_, index) => {
    const { room_id, question } = rooms[Math.floor((index * rooms.length) / length)];
    return { room_id, question };
  });
}

/**
 * @template T
 * @param {string} name The parameter's name, for the error message.
 * @param {T[]} items
 * @param {number} batchSize
 */
export function splitArray(name, items, batchSize) {
  if (!Array.isArray(items)) throw new TypeError(`${name} must be an array, but its type is ${typeof items}`);
  const length = Math.ceil(items.length / batchSize);
  return Array.from({ length }, (_, index) => items.slice(index * batchSize, (index + 1) * batchSize));
}

/**
 * Returns batches of the fields that the API accepts. Only a batch of one room can exceed `maxBytes` of JSON.
 * @param {Api.RoomOpening[]} rooms
 * @param {number} maxBytes
 */
function splitOpenings(rooms, maxBytes) {
  /** @type {Api.RoomOpening[][]} */
  const batches = [];
  let batchBytes = Infinity;
  for (const { room_id, question, allowed_players } of rooms) {
    const opening = { room_id, question, allowed_players };
    const openingBytes = countJsonBytes(opening) + 1;
    if (batchBytes + openingBytes > maxBytes) {
      batches.push([]);
      batchBytes = 0;
    }
    batches[batches.length - 1].push(opening);
    batchBytes += openingBytes;
  }
  return batches;
}

/** @param {object} value */
function countJsonBytes(value) {
  return new TextEncoder().encode(JSON.stringify(value)).length;
}
