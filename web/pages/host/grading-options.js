// Turns the host's ticks into an answer key that grades exactly as ticked, although `text` grading equates spellings.
import { parsePrompt } from '../shared/format.js';
import { getAnswerKey } from './answer-key.js';
import { isAccepted } from './evidence-text.js';
/** @import { PlayerAnswer, QuestionState } from '../../host-client/index.js' */

/** @typedef {{text: string, isInKey: boolean, isCorrect: boolean, playerIds: string[], spellings: Set<string>}} GradingOption */

const MAX_LISTED_PLAYER_COUNT = 1000;

/** @type {Record<string, string>} The letters without a decomposition that the server replaces. */
const PLAIN_LETTERS = { ø: 'o', ł: 'l', đ: 'd', ħ: 'h', æ: 'ae', œ: 'oe' };

/**
 * Lists the prompt's choices, the key's answers and the typed answers.
 * @param {QuestionState} state
 * @param {PlayerAnswer[]} answers
 * @returns {GradingOption[]}
 */
export function listOptions(state, answers) {
  const { grading, correctChoices, correctPlayers } = getAnswerKey(state);
  /** @type {Map<string, GradingOption>} */
  const optionsByKey = new Map();
  const getOption = (/** @type {string} */ text) => {
    const key = createOptionKey(text, grading);
    const option = optionsByKey.get(key) ?? {
      text,
      isInKey: false,
      isCorrect: false,
      playerIds: [],
      spellings: new Set(),
    };
    option.spellings.add(text);
    optionsByKey.set(key, option);
    return option;
  };
  for (const choice of parsePrompt(state.body?.prompt).choices) getOption(choice);
  for (const choice of correctChoices) Object.assign(getOption(choice), { isInKey: true, isCorrect: true });
  for (const { player_id: playerId, correct, evidence } of answers.filter(isAccepted)) {
    if (!evidence.choice?.trim()) continue;
    const option = getOption(evidence.choice);
    option.playerIds.push(playerId);
    option.isCorrect ||= correct === true && !correctPlayers.includes(playerId);
  }
  return [...optionsByKey.values()];
}

/**
 * @param {QuestionState} state
 * @param {(GradingOption & {isChecked: boolean})[]} options
 * @param {string[]} unlistedAnswers Further correct answers.
 * @returns {{grading?: 'exact', correct_choices: string[], correct_players: string[], incorrect_players: string[]}}
 */
export function createAnswerKey(state, options, unlistedAnswers) {
  const { grading, correctPlayers, incorrectPlayers } = getAnswerKey(state);
  const unlistedKeys = new Set(unlistedAnswers.map((text) => createOptionKey(text, grading)));
  const correctOptions = options.filter(
    ({ text, isChecked }) => isChecked || unlistedKeys.has(createOptionKey(text, grading)),
  );
  // The screens show the key, so it omits the players' spellings that its unchanged answers already accept.
  const keepsKey = grading === 'text' && options.every(({ isInKey, isChecked }) => isChecked || !isInKey);
  const keyOptions = correctOptions.filter(({ isInKey, isCorrect }) => isInKey || !isCorrect || !keepsKey);
  const correctChoices = [...new Set([...unlistedAnswers, ...keyOptions.map(({ text }) => text)])];

  const coarseKeys = new Set(correctChoices.map(createCoarseKey));
  const nonAsciiKeys = new Set(correctChoices.filter((text) => !isPrintableAscii(text)).map(createCoarseKey));
  // Two options of printable ASCII always differ for the server.
  const mayEqualCorrectChoice = (/** @type {string} */ text) =>
    (isPrintableAscii(text) ? nonAsciiKeys : coarseKeys).has(createCoarseKey(text));
  const rejectedOptions = options.filter(
    (option) => grading !== 'exact' && !correctOptions.includes(option) && mayEqualCorrectChoice(option.text),
  );
  const acceptedIds = new Set(correctOptions.flatMap(({ isCorrect, playerIds }) => (isCorrect ? [] : playerIds)));
  const overriddenIds = incorrectPlayers.filter((playerId) => grading === 'exact' || !acceptedIds.has(playerId));
  const rejectedIds = new Set([
    ...overriddenIds,
    ...rejectedOptions.flatMap(({ playerIds }) => playerIds).filter((playerId) => !correctPlayers.includes(playerId)),
  ]);
  if (rejectedIds.size > MAX_LISTED_PLAYER_COUNT) {
    // `exact` grading equates nothing, but needs every accepted spelling.
    const spellings = new Set([...unlistedAnswers, ...correctOptions.flatMap((option) => [...option.spellings])]);
    return {
      grading: 'exact',
      correct_choices: [...spellings],
      correct_players: correctPlayers,
      incorrect_players: overriddenIds,
    };
  }
  return {
    correct_choices: correctChoices,
    correct_players: correctPlayers,
    incorrect_players: [...rejectedIds],
  };
}

/** @param {string} text */
function isPrintableAscii(text) {
  return /^[ -~]*$/.test(text);
}

/**
 * Returns equal keys only for texts that the server grades alike.
 * @param {string} text
 * @param {string} grading
 */
function createOptionKey(text, grading) {
  return grading === 'exact' ? text : text.normalize().toLowerCase().split(' ').filter(Boolean).join(' ');
}

/**
 * Returns equal keys at least for the texts that `text` grading equates.
 * @param {string} text
 */
function createCoarseKey(text) {
  return text
    .normalize('NFKD')
    .replaceAll(/\p{M}/gu, '')
    .toLowerCase()
    .toUpperCase()
    .toLowerCase()
    .replaceAll(/[^\p{L}\p{Nd}]|\p{Lm}/gu, '')
    .replaceAll(/./gu, (character) => PLAIN_LETTERS[character] ?? character)
    .replaceAll(/\p{Nd}/gu, (digit) => `${getDigitValue(digit)}`);
}

/**
 * Unicode encodes the digits of each script from 0 to 9, without a gap.
 * @param {string} digit
 */
function getDigitValue(digit) {
  const codePoint = Number(digit.codePointAt(0));
  let zero = codePoint;
  while (/\p{Nd}/u.test(String.fromCodePoint(zero - 1))) zero--;
  return (codePoint - zero) % 10;
}
