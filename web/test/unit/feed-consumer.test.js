import assert from 'node:assert/strict';
import { test } from 'node:test';
import { consumeFeed, HostClient } from '../../host-client/index.js';
import { createProblem, startFakeNode } from './fake-node.js';

/** @param {string} after */
function createPage(after = '0') {
  return { body: { events: [{ position: Number(after) + 1 }], cursor: `${Number(after) + 1}` } };
}

test('resumes at the saved cursor, and repeats a page whose handler threw', async (context) => {
  const node = await startFakeNode(context, ({ path, query }) =>
    path === '/v1/feeds' ? { body: { partitions: ['0'] } } : createPage(query.after),
  );
  const controller = new AbortController();
  const onError = context.mock.fn();
  /** @type {string[]} */
  const cursors = [];

  await consumeFeed(new HostClient({ urls: [node.url], apiKey: 'key' }), {
    cursors: { 0: '5' },
    signal: controller.signal,
    onError,
    handlePage(_, page) {
      if (cursors.push(page.cursor) === 2) throw new Error('transaction failed');
      if (page.cursor === '8') controller.abort();
    },
  });

  assert.deepEqual([cursors, onError.mock.callCount()], [['6', '7', '7', '8'], 1]);
});

test('after a restore, keeps the newer cursor, reports it once and follows the new partition', async (context) => {
  const node = await startFakeNode(context, ({ path, query }, index) => {
    if (path === '/v1/feeds') return { body: { partitions: index === 0 ? ['0'] : ['0', '1'] } };
    return path === '/v1/feeds/0/events' ? createProblem(410, 'not_in_backup') : createPage(query.after);
  });
  const controller = new AbortController();
  /** @type {string[]} */
  const calls = [];

  await consumeFeed(new HostClient({ urls: [node.url], apiKey: 'key' }), {
    cursors: new Map([['0', '9']]),
    signal: controller.signal,
    onRestore: (partition, cursor) => calls.push(`restore ${partition} ${cursor}`),
    handlePage(partition, page) {
      calls.push(`page ${partition} ${page.cursor}`);
      controller.abort();
    },
  });

  assert.deepEqual(calls, ['restore 0 9', 'page 1 1']);
  assert.equal(node.requests.filter((request) => request.path === '/v1/feeds/0/events').length, 1);
});

test('rejects for a wrong API key and for unusable cursors', async (context) => {
  const node = await startFakeNode(context, () => createProblem(401, 'unauthorized'));
  const host = new HostClient({ urls: [node.url], apiKey: 'key' });
  await assert.rejects(consumeFeed(host, { handlePage() {} }), { code: 'unauthorized' });
  const cursors = /** @type {any} */ (Promise.resolve({}));
  await assert.rejects(consumeFeed(host, { handlePage() {}, cursors }), /cursors must be/);
});
