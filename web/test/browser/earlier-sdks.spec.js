// Each published SDK, with the page that its manual documents, comes from the git history.
import { execFileSync } from 'node:child_process';
import { basename } from 'node:path';
import { expect } from '@playwright/test';
import { REPOSITORY_DIRECTORY } from './support/cluster.js';
import { test } from './support/fixtures.js';

const RELEASE_COMMITS = { '0.1.0': '0cfe1e4', '0.2.0': '7e2de63' };

test.skip(({ browserName }) => browserName !== 'chromium', 'The protocol does not depend on the browser.');

for (const [release, commit] of Object.entries(RELEASE_COMMITS)) {
  test(`the SDK of release ${release} plays before and after a failover`, async ({ page, cluster, room }) => {
    /** @param {string} path */
    const readReleasedFile = (path) =>
      execFileSync('git', ['show', `${commit}:${path}`], { cwd: REPOSITORY_DIRECTORY, encoding: 'utf8' });
    const siteUrl = `${cluster.nodes[0].http_url}/site/`;
    const html = readReleasedFile('docs/browser-sdk.md').split('```html')[1].split('```')[0];
    const grant = await room.createGrant('ada');
    await page.context().grantPermissions(['local-network-access']);
    await page.route(siteUrl, (route) => route.fulfill({ contentType: 'text/html', body: html }));
    await page.route('**/grant.json', (route) => route.fulfill({ json: grant }));
    await page.route('**/*.js', (route, request) =>
      route.fulfill({ contentType: 'text/javascript', body: readReleasedFile(`web/sdk/${basename(request.url())}`) }),
    );
    const message = page.locator('#message');
    /** @param {number} question */
    const playQuestion = async (question) => {
      await room.callApi('PUT', 'media', { urls: [`${siteUrl}${question}.bin`] }); // A frame that it does not know.
      await room.openQuestion();
      await expect(message).toHaveText(`Prompt ${question}`);
      if (question === 2) {
        const { primary } = await room.fetchStatus();
        cluster.nodes.filter((node) => node.node_id === primary).forEach((node) => cluster.killNode(node));
      }
      await page.locator('#buzzer').click();
      await expect(message).toHaveText('Winner: ada');
    };

    await page.goto(siteUrl);
    await expect(message).toHaveText('Joined as ada');
    try {
      for (const question of [1, 2, 3]) await playQuestion(question);
    } finally {
      await cluster.restartKilledNodes();
    }
  });
}
