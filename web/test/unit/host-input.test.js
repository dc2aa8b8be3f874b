import assert from 'node:assert/strict';
import { test } from 'node:test';
import { parseChoices } from '../../pages/host/choice-list.js';
import { createQuestionBody, listWarnings } from '../../pages/host/question-body.js';
import { parsePlayerName } from '../../pages/host/text-input.js';

/** @param {Record<string, string>} fields */
function createBody(fields) {
  const draft = { text: 'Capital?', choices: '', window_s: '1.1', mode: 'everyone', ...fields };
  return JSON.parse(JSON.stringify(createQuestionBody(draft)));
}

test('removes the * mark from the prompt, whatever the line endings and blank lines', () => {
  for (const choices of ['*Rome\nMilan', ' * Rome \r\n\r\nMilan\r\n', '*Rome\rMilan\rMilan']) {
    assert.deepEqual(createBody({ choices }), {
      prompt: { text: 'Capital?', choices: ['Rome', 'Milan'] },
      answer_window_ms: 1100,
      correct_choices: ['Rome'],
    });
  }
});

test('builds a buzzer question if there are no choices', () => {
  assert.deepEqual(createBody({ mode: 'fastest' }), {
    prompt: { text: 'Capital?' },
    answer_window_ms: 1100,
    close_after: { answer_count: 1, trailing_ms: 1000 },
  });
});

test('rejects a choice that is empty or too long for an answer', () => {
  assert.throws(() => createBody({ choices: '*' }), /Choice 1 cannot be blank/);
  assert.throws(() => createBody({ choices: `${'é'.repeat(64)}\n${'é'.repeat(65)}` }), /Choice 2 is too long/);
});

test('warns only about a probable mistake', () => {
  assert.deepEqual(listWarnings(createBody({ choices: '*Rome\nMilan' }), 1), []);
  assert.deepEqual(listWarnings(createBody({}), 1), []);
  assert.match(listWarnings(createBody({ choices: '*Rome, Milan' }), 1).join(), /only one choice/);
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

test('removes list markers, and marks only a line with a * before or after its marker', () => {
  const markerLists = [
    ...[...'*-+–—•◦▪‣⁃·●○■➢\uf0b7o☐'].map((bullet) => [bullet, bullet, bullet]),
    ...['1. 2. 3.', '1) 2) 3)', '(1) (2) (3)', 'a) b) c)', 'A. B. C.', 'A: B: C:', '(i) (ii) (iii)', 'I. II. III.'].map(
      (markers) => markers.split(' '),
    ),
  ];
  for (const [first, second, third] of markerLists) {
    for (const [line, expectedCorrect] of [
      [`${second} Rome`, undefined],
      [`${second} *Rome`, ['Rome']],
      [`*${second} Rome`, ['Rome']],
      [`* ${second} Rome`, ['Rome']],
      [`${second} **Rome**`, ['Rome']],
    ]) {
      const choices = `  ${first}\tMilan\n${line}\u2028\u200b\n${third}\u00a0Turin\n`;
      const body = createBody({ choices });
      assert.deepEqual(
        [body.prompt.choices, body.correct_choices],
        [['Milan', 'Rome', 'Turin'], expectedCorrect],
        choices,
      );
    }
  }
});

test('a checked box marks a correct choice', () => {
  for (const choices of ['- [ ] Milan\n- [x] Rome\n- [ ] Turin', '☐ Milan\n☑ Rome\n☐ Turin']) {
    const body = createBody({ choices });
    assert.deepEqual([body.prompt.choices, body.correct_choices], [['Milan', 'Rome', 'Turin'], ['Rome']], choices);
  }
});

test('keeps the start of a choice that only resembles a list marker', () => {
  for (const lines of [
    ['-5', '-10', '+5'],
    ['- 5', '+ 5'],
    ['1.5', '2.5'],
    ['1:30', '2:30'],
    ['1. Mai', '2. Mai'],
    ['A. Lincoln', 'J. Adams'],
    ['A) Cats', 'B) Dogs', 'C) Both A and B'],
    ['+', '-', '•', '\\'],
    ['A*', 'B'],
  ]) {
    assert.deepEqual(createBody({ choices: `*${lines.join('\n')}` }).prompt.choices, lines);
  }
  assert.deepEqual(createBody({ choices: '*\\A. Lincoln\n\\B. Obama\n\\*NSYNC' }).prompt.choices, [
    'A. Lincoln',
    'B. Obama',
    '*NSYNC',
  ]);
});

test('warns if most choices are marked as correct, or the text is invisible', () => {
  assert.match(listWarnings(createBody({ choices: '*Rome\n*Milan' }), 1).join(), /2 of the 2 choices/);
  assert.match(listWarnings(createBody({ choices: '* Rome\n* Milan\nTurin' }), 1).join(), /2 of the 3 choices/);
  assert.deepEqual(listWarnings(createBody({ choices: '*Rome\n*Milan\nTurin\nPisa' }), 1), []);
  assert.match(listWarnings(createBody({ text: '\u200b' }), 1).join(), /has no text/);
});

for (const input of [
  '*A. Lincoln / B. Obama / G. Washington',
  '- 5 / *- 3 / 2',
  '1. Milan / 2. *Rome / Turin',
  'A) Cats / B) Dogs / C) *Both A and B',
  'A) Cats / B) Dogs / C) *A and B',
  '1. Sydney / 1. *Canberra / 1. Perth',
  '1. 1, 2, 3 / 2. *2, 4, 6',
  '1. Mai / 2. *Mai',
  '-Sydney / -*Canberra',
]) {
  test(`keeps the labels of "${input}", and removes the mark`, () => {
    const lines = input.split(' / ');
    const body = createBody({ choices: lines.join('\n') });
    assert.deepEqual(body.prompt.choices, input.replace('*', '').split(' / '));
    assert.deepEqual(body.correct_choices, [lines.find((line) => line.includes('*'))?.replace('*', '')]);
    assert.deepEqual(listWarnings(body, 1), []);
  });
}

test('warns if a mark or list marker distinguishes the correct choice', () => {
  for (const input of [
    'Sydney / *Canberra* / Perth',
    'Sydney / ***Canberra*** / Perth',
    'Sydney / *Canberra ✓ / Perth',
    '- True / * False',
    '-Sydney / *Canberra / -Perth',
    '1. Milan / 2. Rome / *Turin',
  ]) {
    assert.match(
      listWarnings(createBody({ choices: input.replaceAll(' / ', '\n') }), 1).join(),
      /sets the correct/,
      input,
    );
  }
});

test('merges duplicates for the preview, and keeps a multiplication sign', () => {
  assert.deepEqual(parseChoices('Rome\n(2)*3\n*Rome'), [
    { text: 'Rome', isCorrect: true },
    { text: '(2)*3', isCorrect: false },
  ]);
});
