import { createServer } from 'node:http';
import { sealMedia } from '../../../host-client/index.js';
import { LinkProxy, listenOnFreePort } from './link-proxy.js';
/** @import { Page } from '@playwright/test' */

/** A host's CDN on another origin, behind `link`. */
export class Cdn {
  link = new LinkProxy();
  /** @type {Map<string, Uint8Array>} */
  filesByUrl = new Map();
  requestCount = 0;
  #server = createServer((request, response) => {
    this.requestCount++;
    const bytes = this.filesByUrl.get(this.link.origin + request.url);
    response
      .writeHead(bytes ? 200 : 404, { 'Access-Control-Allow-Origin': '*', 'Cache-Control': 'no-store' })
      .end(bytes);
  });

  async start() {
    await this.link.start(`http://127.0.0.1:${await listenOnFreePort(this.#server)}`);
  }

  stop() {
    this.link.stop();
    this.#server.close();
  }

  /**
   * Returns the `sealed_media` of a prompt.
   * @param {import('../../../host-client/index.js').SealedMedia} sealed
   */
  publishFile({ fileName, bytes, key }) {
    const url = `${this.link.origin}/${fileName}`;
    this.filesByUrl.set(url, bytes);
    return { url, key };
  }
}

/**
 * Seals a JPEG of a gradient with noise, which compresses like a photograph.
 * @param {Page} page
 */
export async function sealImage(page, width = 640) {
  const dataUrl = await page.evaluate((width) => {
    const canvas = Object.assign(document.createElement('canvas'), { width, height: width * 0.75 });
    const pixels = new ImageData(canvas.width, canvas.height);
    const { data } = pixels;
    for (let index = 0; index < data.length; index++) {
      data[index] = index % 4 === 3 ? 255 : ((index % 4) * 100 * index) / data.length + 40 * Math.random();
    }
    canvas.getContext('2d')?.putImageData(pixels, 0, 0);
    return canvas.toDataURL('image/jpeg', 0.8);
  }, width);
  const content = Buffer.from(dataUrl.split(',')[1], 'base64');
  return { ...(await sealMedia(content, 'image/jpeg')), content };
}

/** Returns a WAV file of a tone, with 8,000 samples of 8 bits in each second. */
export function createSound(durationSeconds = 20) {
  const samples = Uint8Array.from({ length: 8000 * durationSeconds }, (_, index) => 128 + 30 * Math.sin(index / 3));
  const header = Buffer.from('RIFF....WAVEfmt \x10\0\0\0\x01\0\x01\0@\x1f\0\0@\x1f\0\0\x01\0\b\0data....', 'latin1');
  header.writeUInt32LE(36 + samples.length, 4);
  header.writeUInt32LE(samples.length, 40);
  return Buffer.concat([header, samples]);
}

/**
 * Makes the player page buzz exactly `reactionMs` after the next picture's first frame, or the start of the next sound.
 * The page's `displayDelayMs` is then the time from the prompt's frame to that moment.
 * @param {Page} page
 * @param {number} reactionMs
 */
export function scheduleBuzz(page, reactionMs) {
  return page.evaluate((reactionMs) => {
    let promptAtMs = 0;
    const observer = new MutationObserver(async () => {
      promptAtMs ||= window.event?.timeStamp ?? performance.now();
      const element = document.querySelector('#media :is(img, audio)');
      if (!element || (element instanceof HTMLAudioElement && element.paused)) return;
      observer.disconnect();
      // Not the frame's timestamp, which precedes the picture if the frame is late.
      if (element instanceof HTMLImageElement) await new Promise(requestAnimationFrame);
      const displayedAtMs = performance.now();
      Reflect.set(window, 'displayDelayMs', displayedAtMs - promptAtMs);
      const press = Object.defineProperty(new MouseEvent('click'), 'timeStamp', { value: displayedAtMs + reactionMs });
      setTimeout(
        () => document.querySelector('.buzzer')?.dispatchEvent(press),
        press.timeStamp - performance.now() + 1,
      );
    });
    observer.observe(/** @type {Node} */ (document.getElementById('media')), { childList: true, attributes: true });
  }, reactionMs);
}

/** @param {Page} page */
export function recordObjectUrls(page) {
  return page.evaluate(() => {
    const { createObjectURL } = URL;
    URL.createObjectURL = (blob) => {
      const url = createObjectURL(blob);
      Reflect.set(window, url, blob);
      return url;
    };
  });
}

/**
 * Reads the target of the host page's download link, because Playwright reports no download in Firefox.
 * @param {Page} page Requires `recordObjectUrls`.
 */
export async function readSealedFile(page) {
  const link = page.getByRole('link', { name: 'Save the sealed file' });
  const values = await link.evaluate(async (/** @type {HTMLAnchorElement} */ { href }) =>
    [...new Uint8Array(await Reflect.get(window, href).arrayBuffer())].join(),
  );
  return { fileName: String(await link.getAttribute('download')), bytes: Uint8Array.from(values.split(','), Number) };
}
