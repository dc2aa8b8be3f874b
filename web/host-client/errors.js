/** A problem document from the host API, or the absence of any response. */
export class HostApiError extends Error {
  name = 'HostApiError';

  /**
   * @param {string} request The method and path.
   * @param {{status: number, code: string, detail: string, resume_cursor?: string}} problem
   * @param {ErrorOptions} [options]
   */
  constructor(request, { status, code, detail, resume_cursor: resumeCursor }, options) {
    super(`${request} failed with status=${status} code=${code}: ${detail}`, options);
    /** The HTTP status, or 0 if no node responded. */
    this.status = status;
    /** The API's error code, `unreachable`, or `invalid_response` if the response did not come from the API. */
    this.code = code;
    this.detail = detail;
    /** If a feed cursor is newer than a restored backup, the cursor that the events since the restore follow. */
    this.resumeCursor = resumeCursor;
  }
}

/** A certificate or ruling is malformed, altered, or not signed by a trusted key. */
export class VerificationError extends Error {
  name = 'VerificationError';
}

/**
 * @param {unknown} error
 * @param {string} code
 */
export function hasErrorCode(error, code) {
  return error instanceof HostApiError && error.code === code;
}
