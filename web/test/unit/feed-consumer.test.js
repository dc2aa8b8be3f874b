import assert from 'node:assert/strict';
import { test } from 'node:test';
import { consumeFeed, HostClient } from '../../host-client/index.js';
import { createProblem, startFakeNode } from './fake-node.js';

/** @param {string} after */
function createPage(after = '0') {
  return { body: { events: [{ position: Number(after) + 1 }], cursor: `${Number(after) + 1}` } };
}

/** @param {import('node:test').TestContext} context */
async function startEndlessFeed(context) {
  const node = await startFakeNode(context, ({ path, query }) =>
    path === '/v1/feeds' ? { body: { partitions: ['0'] } } : createPage(query.after),
  );
  return new HostClient({ urls: [node.url], apiKey: 'key', attemptTimeoutMs: 30_000 });
}

for (const isCommitted of [false, true]) {
  test(`processes each page once after a handler error with isCommitted=${isCommitted}`, async (context) => {
    const controller = new AbortController();
    const onError = context.mock.fn();
    const savedCursors = ['5'];
    let callCount = 0;

    await consumeFeed(await startEndlessFeed(context), {
      loadCursor: async () => savedCursors.at(-1),
      signal: controller.signal,
      onError,
      handlePage(_, page) {
        if (page.cursor === '8') controller.abort();
        assert.equal(page.previousCursor, savedCursors.at(-1));
        if (++callCount !== 2 || isCommitted) savedCursors.push(page.cursor);
        if (callCount === 2) throw new Error('connection reset');
      },
    });

    assert.deepEqual([savedCursors, onError.mock.callCount()], [['5', '6', '7', '8'], 1]);
  });
}

test('with archived, asks for archived events and refuses those of a node that ignores the parameter', async (context) => {
  let feedReadCount = 0;
  const node = await startFakeNode(context, ({ path, query }) => {
    if (path === '/v1/feeds') return { body: { partitions: ['0'] } };
    const { body } = createPage(query.after);
    return { body: ++feedReadCount === 1 ? { ...body, archived_position: 1 } : body };
  });
  /** @type {string[]} */
  const cursors = [];

  const consumer = consumeFeed(new HostClient({ urls: [node.url], apiKey: 'key', attemptTimeoutMs: 30_000 }), {
    archived: true,
    handlePage: (_, page) => cursors.push(page.cursor),
    onError(error) {
      throw error;
    },
  });

  await assert.rejects(consumer, /ignores archived/);
  assert.deepEqual(cursors, ['1']);
  assert.equal(node.requests.at(-1)?.query.archived, 'true');
});

test('without loadCursor, a handler error ends the consumer and repeats no page', async (context) => {
  const handlePage = context.mock.fn(() => Promise.reject(new Error('connection reset')));
  await assert.rejects(consumeFeed(await startEndlessFeed(context), { handlePage }), /connection reset/);
  assert.equal(handlePage.mock.callCount(), 1);
});

test('after a restore, keeps the newer cursor, reports it once and follows the new partition', async (context) => {
  const node = await startFakeNode(context, ({ path, query }, index) => {
    if (path === '/v1/feeds') return { body: { partitions: index === 0 ? ['0'] : ['0', '1'] } };
    return path === '/v1/feeds/0/events' ? createProblem(410, 'not_in_backup') : createPage(query.after);
  });
  const controller = new AbortController();
  /** @type {string[]} */
  const calls = [];

  await consumeFeed(new HostClient({ urls: [node.url], apiKey: 'key', attemptTimeoutMs: 30_000 }), {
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

test('continues at resume_cursor, and passes the saved cursor to the handler', async (context) => {
  const node = await startFakeNode(context, ({ path, query }) => {
    if (path === '/v1/feeds') return { body: { partitions: ['0'] } };
    const { status, body } = createProblem(410, 'not_in_backup');
    return query.after === '9' ? { status, body: { ...body, resume_cursor: '4' } } : createPage(query.after);
  });
  const controller = new AbortController();
  /** @type {string[]} */
  const calls = [];

  await consumeFeed(new HostClient({ urls: [node.url], apiKey: 'key', attemptTimeoutMs: 30_000 }), {
    loadCursor: () => '9',
    signal: controller.signal,
    onRestore: (_, cursor) => calls.push(`restore ${cursor}`),
    handlePage(_, page) {
      calls.push(`page ${page.previousCursor} ${page.cursor}`);
      controller.abort();
    },
  });

  assert.deepEqual(calls, ['restore 9', 'page 9 5']);
});

test('reports each of two restores of a partition once', async (context) => {
  const node = await startFakeNode(context, ({ path, query }) => {
    if (path === '/v1/feeds') return { body: { partitions: ['0'] } };
    const { status, body } = createProblem(410, 'not_in_backup');
    return query.after === '4' ? createPage(query.after) : { status, body: { ...body, resume_cursor: '4' } };
  });
  const controller = new AbortController();
  /** @type {(string | undefined)[]} */
  const reportedCursors = [];
  let pageCount = 0;

  await consumeFeed(new HostClient({ urls: [node.url], apiKey: 'key', attemptTimeoutMs: 30_000 }), {
    cursors: { 0: '9' },
    signal: controller.signal,
    onRestore: (_, cursor) => reportedCursors.push(cursor),
    handlePage() {
      if (++pageCount === 3) controller.abort();
    },
  });

  assert.deepEqual(reportedCursors, ['9', '5']);
});

test('rejects for a wrong API key and for unusable cursors', async (context) => {
  const node = await startFakeNode(context, () => createProblem(401, 'unauthorized'));
  const host = new HostClient({ urls: [node.url], apiKey: 'key', attemptTimeoutMs: 30_000 });
  await assert.rejects(consumeFeed(host, { handlePage() {} }), { code: 'unauthorized' });
  const cursors = /** @type {any} */ (Promise.resolve({}));
  await assert.rejects(consumeFeed(host, { handlePage() {}, cursors }), /cursors must be/);
});

for (const options of [{ cursors: { 7: '9' } }, { loadCursor: () => '9', listSavedPartitions: async () => ['7'] }]) {
  test(`with ${Object.keys(options)[0]}, reports a partition that a restore lost before the start`, async (context) => {
    const node = await startFakeNode(context, ({ path, query }) => {
      if (path === '/v1/feeds') return { body: { partitions: ['0'] } };
      return path === '/v1/feeds/7/events' ? createProblem(410, 'not_in_backup') : createPage(query.after);
    });
    const controller = new AbortController();
    /** @type {string[]} */
    const positions = [];

    await consumeFeed(new HostClient({ urls: [node.url], apiKey: 'key', attemptTimeoutMs: 30_000 }), {
      ...options,
      signal: controller.signal,
      onRestore(partition, cursor) {
        positions.push(`${partition}/${cursor}`);
        controller.abort();
      },
      handlePage(_, page) {
        if (page.cursor === '200') controller.abort();
      },
    });

    assert.deepEqual(positions, ['7/9']);
  });
}
