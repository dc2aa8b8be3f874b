// Starts the configurations of deploy/, in which only addresses, paths and process limits are replaced.
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { readFileSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:net';
import { join } from 'node:path';
import { REPOSITORY_DIRECTORY } from './cluster.js';
import { listenOnFreePort } from './link-proxy.js';
/** @import * as Playwright from '@playwright/test' */

/**
 * With Playwright's ignoreHTTPSErrors, Chromium would open each connection twice, unlike with a trusted certificate.
 * @type {Playwright.Fixtures<{}, {}, {}, Playwright.PlaywrightWorkerOptions>}
 */
export const ACCEPT_CERTIFICATE_OPTIONS = {
  launchOptions: [
    async ({ launchOptions, browserName }, use) => {
      const args = [...(launchOptions.args ?? []), '--ignore-certificate-errors'];
      await use(browserName === 'chromium' ? { ...launchOptions, args } : launchOptions);
    },
    { scope: 'worker' },
  ],
};

export async function findFreeAddress() {
  const portProbe = createServer();
  const port = await listenOnFreePort(portProbe);
  await once(portProbe.close(), 'close');
  return `127.0.0.1:${port}`;
}

/**
 * @param {string} directory
 * @param {string} address
 * @param {string[]} nodeAddresses
 */
export function startNginx(directory, address, nodeAddresses) {
  createCertificate(directory);
  const siteConfig = readConfig('nginx.conf', directory, nodeAddresses).replace('listen 443', `listen ${address}`);
  writeFileSync(join(directory, 'site.conf'), siteConfig);
  const tempPaths = ['client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'].map((name) => `${name}_temp_path temp;`);
  const mainConfig = readConfig('nginx-main.conf', directory, nodeAddresses)
    .replace(/^(user|worker_rlimit_nofile) .*/gm, '')
    .replace('/run/nginx.pid', 'nginx.pid')
    .replace('worker_processes auto', 'worker_processes 2')
    .replace(/worker_connections \d+/, 'worker_connections 512')
    .replace('listen 443', `listen ${address}`)
    .replace('/etc/nginx/conf.d/fairbuzz.conf;', `site.conf; access_log off; ${tempPaths.join(' ')}`);
  writeFileSync(join(directory, 'nginx.conf'), `daemon off;\n${mainConfig}`);
  return spawn('nginx', ['-p', directory, '-c', 'nginx.conf', '-e', 'stderr'], { stdio: 'inherit' });
}

/**
 * @param {string} directory
 * @param {string} address
 * @param {string[]} nodeAddresses
 */
export function startHaproxy(directory, address, nodeAddresses) {
  createCertificate(directory);
  const pemFiles = ['fullchain.pem', 'privkey.pem'].map((name) => readFileSync(join(directory, name)));
  writeFileSync(join(directory, 'site.pem'), Buffer.concat(pemFiles));
  const config = readConfig('haproxy.cfg', directory, nodeAddresses)
    .replace('bind :443', `bind ${address}`)
    .replace('user haproxy', 'nbthread 2')
    .replace(/maxconn \d+/, 'maxconn 200');
  writeFileSync(join(directory, 'haproxy.cfg'), config);
  return spawn('haproxy', ['-db', '-f', join(directory, 'haproxy.cfg')], { stdio: 'inherit' });
}

/** @param {string} directory */
function createCertificate(directory) {
  const request = 'req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout privkey.pem -out fullchain.pem';
  execFileSync('openssl', request.split(' '), { cwd: directory, stdio: 'pipe' });
}

/**
 * @param {string} fileName
 * @param {string} certificateDirectory
 * @param {string[]} nodeAddresses
 */
function readConfig(fileName, certificateDirectory, nodeAddresses) {
  return readFileSync(join(REPOSITORY_DIRECTORY, 'deploy', fileName), 'utf8')
    .replaceAll(/10\.0\.0\.(\d):7400/g, (_, number) => nodeAddresses[number - 1])
    .replaceAll('/etc/ssl/quiz', certificateDirectory);
}
