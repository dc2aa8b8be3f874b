import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { closeSync, mkdirSync, openSync, rmSync, symlinkSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { sleep, waitUntil } from '../time.js';

/**
 * @typedef {import('../history.js').Json} Json
 * @typedef {Record<string, string>} TextMap
 * @typedef {object} PodOptions
 * @property {string} name
 * @property {Json} spec The pod's, with one container.
 * @property {import('./image.js').Image} image Its `env` includes what the platform adds.
 * @property {TextMap} fields The values of the downward API, by `fieldPath`.
 * @property {(volume: Json) => TextMap} readVolume Returns the files of a Secret or a ConfigMap.
 * @property {TextMap} accountFiles Those of the service account.
 * @property {string} directory Holds what outlives the pod: its log and its persistent volume.
 * @property {number} userId
 */

const ACCOUNT_PATH = '/var/run/secrets/kubernetes.io/serviceaccount';
const READY_TIMEOUT_MS = 180_000;

/** One pod as a plain, unprivileged process. Each mount path in its command is replaced by a private directory. */
export class Pod {
  /** @type {TextMap} */
  #mounts = {};
  /** @type {TextMap} */
  #env;
  #isStopping = false;

  /** @param {PodOptions} options @param {(detail: string) => void} reportFailure */
  constructor(options, reportFailure) {
    const { name, spec, image, fields, directory } = options;
    this.options = options;
    this.address = fields['status.podIP'];
    this.container = spec.containers[0];
    this.ephemeralDirectory = join(directory, this.address);
    this.#mountVolumes();
    this.#env = { ...image.env };
    for (const { name, value, valueFrom } of this.container.env) {
      this.#env[name] = valueFrom ? this.#readField(valueFrom) : this.#expandVariables(value);
    }
    this.#env.JAVA_TOOL_OPTIONS += ` -Djava.io.tmpdir=${this.#mounts['/tmp']}`;
    const command = [...(this.container.command ?? image.entrypoint), ...(this.container.args ?? [])];
    this.child = this.#spawnProcess(command.map((argument) => this.#expandVariables(argument)));
    this.exited = once(this.child, 'exit').then(([code, signal]) => {
      if (!this.#isStopping) reportFailure(`${name} exited unexpectedly with ${code ?? signal}`);
    });
  }

  /** @param {string} portName */
  getUrl(portName) {
    const port = this.container.ports.find((/** @type {Json} */ { name }) => name === portName);
    return `http://${this.address}:${port.containerPort}`;
  }

  async waitUntilReady() {
    const { startupProbe, livenessProbe, readinessProbe } = this.container;
    for (const { httpGet } of [startupProbe, livenessProbe, readinessProbe].filter(Boolean)) {
      const isPassing = async () => {
        if (this.child.exitCode !== null) throw new Error(`${this.options.name} exited with ${this.child.exitCode}`);
        const url = this.getUrl(httpGet.port) + httpGet.path;
        return (await fetch(url, { signal: AbortSignal.timeout(5000) }).catch(() => undefined))?.ok;
      };
      await waitUntil(isPassing, `${httpGet.path} of ${this.options.name}`, READY_TIMEOUT_MS, 200);
    }
  }

  /** Runs `command` as `kubectl exec` does, and returns its exit code. @param {string[]} command */
  async runCommand(command) {
    return (await once(this.#spawnProcess(command), 'exit'))[0];
  }

  /** Runs the preStop hook, and sends SIGTERM. Throws if the pod outlasts its grace period. */
  async terminate() {
    const { name, spec } = this.options;
    const stopGracefully = async () => {
      const exitCode = await this.runCommand(this.container.lifecycle.preStop.exec.command);
      if (exitCode !== 0) throw new Error(`the preStop hook of ${name} exited with ${exitCode}`);
      await this.kill('SIGTERM');
      return true;
    };
    if (!(await Promise.race([stopGracefully(), sleep(1000 * spec.terminationGracePeriodSeconds, false)]))) {
      throw new Error(`${name} exceeded terminationGracePeriodSeconds=${spec.terminationGracePeriodSeconds}`);
    }
  }

  /** Sends `signal` synchronously. @param {NodeJS.Signals} signal */
  async kill(signal = 'SIGKILL') {
    this.#isStopping = true;
    this.child.kill(signal);
    await this.exited;
    this.deleteEphemeralFiles();
  }

  /** A new container has an empty /dev/shm, where the node keeps a directory for its user ID. */
  deleteEphemeralFiles() {
    for (const path of [this.ephemeralDirectory, `/dev/shm/fairbuzz-${this.options.userId}`]) {
      rmSync(path, { recursive: true, force: true });
    }
  }

  #mountVolumes() {
    const { spec, directory, readVolume, accountFiles } = this.options;
    for (const { name, mountPath } of this.container.volumeMounts) {
      const volume = spec.volumes.find((/** @type {Json} */ candidate) => candidate.name === name);
      const path = join(volume ? this.ephemeralDirectory : directory, name);
      this.#mounts[mountPath] = path;
      if (volume && !volume.emptyDir) {
        this.#projectFiles(path, readVolume(volume), volume.secret?.defaultMode ?? 0o644);
        continue;
      }
      mkdirSync(path, { recursive: true });
      execFileSync('chgrp', ['-R', `${spec.securityContext.fsGroup}`, path]);
      execFileSync('chmod', ['-R', 'g+rwXs', path]);
      if (!volume) {
        rmSync(join(path, 'lost+found'), { recursive: true, force: true });
        mkdirSync(join(path, 'lost+found'), 0o700);
      }
    }
    this.#mounts[ACCOUNT_PATH] = join(this.ephemeralDirectory, 'account');
    this.#projectFiles(this.#mounts[ACCOUNT_PATH], accountFiles, 0o640);
  }

  /** Uses the kubelet's layout: each name links into `..data`, which links to a version. @param {string} path @param {TextMap} files @param {number} mode */
  #projectFiles(path, files, mode) {
    mkdirSync(join(path, '..version'), { recursive: true });
    symlinkSync('..version', join(path, '..data'));
    for (const [name, text] of Object.entries(files)) {
      writeFileSync(join(path, '..version', name), text, { mode });
      symlinkSync(join('..data', name), join(path, name));
    }
    execFileSync('chgrp', ['-R', `${this.options.spec.securityContext.fsGroup}`, path]);
  }

  /** @param {Json} source */
  #readField({ fieldRef, resourceFieldRef }) {
    if (fieldRef) return this.options.fields[fieldRef.fieldPath] ?? '';
    const [section, resource] = resourceFieldRef.resource.split('.');
    return `${Math.ceil(this.container.resources[section][resource])}`;
  }

  /** @param {string} text */
  #expandVariables(text) {
    return text.replace(/\$\((\w+)\)/g, (reference, name) => this.#env[name] ?? reference);
  }

  /** @param {string[]} command */
  #spawnProcess(command) {
    const { spec, directory, userId } = this.options;
    const mountPattern = new RegExp(`(?<![\\w/])(${Object.keys(this.#mounts).join('|')})\\b`, 'g');
    const [program, ...args] = command.map((argument) => argument.replace(mountPattern, (path) => this.#mounts[path]));
    const log = openSync(join(directory, 'output.log'), 'a');
    const identity = { uid: userId, gid: spec.securityContext.runAsGroup };
    const child = spawn(program, args, { cwd: '/', env: this.#env, stdio: ['ignore', log, log], ...identity });
    closeSync(log);
    return child;
  }
}
