import assert from 'node:assert/strict';
import { readFile, stat } from 'node:fs/promises';
import { isRunning } from '../cluster.js';
import { Host } from '../host.js';
import { sleep } from '../time.js';
import { createAnswer, startQuestion } from './game.js';

/** These need the launcher's own node processes, and leave them stopped. @type {import('./game.js').ClusterProbes} */
export const LAUNCHER_PROBES = {
  async 'the manifest has mode 0600 and names each JVM, whose health routes need no key'({
    manifest,
    manifestPath,
    options,
  }) {
    assert.equal((await stat(manifestPath)).mode & 0o777, 0o600);
    assert.equal(manifest.nodes.length, options.nodeCount);
    for (const { pid, http_url } of manifest.nodes) {
      assert.equal(await readFile(`/proc/${pid}/comm`, 'utf8'), 'java\n');
      const portOffset = Number(new URL(http_url).port) - options.basePort;
      assert.ok(portOffset >= 0 && portOffset < 4 * options.nodeCount, http_url);
      for (const [path, expected] of Object.entries({ '/healthz': 200, '/readyz': 200, '/v1/feeds': 401 })) {
        assert.equal((await fetch(http_url + path)).status, expected, path);
      }
    }
  },

  async 'SIGTERM stops the nodes, and the resumed directory keeps its key, tokens, answers and open question'(cluster) {
    const { game, client, prompt } = await startQuestion(new Host(cluster.manifest));
    assert.equal(await client.requestReply(createAnswer(prompt, 9)), 'receipt');
    const join = await game.createJoin('b');
    await cluster.stopLauncher();
    assert.deepEqual(cluster.manifest.nodes.map(({ pid }) => pid).filter(isRunning), []);
    await cluster.startLauncher();
    const other = await game.connectClient();
    other.sendFrame(join);
    await other.readFrame('prompt');
    assert.equal(await other.requestReply(createAnswer(prompt, 5)), 'receipt');
    const { winner, ranked_count } = await game.readRuling();
    assert.deepEqual([winner, ranked_count], ['b', 2]);
  },

  async 'the launcher neither restarts dead nodes nor exits'(cluster) {
    await cluster.killAllNodes();
    await sleep(3000);
    assert.ok(isRunning(cluster.launcher?.pid ?? 0), 'the launcher exited');
    for (const { http_url } of cluster.manifest.nodes) await assert.rejects(fetch(`${http_url}/healthz`));
  },
};
