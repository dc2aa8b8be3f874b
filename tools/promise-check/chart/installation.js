import { execFileSync } from 'node:child_process';
import { randomUUID } from 'node:crypto';
import { mkdirSync, readdirSync, readFileSync } from 'node:fs';
import { createServer } from 'node:https';
import { join } from 'node:path';
import { sleep } from '../time.js';
import { NameServer } from './name-server.js';
import { Pod } from './pod.js';
import { NAMESPACE, renderChart } from './render.js';

/** @typedef {import('../history.js').Json} Json */

const ZONE_COUNT = 3;
const DNS_DELAY_MS = 4000;
/** Each pod has a user ID without a passwd entry, and so its own directory in /dev/shm. */
const FIRST_USER_ID = 1_000_000;

/** The rendered chart on loopback. It stands in for the controllers, the scheduler, DNS and the API server. */
export class Installation {
  /** @type {Map<number, Pod>} */
  nodes = new Map();
  /** @type {Map<number, Pod>} */
  routers = new Map();
  /** @type {string[]} */
  failures = [];
  #startCount = 0;

  /** @param {import('./image.js').Image} image @param {string} directory @param {number} basePort The first of 5. */
  constructor(image, directory, basePort) {
    this.image = image;
    this.directory = directory;
    this.basePort = basePort;
    // All routers listen on this address with SO_REUSEPORT, which spreads connections as a Service does.
    this.url = `http://127.0.0.1:${basePort + 2}`;
    this.objects = renderChart({
      image: 'fairbuzz',
      url: this.url,
      ports: { client: basePort, router: basePort + 2 },
      resources: { requests: { cpu: 1.5 } },
      javaOptions: '-Xmx384m',
      settings: { 'node.warm_up_ms': 0, 'storage.retention_s': 2_592_000 },
      terminationGracePeriodSeconds: 180,
      router: { maxConnections: 1000 },
    });
    this.statefulSet = this.objects['StatefulSet/fairbuzz'];
    this.replicaCount = this.statefulSet.spec.replicas;
    this.names = new NameServer(join(directory, 'hosts'), basePort + 3);
    this.accountFiles = this.#startApiServer(basePort + 4);
    this.secretFiles = this.#createSecret();
  }

  async startAllPods() {
    for (let zone = 0; zone < ZONE_COUNT; zone++) this.#startRouter(zone);
    await this.scaleNodes(this.replicaCount);
    await Promise.all([...this.routers.values()].map((pod) => pod.waitUntilReady()));
  }

  /** Starts or terminates all affected pods at once, as podManagementPolicy Parallel does. @param {number} replicaCount */
  async scaleNodes(replicaCount) {
    this.replicaCount = replicaCount;
    const ordinals = Array.from({ length: replicaCount }, (_, ordinal) => ordinal);
    await Promise.all([
      ...ordinals.filter((ordinal) => !this.nodes.has(ordinal)).map((ordinal) => this.#startNode(ordinal)),
      ...[...this.nodes.keys()].filter((ordinal) => ordinal >= replicaCount).map((ordinal) => this.#stopNode(ordinal)),
    ]);
  }

  /** Omits minReadySeconds, so that readiness alone must make the next stop safe. */
  async restartNodes() {
    for (let ordinal = this.replicaCount - 1; ordinal >= 0; ordinal--) {
      await this.#stopNode(ordinal);
      await this.#startNode(ordinal);
    }
  }

  /** Kills the zone's nodes and router, whose names stay in DNS. @param {number} zone @param {() => Promise<unknown>} runWhileLost */
  async loseZone(zone, runWhileLost) {
    const ordinals = [...this.nodes.keys()].filter((ordinal) => ordinal % ZONE_COUNT === zone);
    const pods = [this.routers.get(zone), ...ordinals.map((ordinal) => this.nodes.get(ordinal))];
    await Promise.all(pods.map((pod) => pod?.kill()));
    await runWhileLost();
    await Promise.all([this.#startRouter(zone).waitUntilReady(), ...ordinals.map((item) => this.#startNode(item))]);
  }

  /** Synchronous, for an exit handler. */
  killAllPods() {
    for (const pod of [...this.nodes.values(), ...this.routers.values()]) {
      void pod.kill();
      pod.deleteEphemeralFiles();
    }
  }

  /** @param {number} ordinal */
  async #startNode(ordinal) {
    const userId = FIRST_USER_ID + this.basePort + 1 + ordinal;
    const pod = this.#startPod(`fairbuzz-${ordinal}`, this.statefulSet, ordinal % ZONE_COUNT, userId);
    this.nodes.set(ordinal, pod);
    await sleep(DNS_DELAY_MS);
    this.names.setAddress(this.#getHostName(ordinal), pod.address);
    await pod.waitUntilReady();
  }

  /** @param {number} ordinal */
  async #stopNode(ordinal) {
    await this.nodes.get(ordinal)?.terminate();
    this.nodes.delete(ordinal);
    this.names.setAddress(this.#getHostName(ordinal));
  }

  /** SO_REUSEPORT needs one user ID for all routers. @param {number} zone */
  #startRouter(zone) {
    const deployment = this.objects['Deployment/fairbuzz-router'];
    const pod = this.#startPod(`router-${zone}`, deployment, zone, FIRST_USER_ID + this.basePort);
    this.routers.set(zone, pod);
    return pod;
  }

  /** @param {number} ordinal */
  #getHostName(ordinal) {
    return `fairbuzz-${ordinal}.${this.statefulSet.spec.serviceName}.${NAMESPACE}.svc.cluster.local`;
  }

  /** @param {string} name @param {Json} workload @param {number} zone @param {number} userId */
  #startPod(name, workload, zone, userId) {
    const directory = join(this.directory, name);
    mkdirSync(directory, { recursive: true });
    const env = {
      ...this.image.env,
      JAVA_TOOL_OPTIONS: `-Djdk.net.hosts.file=${this.names.hostsPath}`,
      KUBERNETES_SERVICE_HOST: '127.0.0.1',
      KUBERNETES_SERVICE_PORT: `${this.basePort + 4}`,
      // The service links that a pod gets outside this chart.
      FAIRBUZZ_PORT: this.url.replace('http', 'tcp'),
      FAIRBUZZ_SERVICE_HOST: '127.0.0.1',
    };
    const fields = {
      'metadata.name': name,
      'status.podIP': `127.0.77.${++this.#startCount}`,
      'spec.nodeName': `machine-${this.#startCount}.compute.internal`,
      "metadata.labels['topology.kubernetes.io/zone']": `zone-${zone}`,
    };
    const { accountFiles } = this;
    const { spec } = workload.spec.template;
    const readVolume = (/** @type {Json} */ volume) => (volume.secret ? this.secretFiles : this.#readRouterFiles());
    const image = { ...this.image, env };
    return new Pod({ name, spec, image, fields, readVolume, accountFiles, directory, userId }, (detail) =>
      this.failures.push(detail),
    );
  }

  #readRouterFiles() {
    const parts = this.objects['ConfigMap/fairbuzz-router'].data['haproxy.cfg'].split('parse-resolv-conf');
    if (parts.length !== 2) throw new Error('expected one parse-resolv-conf in haproxy.cfg');
    return { 'haproxy.cfg': parts.join(`nameserver local 127.0.0.1:${this.names.port}`) };
  }

  #createSecret() {
    const directory = join(this.directory, 'config');
    execFileSync('fairbuzz', ['cluster', 'init', '--for-helm', '--output', directory], { env: this.image.env });
    const files = readdirSync(directory, { recursive: true, withFileTypes: true }).filter((entry) => entry.isFile());
    return Object.fromEntries(
      files.map(({ name, parentPath }) => [name, readFileSync(join(parentPath, name), 'utf8')]),
    );
  }

  /** Serves what the chart's Role permits, and returns the files of the service account. @param {number} port */
  #startApiServer(port) {
    const request = 'req -x509 -newkey rsa:2048 -nodes -subj /CN=api -addext subjectAltName=IP:127.0.0.1';
    const outputs = ['-keyout', 'api.key', '-out', 'api.crt'];
    execFileSync('openssl', [...request.split(' '), ...outputs], { cwd: this.directory, stdio: 'pipe' });
    const [key, cert] = ['api.key', 'api.crt'].map((name) => readFileSync(join(this.directory, name), 'utf8'));
    const token = randomUUID();
    const [{ apiGroups, resources, resourceNames }] = this.objects['Role/fairbuzz'].rules;
    const resourcePath = resources[0].replace('/', `/${resourceNames[0]}/`);
    let requestCount = 0;
    createServer({ key, cert }, ({ url, headers }, response) => {
      if (headers.authorization !== `Bearer ${token}`) return response.writeHead(401).end();
      if (url !== `/apis/${apiGroups[0]}/v1/namespaces/${NAMESPACE}/${resourcePath}`)
        return response.writeHead(403).end();
      if (++requestCount % 3 === 0) return response.writeHead(429).end();
      const scale = { kind: 'Scale', spec: { replicas: this.replicaCount }, status: { replicas: this.nodes.size } };
      response.end(JSON.stringify(scale, null, 2));
    }).listen(port, '127.0.0.1');
    return { token, 'ca.crt': cert };
  }
}
