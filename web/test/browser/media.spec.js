import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { cpSync, readFileSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:net';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { setTimeout as sleep } from 'node:timers/promises';
import { expect } from '@playwright/test';
import { HostClient, sealMedia } from '../../host-client/index.js';
import { REPOSITORY_DIRECTORY, stopProcess } from './support/cluster.js';
import { checkLayout, test } from './support/fixtures.js';
import { listenOnFreePort } from './support/link-proxy.js';
import { Cdn, createSound, readSealedFile, recordObjectUrls, scheduleBuzz, sealImage } from './support/media.js';
/** @import { PlayerPage } from './support/player-page.js' */

const MAX_QUESTION_COUNT = 6;

/** @type {Cdn} */
let cdn;
test.beforeEach(() => (cdn = new Cdn()).start());
test.afterEach(({ cluster }) => {
  cdn.stop();
  return cluster.restartKilledNodes();
});

/** @param {PlayerPage} player */
async function waitForPreload({ page }) {
  await expect(page.locator('#preload-status')).toHaveText('Pictures and sounds are ready.');
}

/** @param {PlayerPage} player */
async function expectPicture({ page }) {
  await expect(page.locator('#media img')).toBeInViewport();
  await expect(page.locator('#media img')).toHaveJSProperty('naturalWidth', 640);
}

/** Uses the Java implementation, so that the browsers read both. */
function sealSoundWithCommand() {
  const [source, directory] = ['tone.wav', 'public'].map((name) => test.info().outputPath(name));
  writeFileSync(source, createSound());
  const output = execFileSync(join(REPOSITORY_DIRECTORY, 'bin/fairbuzz'), ['seal', source, '--output', directory]);
  const { file_name: fileName, key } = JSON.parse(`${output}`);
  return { fileName, key, bytes: readFileSync(join(directory, fileName)) };
}

for (const kind of ['picture', 'sound']) {
  test(`300 ms after a ${kind} on a 900 ms link beats 700 ms on a fast one`, async ({
    page,
    room,
    joinPlayer,
    startLinkProxy,
  }) => {
    const sealed_media = cdn.publishFile(kind === 'picture' ? await sealImage(page) : sealSoundWithCommand());
    const link = await startLinkProxy();
    const fast = await joinPlayer('fast');
    await room.callApi('PUT', 'media', { urls: [sealed_media.url] });
    await waitForPreload(fast);
    link.oneWayDelayMs = cdn.link.oneWayDelayMs = 450;
    const slow = await joinPlayer('slow', link.origin);
    await waitForPreload(slow);
    await expect.poll(() => room.callApi('GET', 'media')).toMatchObject({ loaded_count: 2, pending_count: 0 });
    for (const player of [fast, slow]) await player.prompt.click(); // Permits autoplay.
    await sleep(4000); // The server credits a new connection's round trip after 3 s.
    expect(JSON.stringify(slow.receivedMessages)).not.toContain(sealed_media.key);
    const preloadRequestCount = cdn.requestCount;

    // A stall of this machine is real delay. So the question is repeated if the server measured one, whoever won it.
    let isDelayed = true;
    for (let question = 1; isDelayed; question++) {
      expect(question, 'every answer was delayed by 350 ms or more').toBeLessThanOrEqual(MAX_QUESTION_COUNT);
      await Promise.all([scheduleBuzz(slow.page, 300), scheduleBuzz(fast.page, 700)]);
      await room.openQuestion({ prompt: { text: `What is ${question}?`, sealed_media } });
      for (const player of [fast, slow]) {
        await expect(player.prompt).toHaveText(`What is ${question}?`);
        await expect(player.page.locator('body')).toHaveAttribute('data-phase', 'ruled');
      }
      const { evidence } = await room.callApi('GET', `questions/${question}/answers/slow`);
      const fastAnswer = await room.callApi('GET', `questions/${question}/answers/fast`);
      const slowDelayMs = evidence.prompt_delay_ms + evidence.round_trip_us / 1000 - 900 - 300;
      isDelayed = Math.max(slowDelayMs, fastAnswer.evidence.round_trip_us / 1000 - 700) >= 350;
    }

    const { ranking } = await room.waitForRuling();
    expect(ranking).toMatchObject([
      { player_id: 'slow', flags: [] },
      { player_id: 'fast', flags: [] },
    ]);
    expect(ranking[0].reaction_us).toBeGreaterThan(295_000);
    expect(cdn.requestCount).toBe(preloadRequestCount);
    if (kind === 'sound') await expect(slow.page.locator('#media audio')).toHaveJSProperty('paused', true);
  });
}

test('a player whose download is incomplete is timed from the prompt, and not refused', async ({
  page,
  room,
  joinPlayer,
}) => {
  const sealed = await sealImage(page);
  const sealed_media = cdn.publishFile({ ...sealed, bytes: sealed.bytes.slice(0, 50_000) });
  const ada = await joinPlayer('ada');
  await room.callApi('PUT', 'media', { urls: [sealed_media.url] });
  await expect(ada.page.locator('#preload-status')).toContainText('could not be loaded');
  expect(await room.callApi('GET', 'media')).toMatchObject({ loaded_count: 0, pending_count: 1 });
  await room.openQuestion({ prompt: { sealed_media } });
  await expect(ada.page.locator('#media')).toContainText('still loading');
  await expect(ada.prompt).toBeHidden();
  const buzzerBox = await ada.buzzer.boundingBox();
  await sleep(1500);
  cdn.publishFile(sealed);
  await expectPicture(ada);
  expect(await ada.buzzer.boundingBox()).toEqual(buzzerBox);
  await checkLayout(ada.page, 'player-picture-buzzer');
  await ada.tapButton('Buzz');
  expect((await room.waitForRuling()).ranking[0].reaction_us).toBeGreaterThan(1_450_000);
});

test('a player can answer after a wrong key, undecodable content or blocked autoplay', async ({
  page,
  room,
  joinPlayer,
}) => {
  const ada = await joinPlayer('ada');
  /**
   * @param {object} sealed_media
   * @param {string} expectedText
   */
  const playQuestion = async (sealed_media, expectedText) => {
    await room.openQuestion({ prompt: { sealed_media } });
    await expect(ada.buzzer).toBeVisible();
    await expect(ada.page.locator('#media')).toContainText(expectedText);
    await ada.tapBuzzer(600); // An earlier press could be the second half of a double press.
    await expect(ada.outcome).toContainText('You won!');
  };
  const sound = cdn.publishFile(await sealMedia(createSound(), 'audio/wav'));
  await playQuestion({ ...cdn.publishFile(await sealImage(page)), key: sound.key }, 'cannot show');
  for (const type of ['image/png', 'audio/mpeg']) {
    await playQuestion(cdn.publishFile(await sealMedia(Buffer.from('text'), type)), 'cannot show');
  }
  // The test driver's scripts count as user activation, so the browser itself would permit the sound.
  await ada.page.evaluate(() => {
    HTMLMediaElement.prototype.play = () => Promise.reject(new DOMException('', 'NotAllowedError'));
  });
  await playQuestion(sound, 'Press play');

  await room.openQuestion({ prompt: { sealed_media: sound } });
  await ada.page.locator('#media audio').focus();
  await ada.page.waitForTimeout(600);
  await ada.page.keyboard.press(' ');
  await expect(ada.buzzer).toBeEnabled();
  await ada.page.waitForTimeout(600);
  await ada.page.keyboard.press(' ');
  await expect(ada.outcome).toContainText('You won!');
});

test('an announcement survives a killed primary, and reaches a reload and a spectator', async ({
  page,
  cluster,
  room,
  joinPlayer,
  openPhone,
}) => {
  const sealed_media = cdn.publishFile(await sealImage(page));
  const client = new HostClient({ urls: cluster.nodes.map((node) => node.http_url), apiKey: cluster.apiKey });
  const failures = await client.announceMediaToRooms([room.roomId, 'unknown'], [sealed_media.url]);
  expect(failures).toMatchObject([{ room_id: 'unknown', code: 'room_not_found' }]);
  const { primary } = await room.fetchStatus();
  const [survivor] = cluster.nodes.filter((node) => node.node_id !== primary);
  const ada = await joinPlayer('ada', survivor.http_url);
  cluster.nodes.filter((node) => node.node_id === primary).forEach((node) => cluster.killNode(node));

  expect(await client.getMedia(room.roomId)).toMatchObject({ revision: 1, urls: [sealed_media.url] });
  await ada.reloadPage();
  const [{ token }] = await client.createTokens(room.roomId, ['screen'], { role: 'spectator' });
  const screen = await openPhone(`${survivor.http_url}/play#token=${token}`);
  await screen.page.setViewportSize({ width: 1280, height: 720 });
  for (const player of [ada, screen]) await waitForPreload(player);
  await room.openQuestion({
    prompt: { text: 'Which city?', choices: ['Lima', 'Quito', 'Oslo', 'Rome'], sealed_media },
  });
  for (const [name, player] of Object.entries({ player: ada, spectator: screen })) {
    await expectPicture(player);
    await expect(player.page.locator('.choice').last()).toBeInViewport({ ratio: 0.99 });
    await checkLayout(player.page, `${name}-picture`);
  }
});

test('the host page seals, checks and announces a picture', async ({ page, host, room, joinPlayer }) => {
  const { content } = await sealImage(page);
  const ada = await joinPlayer('ada');
  await host.openRoom(room.getHostUrl());
  await page.getByText('Add a picture or sound').click();
  await recordObjectUrls(page);
  const fileInput = page.getByLabel('File, up to 4 MB');
  await fileInput.setInputFiles({ name: 'a.svg', mimeType: 'image/svg+xml', buffer: content });
  await expect(page.locator('#media-error')).toContainText('other than SVG');
  await fileInput.setInputFiles({ name: 'lima.jpg', mimeType: 'image/jpeg', buffer: content });
  const { fileName, bytes } = await readSealedFile(page);
  await page.reload();
  await host.clickButton('Open question');
  await expect(page.locator('#question-form')).toContainText('Send the picture or sound to the players first');

  await page.getByLabel('URL of the uploaded file').fill(`${cdn.link.origin}/${fileName}`);
  await host.clickButton('Send to the players');
  await expect(page.locator('#media-error')).toContainText('status 404');
  cdn.publishFile({ fileName, bytes, key: '' });
  await host.clickButton('Send to the players');
  await expect(page.getByAltText('Preview')).toHaveJSProperty('naturalWidth', 640);
  await waitForPreload(ada);
  await expect(host.summary).toContainText('1 player connected');
  await checkLayout(page, 'host-picture');

  cdn.filesByUrl.clear();
  await ada.reloadPage();
  await host.clickButton('Open question');
  await expect(host.dialog).toContainText('still loading for 1 player');
  cdn.publishFile({ fileName, bytes, key: '' });
  await host.clickButton('Open anyway');
  await expectPicture(ada);
  await expect(page.getByAltText('Preview')).toHaveCount(0);
});

test('the host page keeps the picture of another tab, and detaches its own for a refused file', async ({
  page,
  host,
  room,
}) => {
  const { content } = await sealImage(page);
  const otherUrl = `${cdn.link.origin}/other`;
  await room.callApi('PUT', 'media', { urls: [otherUrl] });
  await host.openRoom(room.getHostUrl());
  await page.getByText('Add a picture or sound').click();
  await recordObjectUrls(page);
  const fileInput = page.getByLabel('File, up to 4 MB');
  await fileInput.setInputFiles({ name: 'lima.jpg', mimeType: 'image/jpeg', buffer: content });
  const { fileName, bytes } = await readSealedFile(page);
  cdn.publishFile({ fileName, bytes, key: '' });
  const url = `${cdn.link.origin}/${fileName}`;
  await page.getByLabel('URL of the uploaded file').fill(url);
  await host.clickButton('Send to the players');
  await expect(page.getByAltText('Preview')).toBeVisible();
  expect((await room.callApi('GET', 'media')).urls).toEqual([url, otherUrl]);

  await fileInput.setInputFiles({ name: 'scan.tiff', mimeType: 'image/tiff', buffer: Buffer.from('II*\0') });
  await expect(page.locator('#media-error')).toContainText('cannot decode scan.tiff');
  await expect(page.getByAltText('Preview')).toHaveCount(0);
  expect((await room.callApi('GET', 'media')).urls).toEqual([otherUrl]);
});

test('the example backend plays its picture round', async ({ cluster, openPhone }) => {
  const cwd = test.info().outputPath('example');
  cpSync(join(REPOSITORY_DIRECTORY, 'examples/prize-show'), cwd, {
    recursive: true,
    filter: (path) => !/(node_modules|state)$/.test(path),
  });
  cpSync(join(REPOSITORY_DIRECTORY, 'web/host-client'), join(cwd, 'node_modules/@fairbuzz/host-client'), {
    recursive: true,
  });
  /** @type {import('../../../examples/prize-show/rooms.js').Show} */
  const show = JSON.parse(readFileSync(join(cwd, 'show.json'), 'utf8'));
  show.rooms = [{ players: ['ana'], questions: show.rooms[0].questions.filter((plan) => plan.picture) }];
  for (const { body } of show.rooms[0].questions) Object.assign(body, { answer_window_ms: 60_000, min_reaction_ms: 0 });
  const reservation = createServer();
  show.cdn_port = await listenOnFreePort(reservation);
  await once(reservation.close(), 'close');
  writeFileSync(join(cwd, 'show.json'), JSON.stringify(show));
  writeFileSync(join(cwd, 'cluster.json'), JSON.stringify({ api_key: cluster.apiKey, nodes: cluster.nodes }));

  const backend = spawn(process.execPath, ['main.js', 'cluster.json', 'show.json', 'state'], {
    cwd,
    stdio: ['ignore', 'pipe', 'inherit'],
  });
  try {
    const [line] = await once(createInterface(backend.stdout), 'line');
    const ana = await openPhone(JSON.parse(line).join_url);
    await expect(ana.page.locator('#media img')).toHaveJSProperty('naturalWidth', 600, { timeout: 60_000 });
    expect(ana.receivedMessages.filter(({ type }) => type === 'media')).toHaveLength(1);
    await ana.tapButton('Italy');
    await expect
      .poll(() => ana.receivedMessages.find(({ type }) => type === 'ruling')?.you)
      .toMatchObject({ rank: 1, correct: true });
  } finally {
    await stopProcess(backend);
  }
});
