// Plays one workload against each system in turn, repeats that, and prints the reports side by side.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { mkdir, open, readFile, rm, writeFile } from 'node:fs/promises';
import { join, resolve } from 'node:path';
import { parseArgs } from 'node:util';
import { parsePositiveInteger } from './arguments.mjs';
import { BASELINE_COMMANDS, startBaseline } from './baselines.mjs';
import { formatTable } from './table.mjs';

const USAGE = `usage: bench/compare --workload FILE --server-cpus LIST --output DIR [options] [-- LOAD_ARGUMENT...]
  --server-cpus LIST     CPUs of the servers, such as 0-15
  --generator-cpus LIST  CPUs of the load generator (default: all others)
  --nodes N              Fairbuzz nodes (default: one for every two server CPUs, at least 3)
  --repeats N            runs of each system (default 3)
  --base-port P          first server port (default 7400)
  --systems LIST         default fairbuzz,socket.io; NAME=PATH adds another checkout's bin/fairbuzz`;

/** @param {string} list @returns {number[]} */
function parseCpuList(list) {
  if (!/^\d+(-\d+)?(,\d+(-\d+)?)*$/.test(list)) throw new Error(`CPU list "${list}" must look like 0-3,8`);
  return list.split(',').flatMap((range) => {
    const [first, last = first] = range.split('-').map(Number);
    if (last < first) throw new Error(`CPU range "${range}" must be ascending`);
    return Array.from({ length: last - first + 1 }, (_, index) => first + index);
  });
}

async function parseOptions() {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      workload: { type: 'string' },
      output: { type: 'string' },
      'server-cpus': { type: 'string' },
      'generator-cpus': { type: 'string' },
      nodes: { type: 'string' },
      repeats: { type: 'string', default: '3' },
      'base-port': { type: 'string', default: '7400' },
      systems: { type: 'string', default: 'fairbuzz,socket.io' },
      help: { type: 'boolean' },
    },
  });
  if (values.help || !values.workload || !values.output || !values['server-cpus']) throw new Error(USAGE);
  const serverCpus = parseCpuList(values['server-cpus']);
  const allowedCpus = /Cpus_allowed_list:\s*(\S+)/.exec(await readFile('/proc/self/status', 'utf8'))?.[1] ?? '';
  const generatorCpus = values['generator-cpus']
    ? parseCpuList(values['generator-cpus'])
    : parseCpuList(allowedCpus).filter((cpu) => !serverCpus.includes(cpu));
  if (generatorCpus.length === 0)
    throw new Error(`--server-cpus=${values['server-cpus']} leaves no CPU for the generator`);
  const systems = values.systems.split(',').map((system) => {
    const [name, launcher] = system.split('=');
    if (!launcher && name !== 'fairbuzz' && !Object.hasOwn(BASELINE_COMMANDS, name)) {
      throw new Error(`--systems has the unknown name "${name}"`);
    }
    return { name, launcher: launcher ? resolve(launcher) : join(import.meta.dirname, '../bin/fairbuzz') };
  });
  return {
    workloadPath: resolve(values.workload),
    outputDirectory: resolve(values.output),
    serverCpus,
    generatorCpus,
    systems,
    nodeCount: values.nodes ? parsePositiveInteger('nodes', values.nodes) : Math.max(3, serverCpus.length >> 1),
    repeatCount: parsePositiveInteger('repeats', values.repeats),
    basePort: parsePositiveInteger('base-port', values['base-port']),
    loadArguments: positionals,
  };
}

/**
 * A run with violations still yields its report; a run without a report is an error.
 * @param {Awaited<ReturnType<typeof parseOptions>>} options
 * @param {{name: string, launcher: string}} system @param {string} directory
 * @returns {Promise<import("./table.mjs").Report>}
 */
async function runWorkload(options, { name, launcher }, directory) {
  const reportPath = join(directory, 'report.json');
  const logPath = join(directory, 'load.log');
  await mkdir(directory, { recursive: true });
  await rm(reportPath, { force: true });
  const baseline = Object.hasOwn(BASELINE_COMMANDS, name)
    ? await startBaseline(name, options.serverCpus, options.basePort, directory)
    : null;
  const target = baseline
    ? ['--cluster', baseline.manifestPath]
    : ['--nodes', options.nodeCount, '--base-port', options.basePort];
  // This option also gives the generator one pinned event loop for each of its CPUs.
  target.push('--server-cpus', String(options.serverCpus));
  const command = [launcher, 'load', '--workload', options.workloadPath, '--output', directory, ...target];
  const log = await open(logPath, 'w');
  const generator = spawn('taskset', ['-c', options.generatorCpus, ...command, ...options.loadArguments].map(String), {
    stdio: ['ignore', log.fd, log.fd],
  });
  const killGenerator = () => generator.kill();
  process.once('exit', killGenerator);
  const [exitCode] = await once(generator, 'exit');
  process.off('exit', killGenerator);
  await log.close();
  await baseline?.stopProcesses();
  if (!existsSync(reportPath)) throw new Error(`${name} produced no report: exitCode=${exitCode}; see ${logPath}`);
  if (exitCode !== 0) process.exitCode = 1;
  return JSON.parse(await readFile(reportPath, 'utf8'));
}

async function compareSystems() {
  const options = await parseOptions();
  /** @type {Map<string, import("./table.mjs").Report[]>} */
  const reports = new Map(options.systems.map(({ name }) => [name, []]));
  for (let repeat = 1; repeat <= options.repeatCount; repeat++) {
    for (const system of options.systems) {
      const report = await runWorkload(options, system, join(options.outputDirectory, `${system.name}-${repeat}`));
      reports.get(system.name)?.push(report);
      console.error(
        `run ${repeat} of ${options.repeatCount}, ${system.name}: service lag p99 ${report.service_lag_ms.p99} ms`,
      );
    }
  }
  const table = formatTable(reports);
  await writeFile(join(options.outputDirectory, 'comparison.md'), table);
  process.stdout.write(table);
}

// process.exit runs the "exit" listeners that stop the child processes.
for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(130));
await compareSystems().catch((error) => {
  console.error(error.message);
  process.exit(2);
});
