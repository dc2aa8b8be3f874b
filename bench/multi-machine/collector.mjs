// Copies the result files of all machines to one, over HTTP. The histories of a show are checked together, and are large.
import { once } from 'node:events';
import { createReadStream, createWriteStream } from 'node:fs';
import { readdir } from 'node:fs/promises';
import { createServer, request } from 'node:http';
import { join } from 'node:path';
import { pipeline } from 'node:stream/promises';

const FILE_NAME_PATTERN = /^\w[\w.-]*$/;

/**
 * Stores each file that a machine of run `runId` uploads in `directory`.
 * @param {string} host @param {number} port @param {string} runId @param {string} directory
 */
export async function startCollector(host, port, runId, directory) {
  const server = createServer((upload, response) => {
    const [, uploadRunId, name] = String(upload.url).split('/');
    if (uploadRunId !== runId || !FILE_NAME_PATTERN.test(name)) {
      response.writeHead(404).end();
      return;
    }
    pipeline(upload, createWriteStream(join(directory, name))).then(
      () => response.writeHead(204).end(),
      () => response.writeHead(500).end(),
    );
  });
  await once(server.listen({ host, port, backlog: 4096 }), 'listening');
  return server;
}

/** Uploads every file of `directory`. @param {string} host @param {number} port @param {string} runId @param {string} directory */
export async function uploadResults(host, port, runId, directory) {
  for (const entry of await readdir(directory, { withFileTypes: true })) {
    if (!entry.isFile()) continue;
    const upload = request({
      host,
      port,
      method: 'PUT',
      path: `/${runId}/${entry.name}`,
      agent: false,
    });
    const [[response]] = await Promise.all([
      once(upload, 'response'),
      pipeline(createReadStream(join(directory, entry.name)), upload),
    ]);
    response.resume();
    if (response.statusCode !== 204) throw new Error(`the upload of ${entry.name} got status=${response.statusCode}`);
  }
}
