// Prints, for each way of opening a WebSocket, whether Chromium gives it its own TCP connection to an HAProxy that offers h2.
// Usage, in an empty directory: node count-connections.mjs FIRST_OF_THREE_PORTS
import { execFileSync, spawn } from 'node:child_process';
import { createHash } from 'node:crypto';
import { writeFileSync } from 'node:fs';
import { createServer } from 'node:http';
import { createRequire } from 'node:module';
import net from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import { CHROMIUM_ARGUMENTS, findBrowser } from '../../web/test/browser/support/browsers.js';

const { chromium } = createRequire(new URL('../../web/', import.meta.url))('@playwright/test');
const [serverPort, proxyPort, publicPort] = [0, 1, 2].map((offset) => Number(process.argv[2]) + offset);
const endpoint = `wss://127.0.0.1:${publicPort}/v1/play`;

/** @type {(url: string, callback: string) => string} */
const createDialCode = (url, callback) => `new WebSocket('${url}').onopen = () => ${callback};`;
const workerSource = JSON.stringify(createDialCode(endpoint, 'postMessage(0)'));
const frameSource = JSON.stringify(`<script>${createDialCode(endpoint, 'parent.postMessage(0, "*")')}</script>`);
const codeByVariant = {
  plain: createDialCode(endpoint, 'resolve()'),
  query: createDialCode(`${endpoint}?node=n2`, 'resolve()'),
  credentials: createDialCode(endpoint.replace('//', '//a:b@'), 'resolve()'),
  blob_worker: `new Worker(URL.createObjectURL(new Blob([${workerSource}]))).onmessage = () => resolve();`,
  data_worker: `new Worker('data:text/javascript,' + encodeURIComponent(${workerSource})).onmessage = () => resolve();`,
  sandboxed_frame: `onmessage = () => resolve();
    document.body.append(Object.assign(document.createElement('iframe'), { sandbox: 'allow-scripts', srcdoc: ${frameSource} }));`,
};

createServer((_, response) => response.setHeader('content-type', 'text/html').end('<p>Page'))
  .on('upgrade', (request, socket) => {
    const key = `${request.headers['sec-websocket-key']}258EAFA5-E914-47DA-95CA-C5AB0DC85B11`;
    const accept = createHash('sha1').update(key).digest('base64');
    socket.on('error', () => {});
    socket.write(
      `HTTP/1.1 101 OK\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: ${accept}\r\n\r\n`,
    );
  })
  .listen(serverPort, '127.0.0.1');
let connectionCount = 0;
net
  .createServer((client) => {
    connectionCount++;
    const upstream = net.connect(proxyPort, '127.0.0.1').on('error', () => {});
    client
      .on('error', () => {})
      .pipe(upstream)
      .pipe(client);
  })
  .listen(publicPort, '127.0.0.1');

const certificateRequest = 'req -x509 -newkey rsa:2048 -nodes -subj /CN=127.0.0.1 -keyout site.pem.key -out site.pem';
execFileSync('openssl', certificateRequest.split(' '), { stdio: 'pipe' });
writeFileSync(
  'haproxy.cfg',
  `global
  maxconn 100
listen site
  mode http
  timeout connect 1s
  timeout client 60s
  timeout server 60s
  bind 127.0.0.1:${proxyPort} ssl crt site.pem alpn h2,http/1.1
  server page 127.0.0.1:${serverPort}
`,
);
const haproxy = spawn('haproxy', ['-db', '-f', 'haproxy.cfg'], { stdio: 'inherit' });
process.on('exit', () => haproxy.kill());
await sleep(1000);

const args = [...CHROMIUM_ARGUMENTS, '--ignore-certificate-errors'];
const browser = await chromium.launch({ executablePath: findBrowser('chromium'), args });
const page = await browser.newPage();
await page.goto(`https://127.0.0.1:${publicPort}/`);
for (const [variant, code] of Object.entries(codeByVariant)) {
  const previousCount = connectionCount;
  await page.evaluate(`new Promise((resolve) => { ${code} })`);
  console.log(`${variant}: new_connection_count=${connectionCount - previousCount}`);
}
await browser.close();
process.exit(0);
