// Follows docs/browser-sdk.md outside the checkout: its HTML and nginx examples run as written.
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { chmodSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { expect } from '@playwright/test';
import { REPOSITORY_DIRECTORY, stopProcess } from './support/cluster.js';
import { test } from './support/fixtures.js';
import { listenOnFreePort } from './support/link-proxy.js';
import { PlayerPage } from './support/player-page.js';

/** The proxy's idle timeout is a third of this; 180 gives nginx's default of 60 s. */
const IDLE_SECONDS = Number(process.env.FAIRBUZZ_IDLE_SECONDS ?? 15);

let siteDirectory = '';

test.beforeAll(() => {
  siteDirectory = mkdtempSync(join(tmpdir(), 'fairbuzz-site-'));
  chmodSync(siteDirectory, 0o755); // nginx workers may run as another user.
  writeSiteFile('package.json', '{"type": "module"}');
  const archiveName = runCommand('npm', 'pack', '--silent', join(REPOSITORY_DIRECTORY, 'web/sdk')).trim();
  runCommand('npm', 'install', '--offline', '--no-audit', `./${archiveName}`);
  writeSiteFile('index.html', readDocumentedExample('html'));
});

test.afterAll(() => rmSync(siteDirectory, { recursive: true }));

test('the packed declarations type-check a strict TypeScript consumer', () => {
  writeSiteFile(
    'consumer.ts',
    `import { joinRoom, type Ruling } from '@fairbuzz/sdk';
    const player = joinRoom({ token: 'token', endpoints: [] });
    player.on('ruling', (ruling) => (ruling satisfies Ruling).top[0].reaction_us.toFixed());
    addEventListener('keydown', (event) => player.answer(event, event.key));
    // @ts-expect-error
    player.on('receipt', (receipt) => receipt.winner);
    // @ts-expect-error
    player.answer('b');`,
  );
  const compiler = join(REPOSITORY_DIRECTORY, 'web/node_modules/.bin/tsc');
  expect(runCommand(compiler, '--strict', '--noEmit', '--module', 'nodenext', 'consumer.ts')).toBe('');
});

test('the packed SDK plays behind nginx after an idle period of three proxy timeouts', async ({
  page,
  cluster,
  room,
}) => {
  test.setTimeout(test.info().timeout + IDLE_SECONDS * 1000);
  const portProbe = createServer();
  const address = `127.0.0.1:${await listenOnFreePort(portProbe)}`;
  await once(portProbe.close(), 'close');
  const { token } = await room.createGrant('ada');
  writeSiteFile(
    'grant.json',
    JSON.stringify({ token, endpoints: [`ws://${address}/v1/play`], discoverEndpoints: false }),
  );
  writeSiteFile(
    'nginx.conf',
    createNginxConfig(
      address,
      cluster.nodes.map((node) => new URL(node.http_url).host),
    ),
  );
  const nginx = spawn('nginx', ['-p', siteDirectory, '-c', 'nginx.conf', '-e', 'stderr'], { stdio: 'inherit' });
  await once(nginx, 'spawn');
  try {
    const player = await PlayerPage.create(page);
    await expect(() => page.goto(`http://${address}/`)).toPass();
    await expect(page.locator('#message')).toHaveText('Joined as ada');
    await page.waitForTimeout(IDLE_SECONDS * 1000);

    await room.openQuestion();
    await expect(page.locator('#message')).toHaveText('Prompt 1');
    await player.buzzer.click();

    await expect(page.locator('#message')).toHaveText('Winner: ada');
    expect(new Set(player.socketUrls)).toEqual(new Set([`ws://${address}/v1/play`]));
    expect(player.countMainConnections()).toBe(1);
  } finally {
    await stopProcess(nginx);
  }
});

/**
 * @param {string} listenAddress
 * @param {string[]} nodeAddresses
 */
function createNginxConfig(listenAddress, nodeAddresses) {
  return `daemon off; pid nginx.pid; events {}
    http {
      access_log off; log_not_found off;
      types { text/html html; text/javascript js; }
      ${['client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'].map((name) => `${name}_temp_path temp;`).join(' ')}
      proxy_read_timeout ${Math.round(IDLE_SECONDS / 3)}s;
      upstream fairbuzz { ${nodeAddresses.map((address) => `server ${address};`).join(' ')} }
      server { listen ${listenAddress}; root .; ${readDocumentedExample('nginx')} }
    }`;
}

/** @param {string} language The info string of a code block. */
function readDocumentedExample(language) {
  const markdown = readFileSync(join(REPOSITORY_DIRECTORY, 'docs/browser-sdk.md'), 'utf8');
  return markdown.split('```' + language)[1].split('```')[0];
}

/**
 * @param {string} name
 * @param {string} content
 */
function writeSiteFile(name, content) {
  writeFileSync(join(siteDirectory, name), content);
}

/**
 * @param {string} command
 * @param {string[]} args
 */
function runCommand(command, ...args) {
  return execFileSync(command, args, { cwd: siteDirectory, encoding: 'utf8' });
}
