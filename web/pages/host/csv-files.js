// CSV as spreadsheets read and write it. The page loads Papa Parse as a classic script.
import { createElement } from '../shared/dom.js';

const MAX_FILE_BYTES = 1_000_000;
const DELIMITERS = [',', ';', '\t'];
/** A spreadsheet would evaluate such a cell, so `formatCsv` puts an apostrophe before it, and `readCsvTable` removes that. */
const FORMULA = /^'*[=+\-@\t\r]/;

/**
 * @returns {{
 *   parse(text: string, options: object): {data: string[][], errors: {row: number}[]},
 *   unparse(rows: string[][], options: object): string}}
 */
function getPapaParse() {
  return Reflect.get(globalThis, 'Papa');
}

/**
 * Reads `file` with the delimiter that gives its header the most columns.
 * @param {Blob} file
 * @param {(rows: string[][]) => number} findHeaderIndex Returns -1 without a header.
 * @throws {RangeError} If the file is too large, is no Unicode text, or has a malformed quotation.
 */
export async function readCsvTable(file, findHeaderIndex) {
  if (file.size > MAX_FILE_BYTES) throw new RangeError('The file is larger than 1 MB.');
  const text = (await readText(file)).replaceAll(/\r\n?/g, '\n');
  if (text.includes('\ufffd') || text.includes('\0')) {
    throw new RangeError('The file is not UTF-8 text. In your spreadsheet, save it as “CSV UTF-8”.');
  }
  const results = DELIMITERS.map((delimiter) => getPapaParse().parse(text, { delimiter, newline: '\n' }));
  const columnCounts = results.map(({ data }) => data[findHeaderIndex(data)]?.length ?? 0);
  const { data, errors } = results[columnCounts.indexOf(Math.max(...columnCounts))];
  if (errors.length > 0) {
    throw new RangeError(`Row ${errors[0].row + 1} has an unmatched quotation mark. Inside quotes, write it twice.`);
  }
  return data.map((row) => row.map((cell) => (cell.startsWith("'") && FORMULA.test(cell) ? cell.slice(1) : cell)));
}

/**
 * Returns a file's content, with the byte order mark by which Excel recognizes UTF-8.
 * @param {string[][]} rows
 */
export function formatCsv(rows) {
  return `\ufeff${getPapaParse().unparse(rows, { escapeFormulae: FORMULA })}\r\n`;
}

/**
 * @param {string} fileName
 * @param {string} content
 */
export function downloadCsv(fileName, content) {
  const href = URL.createObjectURL(new Blob([content], { type: 'text/csv' }));
  createElement('a', { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/**
 * Unlike `Blob.text`, `FileReader` follows a UTF-16 byte order mark.
 * @param {Blob} file
 * @returns {Promise<string>}
 */
function readText(file) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.addEventListener('load', () => resolve(String(reader.result)));
    reader.addEventListener('error', () => reject(reader.error));
    reader.readAsText(file);
  });
}
