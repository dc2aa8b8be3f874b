// Converts between question drafts and the rows of a spreadsheet. docs/quiz-pages.md describes the columns.
import { findCorrectIndexes } from './correct-column.js';
import { createQuestionBody } from './question-body.js';
import { DEFAULT_DRAFT, TYPED_WINDOW_S } from './question-draft.js';
import { createComparisonKey, normalizeText, splitLines } from './text-input.js';
/** @import { QuestionDraft } from './question-draft.js' */

/** @typedef {keyof typeof COLUMNS} Column */
/** @typedef {Record<Exclude<Column, 'choice'>, string> & {choices: string[], number: number}} Row */

/** The title that is saved, and a pattern for the titles that are read, as `simplifyText` returns them. */
const COLUMNS = {
  text: { title: 'Question', pattern: /^question( ?text| max .*)?$/ },
  kind: { title: 'Type', pattern: /^(question ?)?type$/ },
  correct: { title: 'Correct', pattern: /^(answers?|(correct|right)( ?(answer|choice|option)s?( s)?)?( choose .*)?)$/ },
  window_s: { title: 'Seconds', pattern: /^(seconds|time( ?limit)?( (in )?s(ec(onds)?)?\b.*)?)$/ },
  mode: { title: 'Mode', pattern: /^mode$/ },
  correct_points: { title: 'Points', pattern: /^points$/ },
  win_points: { title: 'Winner points', pattern: /^winner ?points$/ },
  speed_points: { title: 'Speed points', pattern: /^speed ?points$/ },
  publish: { title: 'Result', pattern: /^result$/ },
  choice: { title: 'Choice', pattern: /^((choice|option|answer) ?(\d+|[a-z])( max .*)?|[a-h])$/ },
};

/** The accepted cells for each value. The first is saved. */
const KEYWORDS = {
  kind: {
    choices: ['choices', 'choice', 'multiple choice', 'buzzer'],
    text: ['text'],
    nearest: ['number', 'nearest'],
    host: ['host'],
  },
  mode: { everyone: ['everyone', 'everyone answers'], fastest: ['first buzz'] },
  publish: { immediately: ['at once'], on_release: ['on release'] },
};

/** @param {string[][]} rows */
export function findHeaderIndex(rows) {
  return rows.findIndex((cells) => cells.some((cell) => findColumn(cell) === 'text'));
}

/**
 * Skips the rows above the header, blank rows, and repetitions of the header.
 * @param {string[][]} table
 * @throws {RangeError} With the row and the value that cannot be read.
 */
export function parseQuestionRows(table) {
  const headerIndex = findHeaderIndex(table);
  if (headerIndex < 0) throw new RangeError('No column has the title “Question”. Add a row with the column titles.');
  const titles = table[headerIndex].map(normalizeText);
  const columns = titles.map(findColumn);
  const repeatedIndex = columns.findIndex(
    (column, index) => column && column !== 'choice' && columns.indexOf(column) < index,
  );
  if (repeatedIndex >= 0)
    throw new RangeError(`The column “${titles[repeatedIndex]}” repeats an earlier one. Remove one.`);

  // A letter in the Correct column refers to a column's title, wherever that column stands.
  const choiceIndexes = [...columns.keys()]
    .filter((index) => columns[index] === 'choice')
    .sort((left, right) => titles[left].localeCompare(titles[right], 'en', { numeric: true }));
  const bodyIndexes = [...table.keys()].filter((index) => {
    const texts = table[index].map(normalizeText);
    return index > headerIndex && texts.join('') !== '' && texts.join() !== titles.join();
  });
  const rows = bodyIndexes.map((index) => readRow(table[index], columns, choiceIndexes, index + 1));
  if (rows.length === 0) throw new RangeError('The file has no question below its column titles.');
  const usesPositions = rows.some((row) => findCorrectIndexes(row.correct, row.choices).isByPositionOnly);
  return {
    drafts: rows.map((row) => parseRow(row, usesPositions)),
    ignoredColumns: titles.flatMap((title, index) => {
      const hasCells = bodyIndexes.some((rowIndex) => table[rowIndex][index]?.trim());
      return !columns[index] && hasCells ? [title || `column ${index + 1}`] : [];
    }),
  };
}

/**
 * The inverse of `parseQuestionRows`.
 * @param {QuestionDraft[]} drafts
 */
export function createQuestionRows(drafts) {
  const { choice, ...columns } = COLUMNS;
  const choiceCount = Math.max(4, ...drafts.map((draft) => draft.choices.length));
  const choiceTitles = Array.from({ length: choiceCount }, (_, index) => `${choice.title} ${index + 1}`);
  const rows = drafts.map((draft) => {
    const choices = draft.kind === 'choices' ? draft.choices : [];
    const correctTexts = choices.filter(({ isCorrect }) => isCorrect).map(({ text }) => text);
    const cells = {
      ...draft,
      kind: KEYWORDS.kind[draft.kind][0],
      mode: KEYWORDS.mode[draft.mode][0],
      publish: KEYWORDS.publish[draft.publish][0],
      correct: draft.kind === 'choices' ? correctTexts.join('\n') : draft.answers.replaceAll('|', '\\|'),
    };
    return [
      ...Object.keys(columns).map((column) => Reflect.get(cells, column)),
      ...choiceTitles.map((_, index) => choices[index]?.text ?? ''),
    ];
  });
  return [[...Object.values(columns).map(({ title }) => title), ...choiceTitles], ...rows];
}

/** @param {string} title */
function findColumn(title) {
  const key = simplifyText(title);
  return /** @type {Column[]} */ (Object.keys(COLUMNS)).find((column) => COLUMNS[column].pattern.test(key));
}

/**
 * Returns the words of `text` in lower case.
 * @param {string} text
 */
function simplifyText(text) {
  return createComparisonKey(text)
    .replaceAll(/[^\p{L}\p{N}#]+/gu, ' ')
    .trim();
}

/**
 * @param {string[]} cells
 * @param {(Column | undefined)[]} columns
 * @param {number[]} choiceIndexes
 * @param {number} number As a spreadsheet numbers the row.
 */
function readRow(cells, columns, choiceIndexes, number) {
  if (cells.slice(columns.length).some((cell) => normalizeText(cell) !== '')) {
    throw new RangeError(`Row ${number} has more cells than there are titles. Put a text with a comma in quotes.`);
  }
  const entries = Object.keys(COLUMNS).map((column) => [
    column,
    cells[columns.indexOf(/** @type {Column} */ (column))]?.trim() ?? '',
  ]);
  const choices = choiceIndexes.map((index) => normalizeText(cells[index] ?? ''));
  return /** @type {Row} */ ({
    ...Object.fromEntries(entries),
    choices: choices.slice(0, choices.findLastIndex((text) => text !== '') + 1),
    number,
  });
}

/**
 * @param {Row} row
 * @param {boolean} usesPositions Whether any row of the file names its correct choice by a letter or number.
 */
function parseRow(row, usesPositions) {
  try {
    if (normalizeText(row.text) === '') throw new RangeError('The question has no text.');
    const kind = parseKeyword(row, 'kind') ?? (row.choices.length === 0 && row.correct ? 'text' : 'choices');
    if (kind !== 'choices' && row.choices.length > 0) throw new RangeError(`The type “${row.kind}” takes no choices.`);
    const draft = /** @type {QuestionDraft} */ ({
      text: row.text,
      kind,
      choices: kind === 'choices' ? markCorrectChoices(row, usesPositions) : [],
      answers:
        kind === 'choices'
          ? ''
          : splitLines(row.correct.replaceAll(/ *(?<!\\)\| */g, '\n').replaceAll('\\|', '|')).join('\n'),
      window_s: parseSeconds(row.window_s) ?? (kind === 'choices' ? DEFAULT_DRAFT.window_s : TYPED_WINDOW_S),
      mode: parseKeyword(row, 'mode') ?? DEFAULT_DRAFT.mode,
      win_points: parsePoints(row, 'win_points'),
      correct_points: parsePoints(row, 'correct_points'),
      speed_points: parsePoints(row, 'speed_points'),
      publish: parseKeyword(row, 'publish') ?? DEFAULT_DRAFT.publish,
    });
    createQuestionBody(draft);
    return draft;
  } catch (cause) {
    throw cause instanceof RangeError ? new RangeError(`Row ${row.number}: ${cause.message}`, { cause }) : cause;
  }
}

/**
 * @param {Row} row
 * @param {boolean} usesPositions
 */
function markCorrectChoices({ correct, choices }, usesPositions) {
  const { indexes, isAmbiguous } = findCorrectIndexes(correct, choices);
  if (!indexes) throw new RangeError(`The correct answer “${correct}” is not the text, letter or number of a choice.`);
  if (isAmbiguous && usesPositions) {
    throw new RangeError(
      `The correct answer “${correct}” is the text of one choice and the position of another. Give the text in every row.`,
    );
  }
  return choices.map((text, index) => ({ text, isCorrect: indexes.includes(index) }));
}

/**
 * @param {Row} row
 * @param {keyof typeof KEYWORDS} column
 * @returns {string | undefined} `undefined` for an empty cell.
 */
function parseKeyword(row, column) {
  if (row[column] === '') return undefined;
  const entries = Object.entries(KEYWORDS[column]);
  const value = entries.find(([, keywords]) => keywords.includes(simplifyText(row[column])))?.[0];
  if (value) return value;
  const expected = entries.map(([, keywords]) => keywords[0]).join(', ');
  throw new RangeError(`${COLUMNS[column].title} is “${row[column]}”. Use one of: ${expected}.`);
}

/** @param {string} cell */
function parseSeconds(cell) {
  if (cell === '') return undefined;
  const seconds = Number(/^(\d+([.,]\d0?)?) ?(s|secs?|seconds)?$/i.exec(normalizeText(cell))?.[1].replace(',', '.'));
  if (seconds >= 0.5 && seconds <= 120) return `${seconds}`;
  throw new RangeError(`The time limit is “${cell}”. Use a number of seconds from 0.5 to 120.`);
}

/**
 * @param {Row} row
 * @param {'win_points' | 'correct_points' | 'speed_points'} column
 */
function parsePoints(row, column) {
  if (row[column] === '') return DEFAULT_DRAFT[column];
  const points = Number(/^(\d+|[1-9]\d{0,2}([.,\s]\d{3})+)([.,]00?)?$/.exec(row[column])?.[1].replaceAll(/\D/g, ''));
  if (points <= 1_000_000) return `${points}`;
  throw new RangeError(`${COLUMNS[column].title} is “${row[column]}”. Use a whole number up to 1000000.`);
}
