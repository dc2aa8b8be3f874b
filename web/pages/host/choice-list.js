// Parses the text of the "Choices" field, which hosts often paste from a document or a chat.
import { normalizeText, parseText } from './text-input.js';

const MAX_CHOICE_BYTES = 128;
const SYMBOL_MARKERS = '-+–—·●○■□◆➢➤►→';
const ROMAN_NUMERALS = ['i', 'ii', 'iii', 'iv', 'v', 'vi', 'vii', 'viii', 'ix', 'x', 'xi', 'xii'];

/** These begin no ordinary text. Word pastes its bullets as private-use characters. */
const BULLET = /^(?:[•◦▪▫‣⁃∙☐\uf0a7\uf0b7\uf0d8\uf076]|\[ \]) ?(?=.)/u;
const CORRECT_MARK = /^(?:\*\*(?<bold>[^*]+)\*\*$|\*|(?:\[x\]|[☑☒]\ufe0f?)(?= ))/iu;

/**
 * Markers that can also begin a choice, as in "- 5" or "J. Smith". Each function returns the pattern for a line's index.
 * @type {((index: number) => string)[]}
 */
const AMBIGUOUS_MARKERS = [
  ...[...SYMBOL_MARKERS, 'o'].map((symbol) => () => `[${symbol}] `),
  (index) => createOrdinalPattern(`${index + 1}`),
  (index) => createOrdinalPattern(getLetter(index)),
  (index) => createOrdinalPattern(ROMAN_NUMERALS[index % ROMAN_NUMERALS.length]),
];

/** Any of `AMBIGUOUS_MARKERS`, at any index. */
const LABEL = new RegExp(`^(?:[${SYMBOL_MARKERS}] ?|o |${createOrdinalPattern('[0-9]{1,2}|[a-z]|[ivx]{2,4}')})`);

/**
 * Returns one choice for each distinct line that is not blank, without list markers and marks. The rest of a line
 * after a leading backslash is literal.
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
  const choices = removeListMarkers(items.map((item) => item.text)).map((line, index) => {
    const label = LABEL.exec(line)?.[0] ?? '';
    const rest = line.slice(label.length);
    // In "(2)*3", the asterisk is an operator.
    const isFinal = items[index].isCorrect || (/^\S+$/.test(label) && /^\*[\d(]/.test(rest));
    const { text, isCorrect } = isFinal ? { text: rest, isCorrect: items[index].isCorrect } : removeMark(rest);
    return {
      text: parseText(`Choice ${index + 1}`, label + text.replace(/^\\(?=.)/, ''), MAX_CHOICE_BYTES),
      isCorrect,
    };
  });
  return [...new Set(choices.map(({ text }) => text))].map((text) => ({
    text,
    isCorrect: choices.some((choice) => choice.text === text && choice.isCorrect),
  }));
}

/**
 * Returns whether a remaining mark or list marker distinguishes all correct choices from all wrong ones.
 * @param {string[]} texts
 * @param {string[]} correctTexts
 */
export function revealsCorrectChoices(texts, correctTexts) {
  const wrongTexts = texts.filter((text) => !correctTexts.includes(text));
  if (correctTexts.length === 0 || wrongTexts.length === 0) return false;
  return [LABEL, /^[*_]|\*$|\*\*|[✓✔✅☑☒]/u].some((pattern) => {
    const isMatch = pattern.test(correctTexts[0]);
    return (
      correctTexts.every((text) => pattern.test(text) === isMatch) &&
      wrongTexts.every((text) => pattern.test(text) !== isMatch)
    );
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
 * Removes an ambiguous marker if every line has it, and the choices keep their meaning without it.
 * @param {string[]} lines
 */
function removeListMarkers(lines) {
  for (const createPattern of AMBIGUOUS_MARKERS) {
    const markers = lines.map((line, index) => new RegExp(`^${createPattern(index)}(?=.)`).exec(line)?.[0] ?? '');
    if (lines.length < 2 || markers.includes('')) continue;
    const texts = lines.map((line, index) => line.slice(markers[index].length));
    const labels = markers.flatMap((marker) => marker.match(/\w+(?=[.):])/) ?? []);
    const refersToLabels = texts.some(
      (text) => labels.filter((label) => text.split(/[,* ]+/).includes(label)).length > 1,
    );
    return refersToLabels || countDistinct(texts) < new Set(lines).size ? lines : texts;
  }
  return lines;
}

/** @param {string[]} lines They may still have marks. */
function countDistinct(lines) {
  return new Set(lines.map((line) => removeMark(line).text)).size;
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
