/** @param {string} name @param {string} text @returns {number} */
export function parsePositiveInteger(name, text) {
  if (!/^[1-9]\d*$/.test(text)) throw new Error(`--${name}=${text} must be a positive integer`);
  return Number(text);
}
