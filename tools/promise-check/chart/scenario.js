import { chmodSync } from 'node:fs';
import { join } from 'node:path';
import { Host } from '../host.js';
import { readClock, sleep, waitUntil } from '../time.js';
import { buildImage } from './image.js';
import { Installation } from './installation.js';

/** @typedef {import('../history.js').Json} Json */

const STATUS_TIMEOUT_MS = 180_000;
const ZONE_OUTAGE_MS = 15_000;

/** An evening of an installation of the Helm chart, with only the steps that Kubernetes takes. */
export class ChartScenario {
  /** @param {string} directory @param {number} basePort */
  constructor(directory, basePort) {
    // The pods run as other users.
    chmodSync(directory, 0o711);
    const installation = new Installation(buildImage(join(directory, 'image')), directory, basePort);
    process.on('exit', () => installation.killAllPods());
    this.installation = installation;
    const apiKey = JSON.parse(installation.secretFiles['client-keys.json']).api_keys[0];
    const createEntry = (/** @type {string} */ nodeId, /** @type {string} */ url) => ({
      node_id: nodeId,
      http_url: url,
      pid: 0,
      data_dir: '',
      command: [],
    });
    const service = createEntry('service', installation.url);
    this.host = new Host({ api_key: apiKey, nodes: [service] });
    /** The checker also reads from each replica. */
    this.manifest = {
      api_key: apiKey,
      get nodes() {
        const pods = [...installation.nodes.values()];
        return [service, ...pods.map((pod) => createEntry(pod.options.name, pod.getUrl('http')))];
      },
    };
  }

  install() {
    return this.#runStep('installation', () => this.installation.startAllPods());
  }

  async runSteps() {
    const { installation } = this;
    await this.#runStep('rolling restart', () => installation.restartNodes());
    await this.#runStep('scale-up to 6', () => installation.scaleNodes(6));
    await this.#runStep('scale-down to 3', () => installation.scaleNodes(3));
    await this.#runStep('scale-up to 6 on drained volumes', () => installation.scaleNodes(6));
    await this.#runStep('loss of a zone', () => installation.loseZone(0, () => sleep(ZONE_OUTAGE_MS)));
    const statusCommand = [
      'fairbuzz',
      'status',
      '--url',
      installation.url,
      '--keys-file=/etc/fairbuzz/client-keys.json',
    ];
    const exitCode = await installation.nodes.get(0)?.runCommand(statusCommand);
    // Exit code 3 reports a risk, such as this machine's full disk.
    if (![0, 3].includes(exitCode)) throw new Error(`fairbuzz status in a pod exited with ${exitCode}`);
  }

  /** @param {string} name @param {() => Promise<unknown>} runAction */
  async #runStep(name, runAction) {
    const startAt = readClock();
    await runAction();
    await waitUntil(() => this.#isSettled(), `healthy shards after the ${name}`, STATUS_TIMEOUT_MS, 500);
    if (this.installation.failures.length > 0) throw new Error(this.installation.failures.join('; '));
    console.error(`${(startAt / 1000).toFixed(1)} s: ${name}, ${((readClock() - startAt) / 1000).toFixed(1)} s long`);
  }

  /** Returns whether every pod is up and leads a shard, and every shard is healthy on pods in three zones. */
  async #isSettled() {
    /** @type {{nodes: Json[], shards: Json[]}} */
    const { nodes, shards } = await this.host.pollResource('/v1/cluster');
    const leaders = nodes.filter((node) => node.state === 'up' && node.leader_count > 0);
    const findZone = (/** @type {Json} */ replica) => leaders.find((node) => node.node_id === replica.node_id)?.zone;
    const isSpread = (/** @type {Json} */ shard) => new Set(shard.replicas.map(findZone).filter(Boolean)).size === 3;
    return (
      leaders.length === this.installation.replicaCount &&
      shards.every((shard) => shard.state === 'healthy' && isSpread(shard))
    );
  }
}
