// The calls for regrades and standings, which are equal for rooms and shows.
import { addIdempotencyKey, callApi, formatPath } from './requests.js';
/** @import { RegradeRequest } from './api-types.js' */
/** @import { RequestSender } from './requests.js' */
/** @import { CallOptions } from './transport.js' */

/** Excel reads UTF-8 only after this character, which `fetch` removes. */
const BYTE_ORDER_MARK = '\uFEFF';

/**
 * @typedef {CallOptions & {number?: number}} RegradeOptions `number` counts the question's regrades from 1. With it, a
 *   repeated call has no effect, and another host's regrade causes `regrade_conflict`. Default: the next number.
 */

/**
 * @param {RequestSender} sender
 * @param {string} questionPath
 * @param {RegradeRequest} body
 * @param {RegradeOptions} [options]
 */
export async function sendRegrade(sender, questionPath, body, { number, ...options } = {}) {
  if (number === undefined) {
    /** @type {{judgements: {kind: string}[]}} */
    const { judgements } = await callApi(sender, 'GET', `${questionPath}/outcome`, options);
    number = judgements.filter(({ kind }) => kind === 'regrade').length + 1;
  }
  return callApi(sender, 'PUT', questionPath + formatPath`/regrades/${number}`, addIdempotencyKey(options), body);
}

/**
 * @param {RequestSender} sender
 * @param {string} path
 * @param {CallOptions} [options]
 */
export async function readCsv(sender, path, options) {
  return BYTE_ORDER_MARK + (await callApi(sender, 'GET', path, options));
}
