import assert from 'node:assert/strict';
import { once } from 'node:events';
import { connect } from 'node:net';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { joinBarrier, serveBarrier } from './barrier.mjs';

const HOST = '127.0.0.1';
const PORT = Number(process.env.FAIRBUZZ_BASE_PORT ?? 23000);

test('releases the machines of its run together, with the highest value', { timeout: 60_000 }, async () => {
  serveBarrier(HOST, PORT, 'run', 2);
  const firstJoin = joinBarrier(HOST, PORT, 'run');
  const otherRun = connect(PORT, HOST);
  otherRun.write('another run\n');
  await once(otherRun, 'close');
  const [waitAtFirst, waitAtSecond] = await Promise.all([firstJoin, joinBarrier(HOST, PORT, 'run')]);
  const firstValue = waitAtFirst(7);
  assert.equal(await Promise.race([firstValue, sleep(100, 'blocked')]), 'blocked');
  assert.deepEqual(await Promise.all([firstValue, waitAtSecond(3)]), [7, 7]);
  assert.deepEqual(await Promise.all([waitAtFirst(1), waitAtSecond(2)]), [2, 2]);
  assert.deepEqual(await Promise.all([waitAtFirst('r1,r2'), waitAtSecond('')]), ['r1,r2', 'r1,r2']);
});

test('fails when a machine exits, although another has not arrived', { timeout: 60_000 }, async () => {
  serveBarrier(HOST, PORT, 'run', 3);
  const joins = [joinBarrier(HOST, PORT, 'run'), joinBarrier(HOST, PORT, 'run')];
  const failingMachine = connect(PORT, HOST);
  failingMachine.write('run\n');
  const [waitForMachines] = await Promise.all(joins);
  failingMachine.destroy();
  await assert.rejects(waitForMachines(), /another machine of this run has failed/);
});
