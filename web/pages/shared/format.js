/** @param {number} durationUs */
export function formatDuration(durationUs) {
  return `${(durationUs / 1000).toLocaleString('en', { minimumFractionDigits: 1, maximumFractionDigits: 1 })} ms`;
}

/** @param {number} value */
export function formatNumber(value) {
  return value.toLocaleString('en');
}

/**
 * @param {number} count
 * @param {string} noun Its plural must end in "s".
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? '' : 's'}`;
}

/**
 * The host page sends `{text, choices}` or `{text, input}`. Any other JSON value is shown as text, with a buzzer.
 * @param {unknown} prompt
 * @returns {{text: string, choices: string[], input?: 'text' | 'number'}}
 */
export function parsePrompt(prompt) {
  const { sealed_media, text = sealed_media ? '' : prompt, choices, input } = Object(prompt);
  return {
    text: typeof text === 'string' ? text : JSON.stringify(text),
    choices: Array.isArray(choices) ? [...new Set(choices.filter(isString))] : [],
    input: input === 'text' || input === 'number' ? input : undefined,
  };
}

/** @typedef {{address: string, code: string, qr_rows: string[]}} JoinDetails */

/**
 * The host page sends `{text, join}`, and a backend may send a string. Any other value shows nothing.
 * @param {unknown} message
 * @returns {{text?: string, join?: JoinDetails}}
 */
export function parseMessage(message) {
  const { text = message, join } = Object(message);
  const isJoin = Array.isArray(join?.qr_rows) && [join.address, join.code, ...join.qr_rows].every(isString);
  return { text: isString(text) ? text : undefined, join: isJoin ? join : undefined };
}

/** @param {unknown} value */
function isString(value) {
  return typeof value === 'string';
}
