// Forwards the traffic between nodes, on a thread of its own, so that a stall of the players partitions no node.
import { connect, createServer } from 'node:net';
import { parentPort } from 'node:worker_threads';
import { Routes } from './routes.js';

/** @import {AddressInfo, Socket} from 'node:net' */

const routes = new Routes();
/** @type {Set<Socket>} */
const sockets = new Set();

/** @param {Socket} input @param {Socket} output @param {string} source @param {string} target */
function forwardBytes(input, output, source, target) {
  sockets.add(input);
  input.on('data', (bytes) => routes.sendOverRoute(source, target, () => output.write(bytes)));
  input.on('error', () => input.destroy());
  input.on('close', () => {
    sockets.delete(input);
    routes.sendOverRoute(source, target, () => output.destroySoon());
  });
}

/** @param {string} source @param {string} target @param {number} targetPort */
function startProxy(source, target, targetPort) {
  const server = createServer({ noDelay: true }, (inbound) => {
    const outbound = connect({ host: '127.0.0.1', port: targetPort, noDelay: true });
    forwardBytes(inbound, outbound, source, target);
    forwardBytes(outbound, inbound, target, source);
  });
  server.listen(0, '127.0.0.1', () => parentPort?.postMessage(/** @type {AddressInfo} */ (server.address()).port));
}

parentPort?.on('message', ({ command, source, target, targetPort }) => {
  if (command === 'start') startProxy(source, target, targetPort);
  else if (command === 'block') routes.blockRoute(source, target);
  else if (command === 'unblock') routes.unblockRoutes();
  else if (command === 'reset') sockets.forEach((socket) => socket.destroy());
});
