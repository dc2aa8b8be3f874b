const MAX_PLAYER_ID_BYTES = 64;

/** With the characters that are drawn as a gap: Hangul fillers, the blank Braille pattern and the null notehead. */
const BLANK_RUN = /[\s\p{Cc}\u115f\u1160\u3164\uffa0\u2800\u{1d159}]+/gu;
/** With lone surrogates, annotation marks and the placeholder of a pasted image. */
const INVISIBLE_CHARACTER = /[\p{Default_Ignorable_Code_Point}\p{Cs}\ufff9-\ufffc]/gu;
/** Joiners, variation selectors, tags and direction marks: invisible, but emoji and many scripts need them. */
const SHAPING_RUN = /[\p{Join_Control}\p{Variation_Selector}\u{e0020}-\u{e007f}\u061c\u180e\u200e\u200f]+/u;
/** They have no effect at the start of a word, or after an ASCII letter. */
const UNNEEDED_SHAPING_RUN = new RegExp(`(^|[ A-Za-z])${SHAPING_RUN.source}`, 'gu');

/**
 * Returns `input` as `normalizeText` does.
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
 * Returns the lines of `text` that are not blank.
 * @param {string} text
 */
export function splitLines(text) {
  return text.split(/[\n\v\f\r\u0085\u2028\u2029]/).filter((line) => normalizeText(line) !== '');
}

/**
 * Refuses each input that is no valid player ID, or has the comparison key of an existing ID or of an earlier input.
 * @param {string[]} inputs
 * @param {string[]} existingIds
 */
export function parsePlayerNames(inputs, existingIds) {
  const idsByKey = new Map(existingIds.map((playerId) => [createComparisonKey(playerId), playerId]));
  const names = [];
  const refusals = [];
  for (const input of inputs) {
    try {
      names.push(addPlayerName(input, idsByKey));
    } catch (error) {
      if (!(error instanceof RangeError)) throw error;
      refusals.push({ input, error });
    }
  }
  return { names, refusals };
}

/**
 * @param {string} input
 * @param {Map<string, string>} idsByKey
 */
function addPlayerName(input, idsByKey) {
  const name = parseText('The name', input, MAX_PLAYER_ID_BYTES);
  if (!/[^\p{M}\p{Cf} ]/u.test(name)) throw new RangeError('The name cannot be blank.');
  const key = createComparisonKey(name);
  if (/^[. ]+$/.test(key)) throw new RangeError('The name cannot consist of dots only.');
  if (idsByKey.has(key)) {
    throw new RangeError(
      `“${idsByKey.get(key)}” is already in this room. Add an initial to tell the two players apart.`,
    );
  }
  idsByKey.set(key, name);
  return name;
}

/**
 * Returns `text` in NFC, without the invisible characters that it does not need, and with each run of blank ones as one
 * space.
 * @param {string} text
 */
export function normalizeText(text) {
  return text
    .replaceAll('\ufeff', '') // It has no width, but \s matches it.
    .replace(BLANK_RUN, ' ')
    .replace(INVISIBLE_CHARACTER, (character) => (SHAPING_RUN.test(character) ? character : ''))
    .replace(UNNEEDED_SHAPING_RUN, '$1')
    .replace(BLANK_RUN, ' ')
    .trim()
    .normalize();
}

/**
 * Returns equal keys for texts that differ only in case, invisible characters, the width of a gap, or compatibility
 * forms such as ligatures and full-width letters.
 * @param {string} text
 */
export function createComparisonKey(text) {
  // The three conversions also equate "ẞ", "ß" and "ss", and both forms of sigma.
  const folded = text.normalize('NFKD').toLowerCase().toUpperCase().toLowerCase();
  return normalizeText(folded).replace(INVISIBLE_CHARACTER, '').normalize();
}
