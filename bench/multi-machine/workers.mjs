// The load workers of one generator machine.
import { execFile } from 'node:child_process';
import { appendFileSync } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { promisify } from 'node:util';
import { GENERATOR_LAUNCHER, listLoadOptions } from './plan.mjs';
import { startProcess } from './processes.mjs';

/** @param {string[]} command @param {string} logPath */
function startWorker(command, logPath) {
  const { child, exited } = startProcess(command, logPath, true);
  const { stdin, stdout } = /** @type {import('node:child_process').ChildProcessWithoutNullStreams} */ (child);
  const reader = createInterface({ input: stdout }).on('line', (line) => appendFileSync(logPath, `${line}\n`));
  const lines = reader[Symbol.asyncIterator]();
  /** @param {string} phase @returns {Promise<number>} The number that the worker prints at the end of `phase`. */
  async function waitForPhase(phase) {
    for (let line = await lines.next(); !line.done; line = await lines.next()) {
      if (line.value.startsWith(phase)) return Number(line.value.split('=')[1]);
    }
    throw new Error(`a worker exited before it printed "${phase}"; see ${logPath}`);
  }
  return { stdin, exited, waitForPhase };
}

/** @param {import('./plan.mjs').Plan} plan @param {import('./run.mjs').Run} run @returns {Promise<import('./run.mjs').Role>} */
export async function startWorkers(plan, { host, outputDirectory }) {
  const options = listLoadOptions(plan, outputDirectory);
  if (plan.tls) options.push(`--trusted-certificates=${plan.directory}/certificate.pem`);
  /** @type {ReturnType<typeof startWorker>[]} */
  const workers = [];
  /** @type {number[]} */
  let processIds = [];
  /** @type {(line: string) => void} */
  const sendLine = (line) => workers.forEach(({ stdin }) => stdin.write(`${line}\n`));
  /** @type {(phase: string) => Promise<number[]>} */
  const waitForPhase = (phase) => Promise.all(workers.map((worker) => worker.waitForPhase(phase)));
  return {
    listProcessIds: () => processIds,
    async createRooms() {
      if (host !== plan.generators[0]) return '';
      return (await promisify(execFile)(GENERATOR_LAUNCHER, ['load', 'create-rooms', ...options])).stdout.trim();
    },
    async warmUp(roomIds) {
      const command = [GENERATOR_LAUNCHER, 'load', 'worker', '--interactive', `--room-ids=${roomIds}`, ...options];
      for (let offset = 0; offset < plan.workerCount; offset++) {
        const index = plan.generators.indexOf(host) * plan.workerCount + offset;
        const logPath = join(outputDirectory, `worker-${index}.log`);
        workers.push(startWorker([...command, ...plan.workerOptions, `--index=${index}`], logPath));
      }
      processIds = await waitForPhase('warmed_up');
    },
    async joinPlayers() {
      sendLine('');
      return Math.max(...(await waitForPhase('joined')));
    },
    async playRounds(startMs) {
      sendLine(String(startMs));
      await waitForPhase('played');
    },
    async checkHistory() {
      sendLine('');
      return (await Promise.all(workers.map(({ exited }) => exited))).every(([exitCode]) => exitCode === 0);
    },
  };
}
