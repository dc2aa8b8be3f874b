// Promises of the host API that must also hold under faults.
import { isDeepStrictEqual } from 'node:util';
import { isRetryable } from '../host.js';

/** @import {Check, Model} from './model.js' */

/** Joins the pages of each pass over a partition, which starts with a read without a cursor. @param {Model} model */
function getFeedPasses(model) {
  /** @type {{partition: string, isAudit: boolean, rulings: import('../history.js').Json[]}[]} */
  const passes = [];
  for (const { path, body, startAt } of model.feedPages) {
    const [partition, query] = path.split('?');
    if (!query.includes('after=')) passes.push({ partition, isAudit: startAt >= model.auditAt, rulings: [] });
    passes.findLast((pass) => pass.partition === partition)?.rulings.push(...body.rulings);
  }
  return passes;
}

/** @type {Check[]} */
export const HOST_CHECKS = [
  {
    name: 'H1 one_body_opens',
    subject: 'PUT replies gave at most one 201, 200 for the same body and 409 for another',
    run(model, expect) {
      for (const { puts, body, name } of model.openedRounds) {
        const creation = puts.find(({ status }) => status === 201);
        for (const put of puts.filter(({ status }) => !isRetryable(status))) {
          const successStatus = put === creation ? 201 : 200;
          const expected = isDeepStrictEqual(put.request, body) ? successStatus : 409;
          expect(put.status === expected, () => `${name}: status ${put.status}, expected ${expected}`);
        }
      }
    },
  },
  {
    name: 'H2 feed_is_complete',
    subject: 'rulings were in the final feed once and in order',
    run(model, expect) {
      const entries = getFeedPasses(model).flatMap(({ isAudit, rulings }) => (isAudit ? rulings : []));
      for (const { roomId, question, ruling, name } of model.ruledRounds) {
        const roomEntries = entries.filter(({ room_id }) => room_id === roomId);
        const index = roomEntries.findLastIndex((entry) => entry.question === question);
        const { digest, winner } = roomEntries[index] ?? {};
        expect(index === question - 1 && digest === ruling.digest && winner === ruling.winner, () => name);
      }
    },
  },
  {
    name: 'H2 feed_is_stable',
    subject: 'entries that consumers read across nodes and faults kept their position',
    run(model, expect) {
      const passes = getFeedPasses(model);
      for (const { partition, rulings } of passes.filter(({ isAudit }) => !isAudit)) {
        const finalRulings = passes.find((pass) => pass.isAudit && pass.partition === partition)?.rulings;
        for (const [index, entry] of rulings.entries()) {
          expect(isDeepStrictEqual(entry, finalRulings?.[index]), () => `${partition} differs at index ${index}`);
        }
      }
    },
  },
  {
    name: 'H3 errors_are_problem_documents',
    subject: 'errors had an expected status, a code, a detail and, if retryable, Retry-After',
    run(model, expect) {
      for (const { status, body, contentType, retryAfter, path } of model.requests.filter(
        ({ status }) => status >= 400,
      )) {
        const isExpected = isRetryable(status)
          ? retryAfter
          : [404, 409].includes(status) && !path.includes('replica=local') && path.includes('/questions/');
        expect(
          isExpected && contentType?.startsWith('application/problem+json') && body.code && body.detail,
          () => `${path}: ${status} ${JSON.stringify(body)}`,
        );
      }
    },
  },
];
