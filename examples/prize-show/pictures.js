import { once } from 'node:events';
import { existsSync, readFileSync } from 'node:fs';
import { createServer } from 'node:http';
import { extname, join, resolve } from 'node:path';
import { sealMedia } from '@fairbuzz/host-client';
import { replaceFile } from './reviews.js';
/** @import { Show } from './rooms.js' */

/** @typedef {{fileName: string, key: string, base64: string}} SealedPicture */

/**
 * Seals and publishes each question's `picture`, and adds its URL and key to the question's prompt.
 * @param {Show} show
 * @param {string} showDirectory
 * @param {string} stateDirectory Keeps the sealed files, because a restarted backend must repeat the same prompts.
 */
export async function publishPictures(show, showDirectory, stateDirectory) {
  const plans = show.rooms.flatMap((room) => room.questions).filter((plan) => plan.picture);
  if (plans.length === 0) return;
  if (!show.cdn_port) throw new Error('a show with pictures needs a cdn_port');
  const statePath = join(stateDirectory, 'pictures.json');
  /** @type {Record<string, SealedPicture>} */
  const pictures = existsSync(statePath) ? JSON.parse(readFileSync(statePath, 'utf8')) : {};
  for (const [index, { picture = '', body }] of plans.entries()) {
    // Each use has its own key, because a prompt of an earlier question, room or show has made its key public.
    const { fileName, key } = (pictures[`${show.id}:${index}:${picture}`] ??= await sealPicture(
      resolve(showDirectory, picture),
    ));
    const prompt = typeof body.prompt === 'string' ? { text: body.prompt } : Object(body.prompt);
    body.prompt = { ...prompt, sealed_media: { url: `http://127.0.0.1:${show.cdn_port}/${fileName}`, key } };
  }
  replaceFile(statePath, JSON.stringify(pictures));
  await serveFiles(Object.values(pictures), show.cdn_port);
}

/** @param {string} path */
async function sealPicture(path) {
  const contentType = `image/${extname(path).slice(1).toLowerCase().replace('jpg', 'jpeg')}`;
  const { fileName, key, bytes } = await sealMedia(readFileSync(path), contentType);
  return { fileName, key, base64: Buffer.from(bytes).toString('base64') };
}

/**
 * Stands in for a CDN. Upload the files to yours instead.
 * @param {SealedPicture[]} pictures
 * @param {number} port
 */
async function serveFiles(pictures, port) {
  const server = createServer((request, response) => {
    const picture = pictures.find(({ fileName }) => request.url === `/${fileName}`);
    response
      .writeHead(picture ? 200 : 404, { 'Access-Control-Allow-Origin': '*' })
      .end(picture?.base64 ?? '', 'base64');
  });
  await once(server.listen(port, '127.0.0.1').unref(), 'listening');
}
