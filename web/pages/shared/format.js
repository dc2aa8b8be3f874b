/** @param {number} durationUs */
export function formatDuration(durationUs) {
  return `${(durationUs / 1000).toLocaleString('en', { minimumFractionDigits: 1, maximumFractionDigits: 1 })} ms`;
}

/**
 * @param {number} count
 * @param {string} noun Its plural must end in "s".
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString('en')} ${noun}${count === 1 ? '' : 's'}`;
}

/**
 * The host page sends `{text, choices}`. Any other JSON value is shown as text, with a buzzer.
 * @param {unknown} prompt
 * @returns {{text: string, choices: string[]}}
 */
export function parsePrompt(prompt) {
  const { sealed_media, text = sealed_media ? '' : prompt, choices } = Object(prompt);
  return {
    text: typeof text === 'string' ? text : JSON.stringify(text),
    choices: Array.isArray(choices) ? choices.filter((choice) => typeof choice === 'string') : [],
  };
}
