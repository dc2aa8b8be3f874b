import { mkdir, mkdtemp, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { checkHistory } from './checks/index.js';
import { Cluster } from './cluster.js';
import { injectFault } from './faults.js';
import { HistoryWriter, readHistory } from './history.js';
import { Host } from './host.js';
import { Network } from './network.js';
import { parseOptions, USAGE } from './options.js';
import { runProbes } from './probes/index.js';
import { Random } from './random.js';
import { monitorStarvation } from './starvation.js';
import { readClock, sleep } from './time.js';
import { Workload } from './workload.js';

/**
 * @typedef {ReturnType<typeof parseOptions>} Options
 * @typedef {{name: string, verdict: 'PASS' | 'FAIL' | 'UNTESTED', evidence: string, violations: string[]}} Result
 */

const PRINTED_VIOLATION_COUNT = 8;

/** @param {Cluster} cluster @param {Options} options */
async function playUnderFaults(cluster, options) {
  const { seed, faultCount, actions } = options;
  const { recorder } = cluster;
  const network = new Network();
  await cluster.routePeersThrough(network);
  await cluster.restartAllNodes();
  monitorStarvation(cluster);
  const host = new Host(cluster.manifest, recorder);
  const workload = new Workload({ host, network, recorder }, new Random(`${seed}/workload`), options);
  await workload.start();
  await sleep(5000);

  const random = new Random(`${seed}/faults`);
  const schedule = [];
  while (schedule.length < faultCount) schedule.push(...random.shuffleItems(actions));
  for (const action of schedule.slice(0, faultCount)) {
    await workload.startJoinSpike();
    await injectFault({ cluster, network, random }, action);
  }

  await workload.stop();
  await cluster.restartAllNodes();
  recorder.recordEvent({ kind: 'audit', at: readClock() });
  await workload.auditStoredData();
}

/** @param {Options} options @param {string} outputDirectory @returns {Promise<Result[]>} */
async function checkCluster(options, outputDirectory) {
  const historyPath = join(outputDirectory, 'history.jsonl');
  const history = new HistoryWriter(historyPath);
  const cluster = new Cluster({ ...options, outputDirectory }, history);
  // Both calls send their signals synchronously, so this also works in an exit handler.
  const stopCluster = () => Promise.all([cluster.killAllNodes(), cluster.stopLauncher()]);
  process.on('exit', stopCluster);
  await cluster.startLauncher();
  const probeResults = options.onlyPhase === 'faults' ? [] : await runProbes(cluster);
  if (options.onlyPhase !== 'probes') {
    await playUnderFaults(cluster, options).catch((error) =>
      history.recordEvent({ kind: 'failure', at: readClock(), detail: error.message }),
    );
  }
  await history.close();
  await stopCluster();
  process.off('exit', stopCluster);
  return options.onlyPhase === 'probes'
    ? probeResults
    : [...probeResults, ...checkHistory(await readHistory(historyPath))];
}

/** Returns the exit code. @param {Result[]} results */
function printResults(results) {
  for (const { name, verdict, evidence, violations } of results) {
    console.log(`${verdict} ${name}: ${evidence}${violations.length > 0 ? `; ${violations.length} violations` : ''}`);
    violations.slice(0, PRINTED_VIOLATION_COUNT).forEach((violation) => console.log(`    ${violation}`));
  }
  const countResults = (/** @type {string} */ expected) => results.filter(({ verdict }) => verdict === expected).length;
  console.log(`${countResults('PASS')} passed, ${countResults('FAIL')} failed, ${countResults('UNTESTED')} untested`);
  return countResults('FAIL') > 0 ? 1 : 0;
}

/** Returns the exit code. @param {Options} options */
async function runCommand(options) {
  if (options.showsHelp) {
    console.log(USAGE);
    return 0;
  }
  if (options.historyPath) return printResults(checkHistory(await readHistory(options.historyPath)));
  if (options.outputDirectory) await mkdir(options.outputDirectory);
  const outputDirectory = options.outputDirectory || (await mkdtemp(join(tmpdir(), 'promise-check-')));
  const exitCode = printResults(await checkCluster(options, outputDirectory));
  if (exitCode === 0 && !options.outputDirectory) await rm(outputDirectory, { recursive: true });
  else console.log(`The history and logs of seed ${options.seed} are in ${outputDirectory}`);
  return exitCode;
}

for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(2));
try {
  process.exit(await runCommand(parseOptions(process.argv.slice(2))));
} catch (error) {
  console.error(`promise-check: ${/** @type {Error} */ (error).message}`);
  process.exit(2);
}
