// The command line of bench/machines.
import { resolve } from 'node:path';
import { parseArgs } from 'node:util';
import { parsePositiveInteger } from '../arguments.mjs';
import { mergeResults } from './merge.mjs';
import { GENERATOR_LAUNCHER, prepareRun, readPlan } from './plan.mjs';
import { runHost } from './run.mjs';

const USAGE = `usage:
  bench/machines prepare DIR --workload FILE --servers HOST,... --generators HOST,... [options]
    --system NAME            fairbuzz (default) or socket.io
    --tls                    Fairbuzz terminates client TLS
    --processes N            server processes on each machine (default: 1 for Fairbuzz, otherwise 2)
    --workers N              load workers on each generator machine (default 1)
    --zones N                puts the servers in N zones, in turn (default: one zone)
    --rounds N               replaces the workload's number of rounds
    --kill ROUND:OFFSET_MS   kills the nodes of the last server, or with --zones of its zone, and restarts them 10 s later
    --restart-after ROUND    restarts the servers one at a time, each once the status has no risk
    --throttle-after ROUND   takes half of the last server's CPU time (needs root)
    --set KEY=VALUE          a node setting; repeatable
    --worker-option OPTION   passed to each load worker; repeatable
    --launcher PATH          the nodes' bin/fairbuzz, of another checkout or release
    --collect                uploads every machine's output to the first generator, on port P - 2
    --base-port P            first server port (default 7400); the first generator listens on P - 1
  bench/machines run DIR --host HOST --output DIR [--data-dir DIR]
  bench/machines merge DIR --output DIR`;

/** @returns {Promise<number>} The exit code. */
async function runCommand() {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      workload: { type: 'string' },
      servers: { type: 'string' },
      generators: { type: 'string' },
      system: { type: 'string', default: 'fairbuzz' },
      tls: { type: 'boolean', default: false },
      collect: { type: 'boolean', default: false },
      processes: { type: 'string' },
      workers: { type: 'string', default: '1' },
      zones: { type: 'string' },
      rounds: { type: 'string' },
      kill: { type: 'string' },
      'restart-after': { type: 'string' },
      'throttle-after': { type: 'string' },
      set: { type: 'string', multiple: true, default: [] },
      'worker-option': { type: 'string', multiple: true, default: [] },
      launcher: { type: 'string', default: GENERATOR_LAUNCHER },
      host: { type: 'string' },
      'base-port': { type: 'string', default: '7400' },
      output: { type: 'string' },
      'data-dir': { type: 'string' },
    },
  });
  const [command, directory] = positionals;
  if (command === 'prepare' && directory && values.workload && values.servers && values.generators) {
    if (values.kill && !/^\d+:\d+$/.test(values.kill)) throw new Error(`--kill=${values.kill} must be ROUND:OFFSET_MS`);
    const [round, offsetMs] = (values.kill ?? '').split(':').map(Number);
    /** @type {(name: 'restart-after' | 'throttle-after') => number | null} */
    const findRound = (name) => (values[name] ? parsePositiveInteger(name, values[name]) : null);
    await prepareRun(resolve(directory), values.workload, values.set, {
      system: values.system,
      servers: values.servers.split(','),
      generators: values.generators.split(','),
      tls: values.tls,
      collects: values.collect,
      processCount: parsePositiveInteger('processes', values.processes ?? (values.system === 'fairbuzz' ? '1' : '2')),
      workerCount: parsePositiveInteger('workers', values.workers),
      workerOptions: values['worker-option'],
      zoneCount: values.zones ? parsePositiveInteger('zones', values.zones) : null,
      roundCount: values.rounds ? parsePositiveInteger('rounds', values.rounds) : null,
      kill: values.kill ? { round, offsetMs } : null,
      restartRound: findRound('restart-after'),
      throttleRound: findRound('throttle-after'),
      launcher: resolve(values.launcher),
      basePort: parsePositiveInteger('base-port', values['base-port']),
    });
    return 0;
  }
  if (command === 'run' && directory && values.host && values.output) {
    return runHost(await readPlan(resolve(directory)), {
      host: values.host,
      outputDirectory: resolve(values.output),
      dataDirectory: resolve(values['data-dir'] ?? directory),
    });
  }
  if (command === 'merge' && directory && values.output) {
    return mergeResults(await readPlan(resolve(directory)), resolve(values.output));
  }
  throw new Error(USAGE);
}

// process.exit runs the "exit" listeners that stop the child processes.
for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(130));
process.exit(
  await runCommand().catch((error) => {
    console.error(error.message);
    return 2;
  }),
);
