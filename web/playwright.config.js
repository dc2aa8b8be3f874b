import { availableParallelism } from 'node:os';
import { defineConfig } from '@playwright/test';
import { CHROMIUM_ARGUMENTS, findBrowser, FIREFOX_PREFERENCES } from './test/browser/support/browsers.js';

export default defineConfig({
  testDir: 'test/browser',
  globalSetup: './test/browser/support/build-server.js',
  // Each worker has its own cluster, because some tests kill or pause nodes.
  workers: Math.min(3, Math.ceil(availableParallelism() / 6)),
  forbidOnly: true,
  reporter: 'list',
  timeout: 120_000,
  expect: { timeout: 20_000 },
  use: { actionTimeout: 20_000, screenshot: 'only-on-failure' },
  projects: [
    {
      name: 'chromium',
      use: {
        launchOptions: {
          executablePath: findBrowser('chromium'),
          args: CHROMIUM_ARGUMENTS,
          ignoreDefaultArgs: ['--disable-background-timer-throttling'],
        },
      },
    },
    {
      name: 'firefox',
      testIgnore: ['package.spec.js', 'answer-binding.spec.js', 'load-balancer.spec.js'],
      use: {
        browserName: 'firefox',
        // Drives an unpatched Firefox over WebDriver BiDi. Playwright 1.65 and later send a command that ESR 153 lacks.
        channel: 'moz-firefox',
        launchOptions: { executablePath: findBrowser('firefox'), firefoxUserPrefs: FIREFOX_PREFERENCES },
      },
    },
  ],
});
