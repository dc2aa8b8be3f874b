export const CLOSE_CODE_LEAVE = 1000;
export const CLOSE_CODE_ABNORMAL = 1006;
export const CLOSE_CODE_TOO_LARGE = 1009;
export const CLOSE_CODE_SURPLUS = 4000;
export const CLOSE_CODE_UNAUTHORIZED = 4001;
export const CLOSE_CODE_TRY_NEXT_ENDPOINT = 4002;
export const CLOSE_CODE_REPLACED = 4003;
/** Unlike the browser's own 1001, no proxy sends it. */
export const CLOSE_CODE_SESSION_ENDED = 4005;
