import { createSvgElement } from './dom.js';

/**
 * @param {string[]} rows `1` is a dark module.
 * @param {string} label
 */
export function createQrCode(rows, label) {
  const rectangles = rows.flatMap((row, rowIndex) =>
    [...row.matchAll(/1+/g)].map((run) => `M${run.index} ${rowIndex}h${run[0].length}v1H${run.index}z`),
  );
  return createSvgElement(
    'svg',
    { viewBox: `0 0 ${rows.length} ${rows.length}`, class: 'qr-code', role: 'img', 'aria-label': label },
    createSvgElement('path', { d: rectangles.join('') }),
  );
}
