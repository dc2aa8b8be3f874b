import assert from 'node:assert/strict';
import { test } from 'node:test';
import { HostClient } from '../../host-client/index.js';
import { createProblem, startFakeNode } from './fake-node.js';

test('a regrade takes the next number, and keeps it for a retry', async (context) => {
  const outcome = { body: { judgements: [{ kind: 'regrade' }, { kind: 'disqualification' }] } };
  const node = await startFakeNode(context, (_, index) => (index === 1 ? createProblem(503, 'unavailable') : outcome));
  const host = new HostClient({ urls: [node.url], apiKey: 'key', attemptTimeoutMs: 30_000 });

  await host.regradeQuestion('r1', 3, { reason: 'typo' });
  await host.shows.regradeQuestion('s1', 3, { reason: 'typo' }, { number: 7 });

  assert.deepEqual(
    node.requests.map(({ method, path }) => `${method} ${path}`),
    [
      'GET /v1/rooms/r1/questions/3/outcome',
      'PUT /v1/rooms/r1/questions/3/regrades/2',
      'PUT /v1/rooms/r1/questions/3/regrades/2',
      'PUT /v1/shows/s1/questions/3/regrades/7',
    ],
  );
});

test('the CSV keeps its byte order mark', async (context) => {
  const body = '\uFEFFplayer_id,rank\r\n"Zoë",1\r\n';
  const node = await startFakeNode(context, () => ({ headers: { 'content-type': 'text/csv; charset=utf-8' }, body }));

  assert.equal(
    await new HostClient({ urls: [node.url], apiKey: 'key', attemptTimeoutMs: 30_000 }).getStandingsCsv('r1'),
    body,
  );
});
