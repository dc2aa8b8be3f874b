import { mkdir, mkdtemp, readFile, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { ChartScenario } from './chart/scenario.js';
import { checkHistory } from './checks/index.js';
import { Cluster, waitUntilReady } from './cluster.js';
import { injectFault } from './faults.js';
import { HistoryWriter, readHistory } from './history.js';
import { Host } from './host.js';
import { Network } from './network.js';
import { parseOptions, USAGE } from './options.js';
import { runProbes } from './probes/index.js';
import { ReverseProxy } from './proxy.js';
import { checkQuizHistory } from './quiz/checks.js';
import { playQuizUnderFaults } from './quiz/phase.js';
import { Random } from './random.js';
import { monitorStarvation } from './starvation.js';
import { readClock, sleep } from './time.js';
import { Workload } from './workload.js';

/**
 * @typedef {ReturnType<typeof parseOptions>} Options
 * @typedef {{name: string, verdict: 'PASS' | 'FAIL' | 'UNTESTED', evidence: string, violations: string[]}} Result
 */

const PRINTED_VIOLATION_COUNT = 8;
const FAULT_FREE_END_MS = 20_000;

/** @param {Cluster} cluster @param {Options} options */
async function playUnderFaults(cluster, options) {
  const { seed, faultCount, actions } = options;
  const { recorder } = cluster;
  const proxy = options.usesProxy ? new ReverseProxy(cluster) : undefined;
  const network = new Network(proxy?.certificate);
  await cluster.routePeersThrough(network);
  await proxy?.startProcess();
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
    await workload.readPrimaries();
    await injectFault({ cluster, network, random, proxy }, action);
  }

  await workload.stop();
  await cluster.restartAllNodes();
  await workload.auditStoredData();
}

/** @param {string} path @param {Options} options */
async function checkHistoryFile(path, options) {
  return (options.playsQuiz ? checkQuizHistory : checkHistory)(await readHistory(path));
}

/** @param {Options} options @param {string} outputDirectory @returns {Promise<Result[]>} */
async function checkLocalCluster(options, outputDirectory) {
  const historyPath = join(outputDirectory, 'history.jsonl');
  const history = new HistoryWriter(historyPath);
  const cluster = new Cluster({ ...options, outputDirectory }, history);
  // Both calls send their signals synchronously, so this also works in an exit handler.
  const stopCluster = () => Promise.all([cluster.killAllNodes(), cluster.stopLauncher()]);
  process.on('exit', stopCluster);
  await cluster.startLauncher();
  const probeResults = options.onlyPhase === 'faults' ? [] : await runProbes(cluster);
  if (options.onlyPhase !== 'probes') {
    await (options.playsQuiz ? playQuizUnderFaults : playUnderFaults)(cluster, options).catch((error) =>
      history.recordEvent({ kind: 'failure', at: readClock(), detail: error.message }),
    );
  }
  await history.close();
  await stopCluster();
  process.off('exit', stopCluster);
  return options.onlyPhase === 'probes'
    ? probeResults
    : [...probeResults, ...(await checkHistoryFile(historyPath, options))];
}

/** @param {Options} options @param {string} outputDirectory */
async function checkExistingCluster(options, outputDirectory) {
  const manifest = JSON.parse(await readFile(options.manifestPath ?? '', 'utf8'));
  return checkExternalFaults(manifest, options, outputDirectory, () => {
    console.error(
      `Inject faults for ${options.durationMs} ms. Time 0 is ${new Date(performance.timeOrigin).toISOString()}`,
    );
    return sleep(options.durationMs);
  });
}

/** @param {Options} options @param {string} outputDirectory */
async function checkChart(options, outputDirectory) {
  const scenario = new ChartScenario(outputDirectory, options.basePort);
  await scenario.install();
  const results = await checkExternalFaults(scenario.manifest, options, outputDirectory, () => scenario.runSteps());
  scenario.installation.killAllPods();
  return results;
}

/**
 * The times of the faults are unknown, so all of `awaitFaults` counts as one fault of every node.
 * @param {import('./cluster.js').Manifest} manifest @param {Options} options @param {string} outputDirectory
 * @param {() => Promise<unknown>} awaitFaults @returns {Promise<Result[]>}
 */
async function checkExternalFaults(manifest, options, outputDirectory, awaitFaults) {
  await waitUntilReady(manifest);
  const historyPath = join(outputDirectory, 'history.jsonl');
  const recorder = new HistoryWriter(historyPath);
  const environment = { host: new Host(manifest, recorder), network: new Network(), recorder };
  const workload = new Workload(environment, new Random(`${options.seed}/workload`), options);
  const recordFailure = (/** @type {Error} */ { message }) =>
    recorder.recordEvent({ kind: 'failure', at: readClock(), detail: message });
  const startAt = readClock();
  await workload.start();
  await awaitFaults().catch(recordFailure);
  await waitUntilReady(manifest).catch(recordFailure);
  recorder.recordEvent({ kind: 'fault', startAt, at: readClock(), action: 'external', nodeId: '' });
  for (const { node_id: nodeId } of manifest.nodes) {
    recorder.recordEvent({ kind: 'outage', startAt, at: readClock(), nodeId, cause: 'external' });
  }
  await sleep(FAULT_FREE_END_MS);
  await workload.stop();
  await workload.auditStoredData().catch(recordFailure);
  await recorder.close();
  return checkHistory(await readHistory(historyPath));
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
  if (options.historyPath) return printResults(await checkHistoryFile(options.historyPath, options));
  if (options.outputDirectory) await mkdir(options.outputDirectory);
  const outputDirectory = options.outputDirectory || (await mkdtemp(join(tmpdir(), 'promise-check-')));
  const checkCluster = options.usesChart ? checkChart : options.manifestPath ? checkExistingCluster : checkLocalCluster;
  const exitCode = printResults(await checkCluster(options, outputDirectory));
  if (exitCode === 0 && !options.outputDirectory) await rm(outputDirectory, { recursive: true, maxRetries: 5 });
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
