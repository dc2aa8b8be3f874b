import config from '../../web/playwright.config.js';

export default {
  ...config,
  testDir: '.',
  globalSetup: '../../web/test/browser/support/build-server.js',
  outputDir: '../../web/test-results',
  workers: 1,
};
