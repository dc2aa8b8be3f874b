import assert from 'node:assert/strict';
import { test } from 'node:test';
import { createQuestionBody, listWarnings } from '../../pages/host/question-body.js';
import { DEFAULT_DRAFT } from '../../pages/host/question-draft.js';
import { parsePlayerNames } from '../../pages/host/text-input.js';

/**
 * @param {string} input
 * @param {string[]} existingIds
 */
function parsePlayerName(input, existingIds) {
  const { names, refusals } = parsePlayerNames([input], existingIds);
  if (refusals.length > 0) throw refusals[0].error;
  return names[0];
}

/** @param {object} fields */
function createBody(fields) {
  return JSON.parse(
    JSON.stringify(createQuestionBody({ ...DEFAULT_DRAFT, text: 'Capital?', window_s: '1.1', ...fields })),
  );
}

/**
 * @param {string[]} texts
 * @param {number[]} correctIndexes
 */
function createChoiceBody(texts, correctIndexes) {
  return createBody({ choices: texts.map((text, index) => ({ text, isCorrect: correctIndexes.includes(index) })) });
}

test('keeps each choice literal, and the correct one out of the prompt', () => {
  assert.deepEqual(createChoiceBody(['A. Lincoln', '', ' *NSYNC ', '- 5'], [2]), {
    prompt: { text: 'Capital?', choices: ['A. Lincoln', '*NSYNC', '- 5'] },
    answer_window_ms: 1100,
    correct_choices: ['*NSYNC'],
    points: { win: 1, correct: 1, speed: 0 },
    reveal: true,
    publish: 'immediately',
  });
});

test('builds a buzzer question if there are no choices, in which a buzz alone earns no point', () => {
  const { prompt, close_after, points } = createBody({ mode: 'fastest' });
  assert.deepEqual(prompt, { text: 'Capital?' });
  assert.deepEqual(close_after, { answer_count: 1, trailing_ms: 1000 });
  assert.deepEqual(points, { win: 1, correct: 0, speed: 0 });
});

test('sends only the fields of the selected type', () => {
  const fields = { choices: [{ text: 'Rome', isCorrect: true }], answers: '-12\n', mode: 'fastest' };
  const bodies = ['text', 'nearest', 'host'].map((kind) => createBody({ ...fields, kind }));
  assert.deepEqual(
    bodies.map(({ prompt, grading, correct_choices, close_after }) => [
      prompt,
      grading,
      correct_choices,
      !!close_after,
    ]),
    [
      [{ text: 'Capital?', input: 'text' }, 'text', ['-12'], true],
      [{ text: 'Capital?', input: 'number' }, 'nearest', ['-12'], false],
      [{ text: 'Capital?', input: 'text' }, 'host', undefined, false],
    ],
  );
});

test('rejects a choice or an answer that is missing, repeated or too long', () => {
  assert.throws(() => createChoiceBody([' '], [0]), /Choice 1 cannot be blank/);
  assert.throws(() => createChoiceBody(['é'.repeat(64), 'é'.repeat(65)], []), /Choice 2 is too long/);
  assert.throws(() => createChoiceBody(['Rome', 'Rome '], [0]), /Choice 2 repeats “Rome”/);
  assert.throws(() => createBody({ kind: 'text' }), /answer is missing/);
  assert.throws(() => createBody({ kind: 'nearest', answers: '12 km' }), /one number without a unit/);
});

test('warns only about a probable mistake', () => {
  assert.deepEqual(listWarnings(createChoiceBody(['Rome', 'Milan'], [0]), 1), []);
  assert.deepEqual(listWarnings(createBody({}), 1), []);
  assert.match(listWarnings(createChoiceBody(['Rome, Milan'], [0]), 1).join(), /only one choice/);
  assert.match(listWarnings(createChoiceBody(['Rome', 'Milan'], [0, 1]), 1).join(), /Every choice/);
  assert.match(listWarnings(createBody({ text: '\u200b' }), 1).join(), /has no text/);
});

test('normalizes a player name, and rejects one that looks like an existing one', () => {
  assert.equal(parsePlayerName(' Zoe\u0308 \t B ', ['Zoë']), 'Zoë B');
  assert.throws(() => parsePlayerName('ZOE\u0308 ', ['Zoë']), /“Zoë” is already in this room/);
  assert.throws(() => parsePlayerName('..', []), /dots only/);
  assert.throws(() => parsePlayerName(' ', []), /cannot be blank/);
});

test('no invisible or blank code point makes a name, or distinguishes two names', () => {
  const pattern = /[\p{Default_Ignorable_Code_Point}\p{White_Space}\p{Cc}\p{Cs}\u2800\ufff9-\ufffc\u{1d159}]/u;
  const characters = Array.from({ length: 0x110000 }, (_, codePoint) => String.fromCodePoint(codePoint)).filter(
    (character) => pattern.test(character),
  );
  assert.ok(characters.length > 4000);
  for (const character of characters) {
    const message = `U+${character.codePointAt(0)?.toString(16)}`;
    assert.throws(() => parsePlayerName(`${character} ${character}`, []), /cannot be blank/, message);
    assert.throws(() => parsePlayerName(`.${character}.`, []), /dots only/, message);
    assert.throws(() => parsePlayerName(`${character}李${character}`, ['李']), /already in/, message);
    assert.throws(() => parsePlayerName('Ada B', [`Ada ${character} B${character}`]), /already in/, message);
    assert.equal(parsePlayerName(`${character}Ada${character}`, []), 'Ada', message);
  }
  assert.throws(() => parsePlayerName('\u0301\u0308', []), /cannot be blank/);
});

test('rejects a name that equals an existing one after compatibility normalization and case folding', () => {
  for (const [name, existingId] of [
    ['A\u200bd\u00ada\ufeffm', 'Adam'],
    ['Ａｄａ', 'ada'],
    ['𝐀𝐝𝐚', 'Ada'],
    ['Soﬁa', 'Sofia'],
    ['STRAUẞ', 'Strauss'],
    ['ΝΊΚΟΣ', 'νίκοσ'],
    ['Zoe\u034f\u0308', 'Zoë'],
    ['ｶﾅ', 'カナ'],
    ['❤\ufe0f', '❤'],
  ]) {
    assert.throws(() => parsePlayerName(name, [existingId]), /already in this room/, name);
    assert.throws(() => parsePlayerName(existingId, [name]), /already in this room/, name);
  }
});

test('keeps the invisible characters that emoji and scripts need, and removes direction overrides', () => {
  const scottishFlag = '🏴\u{e0067}\u{e0062}\u{e0073}\u{e0063}\u{e0074}\u{e007f}';
  for (const name of [
    '👩\u200d👩\u200d👧',
    '❤\ufe0f',
    '1\ufe0f\u20e3',
    scottishFlag,
    'علی\u200cرضا',
    'ශ්\u200dරී',
    'x²',
  ]) {
    assert.equal(parsePlayerName(name, ['Ada']), name);
  }
  assert.equal(parsePlayerName('\u202eadA', []), 'adA');
  assert.equal(parsePlayerName('Zoe', ['Zoë']), 'Zoe');
});
