export const ANSWER_WINDOW_MS = 15_000;
export const ROUND_INTERVAL_MS = 20_000;
export const CORRECT_CHOICE = 'correct';

/** Each room has this player, who never departs and always answers. Their frames date the room's events. */
export const STAYING_PLAYER_ID = 'player-0';

/** Returns the milliseconds of a monotonic clock that all processes of the machine share. */
export function readSharedClock() {
  return Number(process.hrtime.bigint() / 1000n) / 1000;
}
