import { existsSync } from 'node:fs';
import { delimiter, join } from 'node:path';
import { defineConfig } from '@playwright/test';

function findChromium() {
  const path = (process.env.PATH ?? '')
    .split(delimiter)
    .map((directory) => join(directory, 'chromium'))
    .find(existsSync);
  if (!path) throw new Error('chromium is not on PATH: install it, or set FAIRBUZZ_CHROMIUM to its executable');
  return path;
}

export default defineConfig({
  testDir: 'test/browser',
  // The tests share one cluster, and some of them kill or pause its nodes.
  workers: 1,
  forbidOnly: true,
  reporter: 'list',
  timeout: 120_000,
  expect: { timeout: 20_000 },
  use: {
    actionTimeout: 20_000,
    screenshot: 'only-on-failure',
    launchOptions: {
      executablePath: process.env.FAIRBUZZ_CHROMIUM ?? findChromium(),
      args: [
        '--disable-gpu',
        '--disable-quic',
        '--disable-background-networking',
        '--disable-component-update',
        '--disable-sync',
      ],
      ignoreDefaultArgs: ['--disable-background-timer-throttling'],
    },
  },
});
