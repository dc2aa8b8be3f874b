// Grading as docs/quiz.md states it. It shares no code or table with the service, and uses this runtime's Unicode data.

/**
 * @typedef {{player_id: string, reaction_us: number, choice: string | null}} Answer
 * @typedef {{grading?: string, correct_choices?: string[], correct_players?: string[], incorrect_players?: string[]}} AnswerKey
 */

const SKIPPED_BY_NFKD = /[\u00b2\u00b3\u00b9\u2070-\u209f]|(?=[\0-\ufeff])[\p{Lm}\p{Sk}]/u;
const UNIT_SYMBOL = /[\u3378-\u33df]/u;
const FRACTION = /[\u00bc-\u00be\u2150-\u215f\u2189]/u;
const REMOVED_MARKS = /(?=\p{Mn})[\u0591-\u05c7\u064b-\u0653\u0655-\u065f\u0670]/gu;
const REMOVED_CHARACTERS = /[\ufe00-\ufe0f]|\u034f|[\u00ad\u0640\u200b-\u200f\u202a-\u202e\u2060-\u2069\ufeff]/gu;
/** The rows of the manual's table of optional marks: a base, and a mark that is optional on it. */
const OPTIONAL_MARKS = [
  [/[a-z\u00e0-\u03ff]/u, /[\u0300-\u036f]/u],
  [/[\u0400-\u052f]/u, /\u0300/u],
  [/(?![гк])[\u0400-\u052f]/u, /\u0301/u],
  [/\u0435/u, /\u0308/u],
  [/\u0627/u, /\u0654/u],
];
const REPLACEMENTS = Object.entries({
  ...{ o: 'ø', l: 'ł', d: 'đ', h: 'ħ', i: 'ı', ae: 'æ', oe: 'œ' },
  ...{ "'": '‘’ʼ´', '"': '“”', '-': '‐‒–—−', '/': '\u2044' },
});
/** The rows of the manual's table of numbers. */
const NUMBER_FORMS = [
  /^(?=.*\d)(?<whole>\d*)(\.(?<fraction>\d*))?$/,
  /^(?<whole>[1-9]\d{0,2}(?<separator>[,.' ])\d{3}(\k<separator>\d{3})*)((?!\k<separator>)[.,](?<fraction>\d+))?$/,
  /^(?<whole>\d*),(?<fraction>\d+)$/,
];
/** Exceeds the length of any choice. */
const FRACTION_DIGIT_COUNT = 256;

/** Unicode encodes decimal digits in runs of ten, from 0. @param {string} digit */
function getDigitValue(digit) {
  const codePoint = digit.codePointAt(0) ?? 0;
  let precedingCount = 0;
  while (/\p{Nd}/u.test(String.fromCodePoint(codePoint - precedingCount - 1))) precedingCount++;
  return precedingCount % 10;
}

/** @param {string} character */
function decomposeCharacter(character) {
  if (SKIPPED_BY_NFKD.test(character)) return character;
  if (character === '\uffe3') return '\u00af';
  const decomposed = character.normalize('NFKD');
  return UNIT_SYMBOL.test(character) ? decomposed.replace('2', '²').replace('3', '³') : decomposed;
}

/** Applies the manual's steps 1 to 3, without the space before a fraction. @param {string} character */
function foldCharacter(character) {
  // JavaScript has no case folding. This round trip of single code points yields the same equivalence classes.
  return decomposeCharacter(character)
    .replace(/[^\u0345]/gu, (part) => part.toLowerCase().toUpperCase().toLowerCase().normalize('NFD'))
    .replace(/./gsu, decomposeCharacter)
    .replace(REMOVED_MARKS, '')
    .replace(REMOVED_CHARACTERS, '')
    .replace(/./gsu, (part) => REPLACEMENTS.find(([, sources]) => sources.includes(part))?.[0] ?? part)
    .replace(/\p{Nd}/gu, (digit) => `${getDigitValue(digit)}`);
}

/** JavaScript exposes no combining classes, but NFD reorders the classes 240 and 1 across any class except 0. @param {string} character */
function isBase(character) {
  const probe = `\u0345${character}\u0334`;
  return probe.normalize('NFD') === probe;
}

/** @param {string} text */
export function foldText(text) {
  let folded = '';
  let base = '';
  for (const character of text.normalize('NFD')) {
    if (FRACTION.test(character) && /\d$/.test(folded)) folded += ' ';
    for (const part of foldCharacter(character)) {
      if (isBase(part)) base = part;
      if (!OPTIONAL_MARKS.some(([bases, marks]) => bases.test(base) && marks.test(part))) folded += part;
    }
  }
  return folded
    .normalize('NFD')
    .replace(/(?<=[a-z)\]])[₀-₉]+(?![\d₀-₉])/gu, (subscripts) => subscripts.normalize('NFKD'))
    .replace(/\p{White_Space}+/gu, ' ')
    .trim();
}

/** Returns the number times 10 ** `FRACTION_DIGIT_COUNT`, or `undefined` for any other text. @param {string} text */
export function parseNumber(text) {
  const folded = foldText(text);
  const groups = NUMBER_FORMS.map((form) => form.exec(folded.replace(/^[+-]/, ''))?.groups).find(Boolean);
  if (!groups) return undefined;
  const magnitude = BigInt(groups.whole.replace(/\D/g, '') + (groups.fraction ?? '').padEnd(FRACTION_DIGIT_COUNT, '0'));
  return folded.startsWith('-') ? -magnitude : magnitude;
}

/** @param {string} target @param {Answer[]} contenders @returns {(choice: string) => boolean} */
function createNearestMatcher(target, contenders) {
  const getDistance = (/** @type {string | null} */ choice) => {
    const number = parseNumber(choice ?? '');
    if (number === undefined) return undefined;
    const difference = number - (parseNumber(target) ?? 0n);
    return difference < 0n ? -difference : difference;
  };
  const distances = contenders.map(({ choice }) => getDistance(choice));
  return (choice) => {
    const distance = getDistance(choice);
    return distance !== undefined && distances.every((other) => other === undefined || distance <= other);
  };
}

/**
 * Returns each answer's `correct`.
 * @param {AnswerKey} key @param {Answer[]} answers The accepted answers that are not disqualified.
 * @returns {(boolean | null)[]}
 */
export function gradeAnswers({ grading = 'exact', correct_choices, correct_players, incorrect_players }, answers) {
  if (grading === 'exact' && !correct_choices) return answers.map(() => null);
  const choices = correct_choices ?? [];
  const normalize = grading === 'text' ? foldText : String;
  const matchesKey =
    grading === 'nearest'
      ? createNearestMatcher(choices[0], answers)
      : (/** @type {string} */ choice) => choices.map(normalize).includes(normalize(choice));
  return answers.map(({ player_id, choice }) => {
    if (incorrect_players?.includes(player_id)) return false;
    return Boolean(correct_players?.includes(player_id)) || (choice !== null && matchesKey(choice));
  });
}
