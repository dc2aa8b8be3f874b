// A reusable barrier for the machines of one run, over one TCP connection from each. It carries numbers and IDs.
import { once } from 'node:events';
import { connect, createServer } from 'node:net';
import { createInterface } from 'node:readline';
import { setTimeout as sleep } from 'node:timers/promises';

const RETRY_DELAY_MS = 200;

/**
 * Resolves when every machine has called it, with the highest `value`. Rejects if a machine has exited.
 * @typedef {<T extends number | string = number>(value?: T) => Promise<T>} WaitForMachines
 */

/** @param {import('node:net').Socket} socket @returns {() => Promise<string | undefined>} Yields undefined at the end. */
function createLineReader(socket) {
  const reader = createInterface({
    input: socket.on('error', () => reader.close()),
  });
  const lines = reader.on('error', () => reader.close())[Symbol.asyncIterator]();
  return async () => (await lines.next().catch(() => null))?.value;
}

/** @param {string} host @param {number} port @param {string} runId @param {number} machineCount */
export async function serveBarrier(host, port, runId, machineCount) {
  /** @type {{socket: import('node:net').Socket, readLine: () => Promise<string | undefined>}[]} */
  const machines = [];
  const server = createServer(async (socket) => {
    const readLine = createLineReader(socket);
    if ((await readLine()) !== runId) socket.destroy();
    else if (machines.push({ socket, readLine }) === machineCount) server.emit('complete');
  });
  await once(server.listen({ host, port, backlog: 4096 }), 'complete');
  server.close();
  for (let reply = 0; ;) {
    for (const { socket } of machines) socket.write(`${JSON.stringify(reply)}\n`);
    const reads = machines.map(async ({ readLine }) => {
      const line = await readLine();
      if (line === undefined) machines.forEach(({ socket }) => socket.end());
      return line;
    });
    const lines = await Promise.all(reads);
    if (lines.includes(undefined)) return;
    reply = lines.map((line) => JSON.parse(String(line))).reduce((first, second) => (second > first ? second : first));
  }
}

/**
 * Resolves when all machines have connected. It waits without a timeout, since they may still be in another run.
 * @param {string} host @param {number} port @param {string} runId @returns {Promise<WaitForMachines>}
 */
export async function joinBarrier(host, port, runId) {
  for (; ; await sleep(RETRY_DELAY_MS)) {
    const socket = connect({ host, port, family: 4 });
    const readLine = createLineReader(socket);
    socket.write(`${runId}\n`);
    if ((await readLine()) === undefined) continue;
    return async (value) => {
      socket.write(`${JSON.stringify(value ?? 0)}\n`);
      const line = await readLine();
      if (line === undefined) throw new Error('another machine of this run has failed');
      return JSON.parse(line);
    };
  }
}
