const MAX_PLAYER_ID_BYTES = 64;

/**
 * Returns `input` in NFC, with each run of white space or control characters as one space.
 * @param {string} subject The start of an error message, such as "The name".
 * @param {string} input
 * @param {number} maxByteCount
 * @throws {RangeError} If the result is empty or exceeds `maxByteCount` bytes of UTF-8.
 */
export function parseText(subject, input, maxByteCount) {
  const text = normalizeText(input);
  if (text === '') throw new RangeError(`${subject} cannot be blank.`);
  if (new TextEncoder().encode(text).length > maxByteCount) {
    throw new RangeError(
      `${subject} is too long. Use at most ${maxByteCount} letters; accents, other scripts and emoji count as 2 to 4.`,
    );
  }
  return text;
}

/**
 * @param {string} input
 * @param {string[]} existingIds
 * @throws {RangeError} If the name is no valid player ID, or differs from an existing one only in case or spacing.
 */
export function parsePlayerName(input, existingIds) {
  const name = parseText('The name', input, MAX_PLAYER_ID_BYTES);
  if (/^\.+$/.test(name)) throw new RangeError('The name cannot consist of dots only.');
  const duplicate = existingIds.find((playerId) => normalizeText(playerId).toLowerCase() === name.toLowerCase());
  if (duplicate !== undefined) {
    throw new RangeError(`“${duplicate}” is already in this room. Add an initial to tell the two players apart.`);
  }
  return name;
}

/** @param {string} text */
function normalizeText(text) {
  return text
    .normalize()
    .replace(/[\s\p{Cc}]+/gu, ' ')
    .trim();
}
