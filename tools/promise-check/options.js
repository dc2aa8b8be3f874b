import { join, resolve } from 'node:path';
import { parseArgs } from 'node:util';
import { FAULT_ACTIONS } from './faults.js';

const ACTION_NAMES = Object.keys(FAULT_ACTIONS);

export const USAGE = `Usage: tools/promise-check/run [OPTION]...
  --seed N             selects the workload and the faults (default 1)
  --nodes N            node count (default 4)
  --players N          initial player count (default 200; above 300, reconnects saturate the checker)
  --room-sizes LIST    sizes of successive rooms, repeated (default: 1 to 330)
  --windows LIST       answer windows in ms to draw from (default: 300 to 45000)
  --max-reaction N     longest planned reaction in ms (default 5000)
  --buzzer-percent N   share of questions with close_after (default 40)
  --join-percent N     players who join before each fault, as a share of --players (default 3)
  --faults N           fault count (default: one of each action)
  --actions LIST       comma-separated subset of: ${ACTION_NAMES.join(', ')}
  --no-proxy           connects players to the nodes, and not through nginx with TLS
  --only PHASE         probes or faults (default: both)
  --base-port P        first of 4 loopback ports for each node and 1 for the proxy (default 30000)
  --output DIR         new directory for the history and logs (default: temporary, kept after a failure)
  --cluster FILE       plays on the running cluster of this manifest, and injects no fault
  --duration N         seconds for which others may inject faults into that cluster (default 300)
  --quiz               plays scored rooms and shows under the faults, and checks only their grades and standings
  --chart              runs the Helm chart's pods as processes, and restarts and scales them; needs helm, haproxy and root
  --history FILE       checks a recorded history.jsonl and starts nothing
FAIRBUZZ_BIN overrides bin/fairbuzz.`;

/** @param {string} name @param {string} text @param {number} min @param {number} max */
function parseInteger(name, text, min, max) {
  if (!/^\d+$/.test(text) || Number(text) < min || Number(text) > max) {
    throw new Error(`--${name} must be an integer from ${min} to ${max}, but is "${text}"`);
  }
  return Number(text);
}

/** @param {string} name @param {string} text @param {number} min @param {number} max */
function parseIntegers(name, text, min, max) {
  return text.split(',').map((item) => parseInteger(name, item, min, max));
}

/** @param {string} name @param {string} value @param {string[]} allowedValues */
function parseChoice(name, value, allowedValues) {
  if (!allowedValues.includes(value)) throw new Error(`--${name} has the unknown value "${value}"`);
  return value;
}

/** @param {string[]} args */
export function parseOptions(args) {
  const text = /** @type {const} */ ({ type: 'string' });
  const { values } = parseArgs({
    args,
    options: {
      seed: text,
      nodes: text,
      players: text,
      'room-sizes': text,
      windows: text,
      'max-reaction': text,
      'buzzer-percent': text,
      'join-percent': text,
      faults: text,
      actions: text,
      only: text,
      'base-port': text,
      output: text,
      history: text,
      cluster: text,
      duration: text,
      'no-proxy': { type: 'boolean' },
      quiz: { type: 'boolean' },
      chart: { type: 'boolean' },
      help: { type: 'boolean' },
    },
  });
  const nodeCount = parseInteger('nodes', values.nodes ?? '4', 3, 12);
  const usesProxy = !values['no-proxy'] && !values.quiz;
  const isPossible = (/** @type {string} */ name) =>
    name === 'drain' ? nodeCount > 3 : usesProxy || !name.startsWith('proxy_');
  const actions =
    values.actions?.split(',').map((name) => parseChoice('actions', name, ACTION_NAMES)) ??
    ACTION_NAMES.filter(isPossible);
  if (!actions.every(isPossible))
    throw new Error('--actions: drain needs 4 nodes, and proxy_* conflicts with --no-proxy and --quiz');
  return {
    seed: parseInteger('seed', values.seed ?? '1', 0, Number.MAX_SAFE_INTEGER),
    nodeCount,
    usesProxy,
    playerCount: parseInteger('players', values.players ?? '200', 1, 10_000),
    roomSizes: parseIntegers('room-sizes', values['room-sizes'] ?? '2,3,1,5,9,2,17,4,41,3,150,7,3,5,2,330', 1, 1000),
    windowsMs: parseIntegers('windows', values.windows ?? '300,800,1500,1500,4000,45000', 200, 120_000),
    maxReactionMs: parseInteger('max-reaction', values['max-reaction'] ?? '5000', 200, 60_000),
    buzzerPercent: parseInteger('buzzer-percent', values['buzzer-percent'] ?? '40', 0, 100),
    joinPercent: parseInteger('join-percent', values['join-percent'] ?? '3', 0, 100),
    faultCount: parseInteger('faults', values.faults ?? `${actions.length}`, 1, 200),
    basePort: parseInteger('base-port', values['base-port'] ?? '30000', 1024, 65_000),
    actions,
    onlyPhase: values.quiz ? 'faults' : values.only && parseChoice('only', values.only, ['probes', 'faults']),
    outputDirectory: values.output && resolve(values.output),
    manifestPath: values.cluster,
    playsQuiz: values.quiz,
    usesChart: values.chart,
    durationMs: 1000 * parseInteger('duration', values.duration ?? '300', 1, 3600),
    historyPath: values.history,
    showsHelp: values.help,
    executable: resolve(process.env.FAIRBUZZ_BIN ?? join(import.meta.dirname, '../../bin/fairbuzz')),
  };
}
