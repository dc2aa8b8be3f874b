import assert from 'node:assert/strict';
import { test } from 'node:test';
import { createAnswerKey, listOptions } from '../../pages/host/grading-options.js';

/**
 * Player `p<index>` has typed `choices[index]`.
 * @param {any} state
 * @param {[choice: string, correct: boolean][]} choices
 * @param {Record<string, boolean>} changes The ticks that the host changes.
 * @param {string[]} unlistedAnswers
 */
function gradeAnswers(state, choices, changes, unlistedAnswers = []) {
  /** @type {any[]} */
  const answers = choices.map(([choice, correct], index) => ({
    player_id: `p${index}`,
    status: 'ranked',
    correct,
    evidence: { choice },
  }));
  const options = listOptions(state, answers).map((option) => ({
    ...option,
    isChecked: changes[option.text] ?? option.isCorrect,
  }));
  const key = createAnswerKey(state, options, unlistedAnswers);
  return [key.correct_choices, key.incorrect_players];
}

const createState = (/** @type {object} */ body) => ({ body: { prompt: 'Which?', ...body } });

for (const [wrong, correct] of [
  ['ano', 'año'],
  ['Tromso', 'Tromsø'],
  ['x2', 'x²'],
  ["d'or", 'dʼor'],
  ['٤٢', '42'],
  ['STRASSE', 'straße'],
]) {
  test(`"${wrong}" stays wrong if only "${correct}" is ticked or entered`, () => {
    const state = createState({ grading: 'host' });
    /** @type {[string, boolean][]} */
    const choices = [
      [wrong, false],
      [correct, false],
      ['43', false],
    ];
    assert.deepEqual(gradeAnswers(state, choices, { [correct]: true }), [[correct], ['p0']]);
    assert.deepEqual(gradeAnswers(state, choices, {}, [correct]), [[correct], ['p0']]);
  });
}

test('an unchanged dialog keeps every answer of the key, and adds no spelling of a player', () => {
  const state = createState({ grading: 'text', correct_choices: ['km²', 'km2', 'São Paulo'] });
  assert.deepEqual(
    gradeAnswers(
      state,
      [
        ['KM2', true],
        ['sao paulo', true],
      ],
      {},
    ),
    [['km²', 'km2', 'São Paulo'], []],
  );
});

test('a later tick accepts a spelling that an earlier grading rejected', () => {
  const answer_key = { grading: 'text', correct_choices: ['año'], incorrect_players: ['p0'] };
  const state = { ...createState({ grading: 'host' }), outcome: { judgements: [{ kind: 'regrade', answer_key }] } };
  assert.deepEqual(gradeAnswers(state, [['ano', false]], {}), [['año'], ['p0']]);
  assert.deepEqual(gradeAnswers(state, [['ano', false]], { ano: true }), [['año', 'ano'], []]);
});

test('players of a wrong ASCII answer that differs only in punctuation are not listed', () => {
  /** @type {[string, boolean][]} */
  const choices = [
    ['5', false],
    ['-5', false],
  ];
  assert.deepEqual(gradeAnswers(createState({ grading: 'host' }), choices, { '-5': true }), [['-5'], []]);
});

test('grades exactly if over 1,000 players typed a rejected spelling that the server equates', () => {
  /** @type {[string, boolean][]} */
  const choices = [['año', false], ['AÑO ', false], ...Array(1001).fill(['ano', false])];

  const key = gradeAnswers(createState({ grading: 'host' }), choices, { año: true });

  assert.deepEqual(key, [['año', 'AÑO '], []]);
});
