// Parses the text of the "Choices" field, which hosts often paste from a document or a chat.
import { normalizeText, parseText } from './text-input.js';

const MAX_CHOICE_BYTES = 128;
const ROMAN_NUMERALS = ['i', 'ii', 'iii', 'iv', 'v', 'vi', 'vii', 'viii', 'ix', 'x', 'xi', 'xii'];

/** These begin no ordinary text. Word pastes its bullets as private-use characters. */
const BULLET = /^(?:[•◦▪▫‣⁃∙☐\uf0a7\uf0b7\uf0d8\uf076]|\[ \]) ?(?=.)/u;
const CORRECT_MARK = /^(?:\*\*(?<bold>[^*]+)\*\*$|\*|(?:\[x\]|[☑☒]\ufe0f?)(?= ))/iu;

/**
 * Markers that can also begin a choice, as in "- 5" or "J. Smith". Each function returns the pattern for a line's index.
 * @type {((index: number) => string)[]}
 */
const AMBIGUOUS_MARKERS = [
  ...[...'-+–—·●○■□◆➢➤►→o'].map((symbol) => () => `[${symbol}] `),
  (index) => createOrdinalPattern(`${index + 1}`),
  (index) => createOrdinalPattern(getLetter(index)),
  (index) => createOrdinalPattern(ROMAN_NUMERALS[index % ROMAN_NUMERALS.length]),
];

/**
 * Returns one choice for each line that is not blank, without list markers and marks. The rest of a line after a
 * leading backslash is literal.
 * @param {string} input
 * @returns {{text: string, isCorrect: boolean}[]}
 * @throws {RangeError} If a choice is empty or too long to be sent as an answer.
 */
export function parseChoices(input) {
  const lines = input
    .split(/[\n\v\f\r\u0085\u2028\u2029]/)
    .map(normalizeText)
    .filter((line) => line !== '');
  const hasAsteriskBullets = lines.length > 1 && lines.every((line) => /^\*{1,2} /.test(line));
  // A mark may precede or follow the list marker.
  const items = lines.map((line) => removeMark(hasAsteriskBullets ? line.slice(1) : line));
  return removeListMarkers(items.map((item) => item.text)).map((line, index) => {
    const { text, isCorrect } = items[index].isCorrect ? { text: line, isCorrect: true } : removeMark(line);
    return { text: parseText(`Choice ${index + 1}`, text.replace(/^\\(?=.)/, ''), MAX_CHOICE_BYTES), isCorrect };
  });
}

/** @param {string} line */
function removeMark(line) {
  const text = line.trim().replace(BULLET, '');
  return {
    text: text.replace(CORRECT_MARK, '$<bold>').trim().replace(BULLET, ''),
    isCorrect: CORRECT_MARK.test(text),
  };
}

/**
 * Removes an ambiguous marker if most lines have it, and the choices keep their meaning without it.
 * @param {string[]} lines
 */
function removeListMarkers(lines) {
  for (const createPattern of AMBIGUOUS_MARKERS) {
    const markers = lines.map((line, index) => new RegExp(`^${createPattern(index)}(?=.)`).exec(line)?.[0] ?? '');
    if (markers.filter(Boolean).length <= Math.max(1, lines.length / 2)) continue;
    const texts = lines.map((line, index) => line.slice(markers[index].length));
    const labels = markers.flatMap((marker) => marker.match(/\w+(?=[.):])/) ?? []);
    const refersToLabels = texts.some((text) => labels.filter((label) => text.split(/,? /).includes(label)).length > 1);
    return refersToLabels || new Set(texts).size < new Set(lines).size ? lines : texts;
  }
  return lines;
}

/**
 * Matches `1. `, `1: `, `1)` and `(1)`, but not `1.5`.
 * @param {string} label In lower case.
 */
function createOrdinalPattern(label) {
  return `\\(?(?:${label}|${label.toUpperCase()})(?:\\.?\\) ?|[.:] )`;
}

/** @param {number} index */
function getLetter(index) {
  return String.fromCharCode('a'.charCodeAt(0) + (index % 26));
}
