import { HostApiError } from '../../host-client/errors.js';

/** @type {Record<string, string | undefined>} By the host API's error code. */
const EXPLANATIONS = {
  unreachable: 'No response from the server. Check your network connection, then try again.',
  invalid_response: 'The reply did not come from Fairbuzz. A proxy in front of it may be failing.',
  unavailable: 'The service is unavailable at the moment. Try again in a few seconds.',
  overloaded: 'The service is busy. Try again in a few seconds.',
  internal_error: 'The server failed unexpectedly. Its log has the cause.',
  unauthorized: 'The server rejected the API key.',
  read_only_key: 'This API key is read-only. To make changes, sign out and use a key with write access.',
  room_not_found: 'This room does not exist. Check the address, or choose a room from the list.',
  room_deleted: 'This room has been deleted.',
  room_closed: 'This room is closed, and its results are final.',
  room_read_only:
    'This room predates a restore or a recovery and takes no more players or questions. Create a new room to play.',
  not_in_backup: 'This data is missing, because the cluster was restored from an older backup.',
  data_may_be_lost: 'This data is missing, and may have been lost when the cluster was recovered from failed disks.',
  body_differs: 'Another question opened first. This one was not sent, and is still in the form.',
  previous_question_open: 'The previous question is still open. Wait for its result, or void it.',
  question_open: 'A question is still open. Wait for its result, or void it.',
  ruling_unreleased: 'The players have not seen the last result yet. Release it first.',
  regrade_conflict: 'Another host has regraded this question meanwhile. Cancel, and check the result.',
  upgrade_incomplete: 'The service is being upgraded. Try again when every node runs the new release.',
  player_not_found: 'That player took no part in this question.',
  too_many_judgements: 'This question has reached the limit of disqualifications. Void it instead.',
  too_large: 'The question is too long. Shorten its text or remove some choices.',
};

/** The API key, the room's state or an unfinished upgrade can rule out one panel, and leave the others usable. */
const UNAVAILABLE_FEATURE_CODES = [
  'read_only_key',
  'missing_scope',
  'room_closed',
  'room_read_only',
  'upgrade_incomplete',
];

/** A write whose outcome is unknown. Its message says what the user can do. */
export class UnconfirmedWriteError extends Error {}

/**
 * Returns a sentence for a person who does not know the API.
 * @param {unknown} error
 */
export function describeError(error) {
  if (error instanceof HostApiError) return EXPLANATIONS[error.code] ?? `The server refused this: ${error.detail}.`;
  return error instanceof Error ? error.message : String(error);
}

/**
 * Returns whether `error` reports an outage, which a later success makes obsolete.
 * @param {unknown} error
 */
export function isTransientError(error) {
  if (error instanceof UnconfirmedWriteError) return true;
  return error instanceof HostApiError && (error.status === 0 || error.status === 429 || error.status > 500);
}

/**
 * Returns whether a write that failed with `error` may have taken effect.
 * @param {unknown} error
 */
export function isOutcomeUnknown(error) {
  return (
    isTransientError(error) ||
    (error instanceof HostApiError && ['internal_error', 'invalid_response'].includes(error.code))
  );
}

/** @param {unknown} error */
export function ignoreUnavailableFeature(error) {
  if (error instanceof HostApiError && UNAVAILABLE_FEATURE_CODES.includes(error.code)) return undefined;
  throw error;
}
