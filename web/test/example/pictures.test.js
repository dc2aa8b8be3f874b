import assert from 'node:assert/strict';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { createServer } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { pathToFileURL } from 'node:url';
import { fetchSealedFile } from '../../sdk/media-loader.js';
import { unsealMedia } from '../../sdk/sealed-media.js';
import { listenOnFreePort } from '../browser/support/link-proxy.js';
import { installExample } from './installation.js';

test('each use of a picture has its own key, which a restart keeps', { timeout: 120_000 }, async (context) => {
  const workDirectory = mkdtempSync(join(tmpdir(), 'fairbuzz-pictures-'));
  context.after(() => rmSync(workDirectory, { recursive: true }));
  const exampleDirectory = installExample(workDirectory);
  const { publishPictures } = await import(pathToFileURL(join(exampleDirectory, 'pictures.js')).href);
  const publishShow = async () => {
    const server = createServer();
    const cdn_port = await listenOnFreePort(server);
    await new Promise((resolve) => server.close(resolve));
    const plans = Array.from({ length: 3 }, () => ({ picture: 'flag.png', body: { prompt: 'Whose flag?' } }));
    const rooms = [{ questions: plans.slice(0, 2) }, { questions: plans.slice(2) }];
    await publishPictures({ id: 'test', cdn_port, rooms }, exampleDirectory, workDirectory);
    return plans.map(({ body }) => Object(body.prompt).sealed_media);
  };

  const references = await publishShow();

  const keys = references.map(({ key }) => key);
  assert.equal(new Set(keys).size, 3);
  for (const { url, key } of references) {
    const content = await unsealMedia(await fetchSealedFile(url, 'default'), key);
    assert.deepEqual(Buffer.from(await content.arrayBuffer()), readFileSync(join(exampleDirectory, 'flag.png')));
  }
  assert.deepEqual(
    (await publishShow()).map(({ key }) => key),
    keys,
  );
});
