import { createComparisonKey, normalizeText, splitLines } from './text-input.js';

/**
 * Reads a spreadsheet's "Correct" cell as the texts of choices, or else as their letters or numbers.
 * @param {string} cell
 * @param {string[]} choices Normalized. A blank one keeps its position.
 * @returns {{indexes: number[] | undefined, isByPositionOnly: boolean, isAmbiguous: boolean}} `indexes` is `undefined`
 *   if neither reading fits.
 */
export function findCorrectIndexes(cell, choices) {
  const byText =
    findIndexes(splitLines(cell), choices, findByText) ?? findIndexes(cell.split('|'), choices, findByText);
  const byPosition = findIndexes(splitLines(cell.replaceAll(/[|,; ]/g, '\n')), choices, findByPosition);
  return {
    indexes: byText ?? byPosition,
    isByPositionOnly: !byText && Boolean(byPosition),
    isAmbiguous: Boolean(byText && byPosition) && `${byText}` !== `${byPosition}`,
  };
}

/**
 * @param {string[]} parts
 * @param {string[]} choices
 * @param {(part: string, choices: string[]) => number} findIndex
 */
function findIndexes(parts, choices, findIndex) {
  const indexes = parts.map((part) => findIndex(normalizeText(part), choices));
  return indexes.every((index) => choices[index]) ? indexes : undefined;
}

/**
 * @param {string} text
 * @param {string[]} choices
 */
function findByText(text, choices) {
  return choices.includes(text)
    ? choices.indexOf(text)
    : choices.map(createComparisonKey).indexOf(createComparisonKey(text));
}

/** @param {string} position A letter, or a number from 1. */
function findByPosition(position) {
  return /^[a-z]$/i.test(position) ? position.toLowerCase().charCodeAt(0) - 'a'.charCodeAt(0) : Number(position) - 1;
}
