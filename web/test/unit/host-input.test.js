import assert from 'node:assert/strict';
import { test } from 'node:test';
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
