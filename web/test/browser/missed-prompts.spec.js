import { setTimeout as sleep } from 'node:timers/promises';
import { expect } from '@playwright/test';
import { test } from './support/fixtures.js';
import { PlayerPage } from './support/player-page.js';

const ABSENCE_MS = 1500;

for (const action of ['reload', 'second tab']) {
  test(`a ${action} is timed from its display if the earlier page missed the prompt`, async ({ room, joinPlayer }) => {
    const first = await joinPlayer('ada');
    const bo = await joinPlayer('bo');
    // The node sends the prompt, but the SDK does not get it.
    await first.page.evaluate(() => {
      const { parse } = JSON;
      JSON.parse = (text) => (text.startsWith('{"type":"prompt"') ? {} : parse(text));
    });
    await room.openQuestion();
    await bo.tapButton('Pass');
    await sleep(ABSENCE_MS);

    const startedAtMs = performance.now();
    const second = action === 'reload' ? first : await PlayerPage.create(await first.page.context().newPage());
    await (second === first ? first.reloadPage() : second.joinRoom(first.page.url()));
    await second.tapBuzzer(100);
    const { ranking } = await room.waitForRuling();

    const prompt = second.receivedMessages.filter(({ type }) => type === 'prompt').at(-1);
    expect(prompt?.elapsed_us).toBeGreaterThan(ABSENCE_MS * 1000);
    expect(ranking[0].reaction_us).toBeLessThan((performance.now() - startedAtMs) * 1000);
  });
}
