import { execFileSync } from 'node:child_process';
import { join } from 'node:path';
import { parseAllDocuments } from 'yaml';

/** @typedef {import('../history.js').Json} Json */

export const REPOSITORY_DIRECTORY = join(import.meta.dirname, '../../..');
export const NAMESPACE = 'quiz';
const CHART_DIRECTORY = join(REPOSITORY_DIRECTORY, 'deploy/helm/fairbuzz');

/** @param {string[]} args @param {object} values */
function runHelm(args, values) {
  const input = JSON.stringify(values);
  return execFileSync('helm', [...args, CHART_DIRECTORY, '--values', '-'], { input, encoding: 'utf8', stdio: 'pipe' });
}

/** @param {object} values */
export function lintChart(values) {
  runHelm(['lint', '--strict'], values);
}

/** Returns the chart's objects by `KIND/NAME`. @param {object} values @returns {Record<string, Json>} */
export function renderChart(values, releaseName = 'fairbuzz') {
  const documents = parseAllDocuments(runHelm(['template', '--namespace', NAMESPACE, releaseName], values));
  const objects = documents.map((document) => document.toJS()).filter(Boolean);
  return Object.fromEntries(objects.map((object) => [`${object.kind}/${object.metadata.name}`, object]));
}
