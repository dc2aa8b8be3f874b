import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdirSync, readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { readClock } from './time.js';

const SITE_CONFIG_PATH = join(import.meta.dirname, '../../deploy/nginx.conf');

/** Adapts the addresses and paths of deploy/nginx.conf. @param {import('./cluster.js').ClusterNode[]} nodes @param {number} port */
function createConfig(nodes, port) {
  const repeatForNodes = (/** @type {string} */ line) =>
    nodes
      .map(({ node_id, http_url }) => line.replace('n1', node_id).replace('10.0.0.1:7400', new URL(http_url).host))
      .join('');
  const site = readFileSync(SITE_CONFIG_PATH, 'utf8')
    .replace(/.*10\.0\.0\.[23]:7400.*\n/g, '')
    .replace(/.*10\.0\.0\.1:7400.*\n/g, repeatForNodes)
    .replaceAll('n1|n2|n3', nodes.map(({ node_id }) => node_id).join('|'))
    .replace('listen 443', `listen 127.0.0.1:${port}`)
    .replaceAll('/etc/ssl/quiz/', '');
  const [foreignAddress] = site.match(/\b(server|listen) (?!127\.0\.0\.1:)[\d[]\S*/) ?? [];
  if (foreignAddress)
    throw new Error(`cannot replace "${foreignAddress}" in ${SITE_CONFIG_PATH} with a loopback address`);
  const temporaryPaths = ['client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'].map(
    (name) => `${name}_temp_path ${name};`,
  );
  return `daemon off; master_process off; pid nginx.pid;
events { worker_connections 16384; multi_accept on; }
http { access_log off; ${temporaryPaths.join(' ')}
${site}}`;
}

/** One nginx process that terminates the players' TLS in front of all nodes. */
export class ReverseProxy {
  /** @type {import('node:child_process').ChildProcess | undefined} */
  #process;
  #directory;
  #recorder;

  /** The nodes announce the proxy's URLs from their next start. @param {import('./cluster.js').Cluster} cluster */
  constructor({ manifest: { nodes }, options, recorder }) {
    this.#recorder = recorder;
    const port = options.basePort + 4 * nodes.length;
    this.#directory = join(options.outputDirectory, 'proxy');
    mkdirSync(this.#directory);
    const certificateArguments = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=proxy
      -addext subjectAltName=IP:127.0.0.1 -keyout privkey.pem -out fullchain.pem`;
    execFileSync('openssl', certificateArguments.split(/\s+/), { cwd: this.#directory, stdio: 'pipe' });
    this.certificate = readFileSync(join(this.#directory, 'fullchain.pem'), 'utf8');
    writeFileSync(join(this.#directory, 'nginx.conf'), createConfig(nodes, port));
    for (const { command, node_id } of nodes) {
      command.push('--set', `client.url=https://127.0.0.1:${port}/${node_id}`, '--set', 'client.behind_tls_proxy=true');
    }
    process.on('exit', () => this.sendSignal('SIGKILL'));
  }

  async startProcess() {
    this.#process = spawn('nginx', ['-p', this.#directory, '-c', 'nginx.conf', '-e', 'error.log'], { stdio: 'ignore' });
    this.#process.on('exit', (code, signal) => {
      const detail = `nginx exited unexpectedly with ${code ?? signal}; see proxy/error.log`;
      if (signal !== 'SIGKILL') this.#recorder.recordEvent({ kind: 'failure', at: readClock(), detail });
    });
    await once(this.#process, 'spawn');
  }

  /** @param {NodeJS.Signals} signal */
  sendSignal(signal) {
    this.#process?.kill(signal);
  }
}
