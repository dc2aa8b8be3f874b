import assert from 'node:assert/strict';
import { createDecipheriv } from 'node:crypto';
import { test } from 'node:test';
import { sealMedia } from '../../host-client/index.js';
import { hashSessionId } from '../../sdk/session-hash.js';
import { FakeBrowser } from './fake-browser.js';
/** @import { Player, PlayerEvents } from '../../sdk/index.js' */

const [FIRST_URL, SECOND_URL] = ['https://cdn.test/1', 'https://cdn.test/2'];
const IMAGE = await sealMedia(Buffer.from('pixels'), 'image/png');
const SOUND = await sealMedia(Buffer.from('samples'), 'audio/wav');

class FakeElement {
  async decode() {}
  async play() {}
  pause() {}
}
Object.assign(globalThis, { Image: FakeElement, Audio: FakeElement });

/**
 * Joins a room, with a `fetch` that the test answers.
 * @param {import('node:test').TestContext} context
 */
function joinPlayer(context) {
  const browser = new FakeBrowser(context);
  const session = browser.joinPlayer();
  /** @type {(RequestInit & {url: unknown, respond: (body: BodyInit) => void})[]} */
  const requests = [];
  globalThis.fetch = (url, options) =>
    new Promise((resolve, reject) => {
      options?.signal?.addEventListener('abort', () => reject(options.signal?.reason));
      requests.push({ ...options, url, respond: (body) => resolve(new Response(body)) });
    });
  return { browser, requests, ...session };
}

/**
 * @template {keyof PlayerEvents} Name
 * @param {Player} player
 * @param {Name} name
 * @returns {Promise<PlayerEvents[Name]>}
 */
function waitForEvent(player, name) {
  return new Promise((resolve) => player.on(name, resolve));
}

test('writes the documented format', () => {
  const file = Buffer.from(IMAGE.bytes);
  const decipher = createDecipheriv('aes-256-gcm', Buffer.from(IMAGE.key, 'base64'), file.subarray(5, 17));
  decipher.setAAD(file.subarray(0, 17)).setAuthTag(file.subarray(-16));
  const plaintext = Buffer.concat([decipher.update(file.subarray(17, -16)), decipher.final()]);
  assert.equal(`${file.subarray(0, 5)}`, 'FBSM\x01');
  assert.equal(`${plaintext}`, '\x09image/png\0\0\0\x06pixels'.padEnd(65_536 - 33, '\0'));
});

test('pads to a power of two, and refuses content past the limits', async () => {
  for (const [byteCount, expectedSize] of [
    [65_489, 65_536],
    [65_490, 131_072],
    [4_000_000, 4_194_304],
  ]) {
    assert.equal((await sealMedia(new Uint8Array(byteCount), 'audio/ogg')).bytes.length, expectedSize);
  }
  await assert.rejects(sealMedia(new Uint8Array(4_000_001), 'image/png'), /1 to 4000000 bytes, but has 4000001/);
  await assert.rejects(sealMedia(new Uint8Array(1), 'image/svg+xml'), /other than SVG/);
});

for (const [kind, { bytes, key }] of Object.entries({ image: IMAGE, sound: SOUND })) {
  for (const [delayMs, expectedReactionMs] of [
    [25, 300],
    [40, 300],
    [900, 1160],
  ]) {
    test(`reports ${expectedReactionMs} ms for a press 300 ms after a ${kind} that took ${delayMs} ms`, async (context) => {
      const { browser, requests, player, socket, events } = joinPlayer(context);
      socket.deliverPrompt({ prompt: { sealed_media: { url: FIRST_URL, key } } });
      assert.equal((await waitForEvent(player, 'media')).state, 'loading');
      browser.renderFrame();
      browser.advanceTime(delayMs);
      requests[0].respond(bytes);
      assert.equal((await waitForEvent(player, 'media')).state, 'ready');
      browser.renderFrame();
      await new Promise(setImmediate);
      browser.advanceTime(300);
      player.answer(browser.createInputEvent());
      assert.equal(events.answer[0].reaction_us, expectedReactionMs * 1000);
    });
  }
}

test(
  'decoding for 80 ms is no reaction time',
  { todo: 'the server cannot verify a decoding time' },
  async (context) => {
    const { browser, requests, player, socket, events } = joinPlayer(context);
    socket.deliver({ type: 'media', revision: 1, urls: [FIRST_URL] });
    requests[0].respond(IMAGE.bytes);
    await waitForEvent(player, 'preload');
    socket.deliverPrompt({ prompt: { sealed_media: { url: FIRST_URL, key: IMAGE.key } } });
    browser.advanceTime(80);
    await waitForEvent(player, 'media');
    browser.renderFrame();
    await new Promise(setImmediate);
    browser.advanceTime(300);
    player.answer(browser.createInputEvent());
    assert.equal(events.answer[0].reaction_us, 300_000);
  },
);

test('accepts a press that a busy page dispatches before its timers', (context) => {
  const { browser, player, socket, events } = joinPlayer(context);
  socket.deliverPrompt({ prompt: { sealed_media: { url: FIRST_URL, key: IMAGE.key } } });
  browser.monotonicMs += 500;
  player.answer(browser.createInputEvent());
  assert.equal(events.answer[0].reaction_us, 460_000);
});

for (const [kind, { bytes, key }, expectedUs] of /** @type {const} */ ([
  ['image', IMAGE, 0],
  ['sound', SOUND, 700_000],
])) {
  test(`a new tab resumes at ${expectedUs} us after a hidden tab presented the ${kind}`, async (context) => {
    const { browser, requests, player, socket } = joinPlayer(context);
    browser.document.hidden = true;
    socket.deliverPrompt({ prompt: { sealed_media: { url: FIRST_URL, key } } });
    await waitForEvent(player, 'media');
    requests[0].respond(bytes);
    await waitForEvent(player, 'media');
    browser.renderFrame(); // As Firefox does in a hidden tab.
    await new Promise(setImmediate);
    browser.advanceTime(700);
    player.close();
    browser.document.hidden = false;
    const earlierSessions = [hashSessionId(socket.getSent('join')[0].session_id)];
    const newTab = browser.startRound({ elapsed_us: 2_000_000, earlier_sessions: earlierSessions });
    newTab.player.answer(browser.createInputEvent());
    assert.equal(newTab.events.answer[0].reaction_us, expectedUs);
  });
}

test('downloads in order, retries a stall, and follows only newer lists', async (context) => {
  const { browser, requests, player, socket } = joinPlayer(context);
  socket.deliver({ type: 'media', revision: 2, urls: [FIRST_URL, SECOND_URL] });
  socket.deliver({ type: 'media', revision: 1, urls: [] });
  assert.equal(requests.length, 1);
  browser.advanceTime(10_000);
  assert.match(`${(await waitForEvent(player, 'preload')).error}`, /no data arrived for 10000 ms/);
  browser.advanceTime(500);
  assert.deepEqual(
    requests.map(({ url, cache }) => `${url} ${cache}`),
    [`${FIRST_URL} default`, `${SECOND_URL} default`, `${FIRST_URL} reload`],
  );
  requests[2].respond(IMAGE.bytes);
  assert.deepEqual((await waitForEvent(player, 'preload')).pendingUrls, [SECOND_URL]);
  assert.deepEqual(socket.getSent('loaded'), []);
  socket.deliver({ type: 'media', revision: 3, urls: [FIRST_URL] });
  assert.equal(requests.length, 3);
  socket.deliver({ type: 'media', revision: 3, urls: [FIRST_URL] });
  assert.deepEqual(socket.getSent('loaded'), Array(2).fill({ type: 'loaded', revision: 3 }));
  socket.deliverPrompt({ prompt: { sealed_media: { url: FIRST_URL, key: IMAGE.key } } });
  assert.equal(requests[1].signal?.aborted, true);
  await waitForEvent(player, 'media');
});

for (const [expectedError, body] of Object.entries({
  'exceeds 4194304 bytes': new Uint8Array(4_194_305),
  'is not sealed media': '<html>',
  'format version 2': IMAGE.bytes.map((byte, index) => (index === 4 ? 2 : byte)),
})) {
  test(`reports "${expectedError}" before the prompt, and retries until the session ends`, async (context) => {
    const { browser, requests, player, socket } = joinPlayer(context);
    socket.deliver({ type: 'media', revision: 1, urls: [FIRST_URL] });
    requests[0].respond(body);
    assert.match(`${(await waitForEvent(player, 'preload')).error}`, new RegExp(expectedError));
    player.close();
    browser.advanceTime(1000);
    assert.equal(requests.length, 1);
  });
}

test('names the cause outside a secure context', async (context) => {
  const { player, socket } = joinPlayer(context);
  context.mock.getter(Object.getPrototypeOf(crypto), 'subtle', () => undefined);
  socket.deliver({ type: 'media', revision: 1, urls: [FIRST_URL] });
  assert.match(`${(await waitForEvent(player, 'preload')).error}`, /secure context/);
  socket.deliverPrompt({ prompt: { sealed_media: { url: FIRST_URL, key: IMAGE.key } } });
  assert.match(`${(await waitForEvent(player, 'media')).error}`, /secure context/);
});

test('keeps a preloaded file if the next list overtakes its prompt', async (context) => {
  const { requests, player, socket } = joinPlayer(context);
  socket.deliver({ type: 'media', revision: 1, urls: [FIRST_URL] });
  requests[0].respond(IMAGE.bytes);
  await waitForEvent(player, 'preload');
  socket.deliver({ type: 'media', revision: 2, urls: [SECOND_URL] });
  socket.deliverPrompt({ prompt: { sealed_media: { url: FIRST_URL, key: IMAGE.key } } });
  assert.equal((await waitForEvent(player, 'media')).state, 'ready');
  assert.equal(requests.length, 2);
});

test('finishes a download first if the next list overtakes its prompt', async (context) => {
  const { requests, player, socket } = joinPlayer(context);
  socket.deliver({ type: 'media', revision: 1, urls: [FIRST_URL] });
  socket.deliver({ type: 'media', revision: 2, urls: [SECOND_URL] });
  socket.deliverPrompt({ prompt: { sealed_media: { url: FIRST_URL, key: IMAGE.key } } });
  assert.equal(requests.length, 1);
  assert.equal((await waitForEvent(player, 'media')).state, 'loading');
  requests[0].respond(IMAGE.bytes);
  assert.equal((await waitForEvent(player, 'media')).state, 'ready');
});

test('excludes the time for which the prompt and media listeners render', async (context) => {
  const { browser, requests, player, socket, events } = joinPlayer(context);
  socket.deliver({ type: 'media', revision: 1, urls: [FIRST_URL] });
  requests[0].respond(IMAGE.bytes);
  await waitForEvent(player, 'preload');
  player.on('prompt', () => (browser.monotonicMs += 150));
  player.on('media', () => (browser.monotonicMs += 150));
  socket.deliverPrompt({ prompt: { sealed_media: { url: FIRST_URL, key: IMAGE.key } } });
  await waitForEvent(player, 'media');
  browser.renderFrame(browser.monotonicMs - 140);
  await new Promise(setImmediate);
  browser.advanceTime(300);
  player.answer(browser.createInputEvent());
  assert.equal(events.answer[0].reaction_us, 300_000);
});
