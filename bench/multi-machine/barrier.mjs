// A reusable barrier for the machines of one run, over one TCP connection from each. It carries only numbers.
import { once } from 'node:events';
import { connect, createServer } from 'node:net';
import { createInterface } from 'node:readline';
import { setTimeout as sleep } from 'node:timers/promises';

const RETRY_DELAY_MS = 200;

/**
 * Resolves when every machine has called it, with the highest `value`. Rejects if a machine has exited.
 * @typedef {(value?: number) => Promise<number>} WaitForMachines
 */

/** @param {import('node:net').Socket} socket @returns {() => Promise<string | undefined>} Yields undefined at the end. */
function createLineReader(socket) {
  const reader = createInterface({ input: socket.on('error', () => reader.close()) });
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
  for (let reply = 0; !Number.isNaN(reply);) {
    for (const { socket } of machines) socket.write(`${reply}\n`);
    const values = machines.map(async ({ readLine }) => {
      const value = Number(await readLine());
      if (Number.isNaN(value)) machines.forEach(({ socket }) => socket.end());
      return value;
    });
    reply = Math.max(...(await Promise.all(values)));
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
    return async (value = 0) => {
      socket.write(`${value}\n`);
      const line = await readLine();
      if (line === undefined) throw new Error('another machine of this run has failed');
      return Number(line);
    };
  }
}
