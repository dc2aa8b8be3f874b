/**
 * @typedef {{p50: number, p99: number, max: number}} Latency
 * @typedef {object} Report The fields of the load generator's report.json that the table shows.
 * @property {Latency} service_lag_ms
 * @property {Latency} prompt_lag_ms
 * @property {Latency} receipt_lag_ms
 * @property {Latency} generator_lag_ms
 * @property {{service_lag_ms: Latency}[]} rounds
 * @property {number} peak_answers_per_300ms
 * @property {number} server_cpu_us_per_answer
 * @property {number} server_rss_mb
 * @property {number} wrong_winners
 * @property {Record<string, number>} violations
 * @property {{eligible_refused: number}[]} links
 */

/** @type {(values: number[]) => number} */
export const computeSum = (values) => values.reduce((sum, value) => sum + value, 0);

/** @type {Record<string, (report: Report) => number>} */
const METRICS = {
  'Service lag p99, ms': (report) => report.service_lag_ms.p99,
  'Service lag p50, ms': (report) => report.service_lag_ms.p50,
  "First round's service lag p99, ms": (report) => report.rounds[0].service_lag_ms.p99,
  'Prompt lag p99, ms': (report) => report.prompt_lag_ms.p99,
  'Receipt lag p99, ms': (report) => report.receipt_lag_ms.p99,
  'Peak answers in 300 ms': (report) => report.peak_answers_per_300ms,
  'Server CPU for each answer, us': (report) => report.server_cpu_us_per_answer,
  'Server RSS, MB': (report) => report.server_rss_mb,
  'Generator lag p99, ms (valid up to 10)': (report) => report.generator_lag_ms.p99,
  Violations: (report) => computeSum(Object.values(report.violations)),
  'Wrong winners': (report) => report.wrong_winners,
  'Eligible answers refused': (report) => computeSum(report.links.map((link) => link.eligible_refused)),
};

/** @param {number[]} values @returns {number} */
export function computeMedian(values) {
  const sorted = values.toSorted((left, right) => left - right);
  return (sorted[(sorted.length - 1) >> 1] + sorted[sorted.length >> 1]) / 2;
}

/** @param {number[]} values @returns {string} The median, followed by the range if the runs differ. */
function formatCell(values) {
  const [median, minimum, maximum] = [computeMedian(values), Math.min(...values), Math.max(...values)].map((value) =>
    Number(value.toFixed(value < 100 ? 1 : 0)),
  );
  return minimum === maximum ? `${median}` : `${median} (${minimum} to ${maximum})`;
}

/** @param {Map<string, Report[]>} reportsBySystem @returns {string} A Markdown table with one column for each system. */
export function formatTable(reportsBySystem) {
  const names = [...reportsBySystem.keys()];
  const columns = [...reportsBySystem.values()];
  const serviceLags = columns.map((reports) => computeMedian(reports.map((report) => report.service_lag_ms.p99)));
  const rows = [
    [`Median (range) of ${columns[0].length} runs`, ...names],
    ...Object.entries(METRICS).map(([label, getValue]) => [
      label,
      ...columns.map((reports) => formatCell(reports.map(getValue))),
    ]),
    [`Service lag p99 ratio, ${names[0]} / column`, ...serviceLags.map((lag) => (serviceLags[0] / lag).toFixed(2))],
  ];
  const widths = rows[0].map((_, index) => Math.max(...rows.map((row) => row[index].length)));
  rows.splice(
    1,
    0,
    widths.map((width) => '-'.repeat(width)),
  );
  return rows.map((row) => `| ${row.map((cell, index) => cell.padEnd(widths[index])).join(' | ')} |\n`).join('');
}
