// Promises of the host API that must also hold under faults.
import { isDeepStrictEqual } from 'node:util';
import { isRetryable } from '../host.js';

/** @import {Check} from './model.js' */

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
    name: 'H2 errors_are_problem_documents',
    subject: 'errors had an expected status, a code, a detail and, if retryable, Retry-After',
    run(model, expect) {
      for (const { status, body, contentType, retryAfter, path, at } of model.requests.filter(
        ({ status }) => status >= 400,
      )) {
        const isExpected = isRetryable(status)
          ? retryAfter
          : status === 410
            ? model.getDeletion(path.split('/')[3]).startAt < at
            : [404, 409].includes(status) &&
              !path.includes('replica=local') &&
              /\/questions\/|fencing_token=/.test(path);
        expect(
          isExpected && contentType?.startsWith('application/problem+json') && body.code && body.detail,
          () => `${path}: ${status} ${JSON.stringify(body)}`,
        );
      }
    },
  },
];
