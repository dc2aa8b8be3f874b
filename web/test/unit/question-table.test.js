import assert from 'node:assert/strict';
import { test } from 'node:test';
import { DEFAULT_DRAFT } from '../../pages/host/question-draft.js';
import { createQuestionRows, parseQuestionRows } from '../../pages/host/question-table.js';

/** @param {string[]} lines Cells are separated by `;`. */
function parseLines(...lines) {
  return parseQuestionRows(lines.map((line) => line.split(';')));
}

/** @param {string[]} rows Each has the cells Correct, A, B and C. */
function listCorrectTexts(...rows) {
  const { drafts } = parseLines('Question;Correct;A;B;C', ...rows.map((row) => `Q;${row}`));
  return drafts.map(({ choices }) => choices.flatMap(({ text, isCorrect }) => (isCorrect ? text : [])).join('+'));
}

test('skips titles, blank rows and a repeated header, and reports the ignored columns', () => {
  const header = 'Question #; QUESTION ;Correct answer;Time limit (sec);Notes;';
  const { drafts, ignoredColumns } = parseLines(
    'Friday',
    '',
    header,
    '1;Peru?;Lima | Lyma;7,5',
    ';;',
    header,
    '2;Buzz',
  );
  assert.deepEqual(drafts, [
    { ...DEFAULT_DRAFT, text: 'Peru?', kind: 'text', answers: 'Lima\nLyma', window_s: '7.5' },
    { ...DEFAULT_DRAFT, text: 'Buzz' },
  ]);
  assert.deepEqual(ignoredColumns, ['Question #']);
});

test('finds the correct choice by its text, letter or number', () => {
  assert.deepEqual(listCorrectTexts('rome;Oslo;Rome', 'Oslo|Rome;Oslo;Rome;Bern', 'a|b;a|b;x', ';x;y'), [
    'Rome',
    'Oslo+Rome',
    'a|b',
    '',
  ]);
  assert.deepEqual(listCorrectTexts('B;Oslo;Rome', '1, 3;Oslo;Rome;Bern', 'c;Oslo;;Bern'), [
    'Rome',
    'Oslo+Bern',
    'Bern',
  ]);
  assert.deepEqual(listCorrectTexts('3;2;3;4', 'Rome;Oslo;Rome'), ['3', 'Rome']);
});

test('orders the choices by their titles, and reads grouped digits', () => {
  const [draft] = parseLines('Option B;Option A;Points;Correct;Question', 'Rome;Oslo;1.000;A;Q').drafts;
  assert.deepEqual(draft.choices, [
    { text: 'Oslo', isCorrect: true },
    { text: 'Rome', isCorrect: false },
  ]);
  assert.equal(draft.correct_points, '1000');
});

test('refuses a cell that is both a text and a position, if the file uses positions', () => {
  assert.throws(
    () => listCorrectTexts('3;2;3;4', '2;Oslo;Rome'),
    /Row 2: .*“3” is the text of one choice and the position/,
  );
});

test('names the row and the value that it cannot read', () => {
  /** @type {[string[], RegExp][]} */
  const cases = [
    [['Peru?;Lima'], /No column has the title “Question”/],
    [['Question'], /no question/],
    [['Question;Answer;Correct', 'Q'], /“Correct” repeats/],
    [['Question;Answer', 'Well; who?;Ada'], /Row 2 has more cells/],
    [['Question;Answer', '', ';Ada'], /Row 3: The question has no text/],
    [['Question;Correct;A;B', 'Q;Bern;Oslo;Rome'], /Row 2: .*“Bern” is not/],
    [['Question;Type', 'Q;essay'], /Row 2: Type is “essay”. Use one of: choices, text, number, host/],
    [['Question;Type;A', 'Q;host;x'], /Row 2: .*takes no choices/],
    [['Question;Type;Answer', 'Q;number;12 km'], /Row 2: .*“12 km”/],
    [['Question;Seconds', 'Q;0:30'], /Row 2: The time limit is “0:30”/],
    [['Question;Points', 'Q;1.5'], /Row 2: Points is “1.5”/],
  ];
  for (const [lines, expectedError] of cases) assert.throws(() => parseLines(...lines), expectedError);
});

test('reads back what it writes', () => {
  const choices = ['B', '1', 'x|y'].map((text, index) => ({ text, isCorrect: index !== 1 }));
  /** @type {import('../../pages/host/question-draft.js').QuestionDraft[]} */
  const drafts = [
    { ...DEFAULT_DRAFT, choices, mode: 'fastest', speed_points: '500', publish: 'on_release' },
    { ...DEFAULT_DRAFT, kind: 'text', text: 'Two\nlines', answers: 'a\n|x|\na \\| b', window_s: '0.5' },
    { ...DEFAULT_DRAFT, kind: 'nearest', answers: '-3,5' },
    { ...DEFAULT_DRAFT, kind: 'host' },
  ];
  assert.deepEqual(parseQuestionRows(createQuestionRows(drafts)), { drafts, ignoredColumns: [] });
});
