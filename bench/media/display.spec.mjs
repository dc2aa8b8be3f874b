// Measures sealing, and the time from a prompt to its picture or sound on the player page.
// Run in web/: npx playwright test --config ../bench/media
import { setTimeout as sleep } from 'node:timers/promises';
import { sealMedia } from '../../web/host-client/index.js';
import { test } from '../../web/test/browser/support/fixtures.js';
import { Cdn, createSound, scheduleBuzz, sealImage } from '../../web/test/browser/support/media.js';

const QUESTION_COUNT = 7;

/** @param {number[]} values */
function formatRange(values) {
  const sorted = values.toSorted((left, right) => left - right).map((value) => value.toFixed(1));
  return `${sorted[sorted.length >> 1]} (${sorted[0]} to ${sorted.at(-1)})`;
}

// A picture's width in pixels, or a sound's duration in seconds.
for (const [type, sizes] of Object.entries({ 'image/jpeg': [640, 1280, 4000], 'audio/wav': [10, 495] })) {
  for (const size of sizes) {
    test(`${type} ${size}`, async ({ page, room, joinPlayer }) => {
      const content = type === 'image/jpeg' ? (await sealImage(page, size)).content : createSound(size);
      const cdn = new Cdn();
      await cdn.start();
      const player = await joinPlayer('ada');
      await player.prompt.click();
      /** @type {Record<string, number[]>} */
      const samples = { seal_ms: [], display_ms: [], reaction_ms: [], unexplained_ms: [] };
      for (let question = 1; question <= QUESTION_COUNT; question++) {
        const startedAtMs = performance.now();
        const sealed_media = cdn.publishFile(await sealMedia(content, type));
        samples.seal_ms.push(performance.now() - startedAtMs);
        await room.callApi('PUT', 'media', { urls: [sealed_media.url] });
        await sleep(700);
        await player.page.getByText('Pictures and sounds are ready.').waitFor();
        await scheduleBuzz(player.page, 300);
        await room.openQuestion({ prompt: { sealed_media } });
        await room.waitForRuling();
        const { evidence } = await room.callApi('GET', `questions/${question}/answers/ada`);
        samples.display_ms.push(await player.page.evaluate('displayDelayMs'));
        samples.reaction_ms.push(evidence.reaction_us / 1000);
        samples.unexplained_ms.push(evidence.unexplained_delay_ms);
      }
      cdn.stop();
      const columns = Object.entries(samples).map(([name, values]) => `${name}=${formatRange(values)}`);
      console.log(`bytes=${content.length}`, ...columns);
    });
  }
}
