import assert from 'node:assert/strict';
import { test } from 'node:test';
import { parseQuestionForm } from '../../pages/question-form.js';

/** @param {Record<string, string>} fields */
function parseFields(fields) {
  const formData = new FormData();
  for (const [name, value] of Object.entries({
    text: 'Capital?',
    choices: '',
    window_s: '1.1',
    mode: 'everyone',
    ...fields,
  }))
    formData.set(name, value);
  return JSON.parse(JSON.stringify(parseQuestionForm(formData)));
}

test('removes the * mark from the prompt, whatever the line endings and blank lines', () => {
  for (const choices of ['*Rome\nMilan', ' * Rome \r\n\r\nMilan\r\n', '*Rome\rMilan\rMilan']) {
    assert.deepEqual(parseFields({ choices }), {
      prompt: { text: 'Capital?', choices: ['Rome', 'Milan'] },
      answer_window_ms: 1100,
      correct_choices: ['Rome'],
    });
  }
});

test('builds a buzzer question if there are no choices', () => {
  assert.deepEqual(parseFields({ mode: 'fastest' }), {
    prompt: { text: 'Capital?' },
    answer_window_ms: 1100,
    close_after: { answer_count: 1, trailing_ms: 1000 },
  });
});

test('rejects a choice that is empty or too long for an answer', () => {
  assert.throws(() => parseFields({ choices: '*' }), /must have text/);
  assert.throws(() => parseFields({ choices: 'é'.repeat(65) }), /128 bytes.*has 130/);
});
