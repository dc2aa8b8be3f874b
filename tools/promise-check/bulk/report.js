/**
 * What the staying player of a room saw of one question, and what the host read afterwards.
 * @typedef {object} RoomQuestion
 * @property {string} room_id
 * @property {number} question
 * @property {number} [promptAt]
 * @property {number} [receiptAt]
 * @property {number} [rulingAt]
 * @property {boolean} [mayFollowReveal] Of that player's answer.
 * @property {boolean} [winnerVerified] Absent without a winner.
 */

/**
 * @typedef {object} Round
 * @property {number} calledAt
 * @property {boolean} hasKill
 * @property {{room_id: string, question: number, status: number}[]} results
 */

const MAX_OPENING_DELAY_MS = 2000;

/** A reveal can truly precede an answer whose receipt is this close to it, since the service knows only bounds. */
const REVEAL_TOLERANCE_MS = 1000;

/** @param {number[]} values @param {number} fraction */
function computeQuantile(values, fraction) {
  const sorted = values.toSorted((first, second) => first - second);
  return Math.round(sorted[Math.max(0, Math.ceil(sorted.length * fraction) - 1)]);
}

/**
 * A room is punctual if its player had the previous ruling when the host made the call.
 * @param {Round} round
 * @param {(roomId: string, question: number) => RoomQuestion | undefined} findQuestion
 */
export function summarizeRound({ calledAt, hasKill, results }, findQuestion) {
  const rooms = results.map(({ room_id, question, status }) => ({
    ...(status < 300 ? findQuestion(room_id, question) : undefined),
    isPunctual: question === 1 || (findQuestion(room_id, question - 1)?.rulingAt ?? Infinity) <= calledAt,
  }));
  const firstRevealAt = Math.min(...rooms.map(({ rulingAt }) => rulingAt ?? Infinity));
  const punctualRooms = rooms.filter(({ isPunctual }) => isPunctual);
  const delays = punctualRooms.map(({ promptAt }) => (promptAt ?? Infinity) - calledAt);
  return {
    kill: hasKill,
    punctual: punctualRooms.length,
    p50_ms: computeQuantile(delays, 0.5),
    max_ms: computeQuantile(delays, 1),
    late: delays.filter((delayMs) => delayMs > MAX_OPENING_DELAY_MS).length,
    false_reveals: punctualRooms.filter(
      ({ mayFollowReveal, receiptAt }) =>
        mayFollowReveal && (receiptAt ?? Infinity) < firstRevealAt - REVEAL_TOLERANCE_MS,
    ).length,
    wins: rooms.filter(({ winnerVerified }) => winnerVerified !== undefined).length,
    verified: rooms.filter(({ winnerVerified }) => winnerVerified).length,
  };
}

/**
 * Prints a line for each round and the totals, and returns whether the run passed.
 * @param {string} label
 * @param {ReturnType<typeof summarizeRound>[]} summaries
 */
export function printReport(label, summaries) {
  console.log(['round', ...Object.keys(summaries[0])].join(' '));
  summaries.forEach((summary, index) => console.log([index + 1, ...Object.values(summary)].join(' ')));
  const sumRounds = (/** @type {(summary: (typeof summaries)[0]) => number} */ getCount) =>
    summaries.reduce((sum, summary) => sum + getCount(summary), 0);
  const lateCount = sumRounds(({ kill, late }) => (kill ? 0 : late));
  const falseRevealCount = sumRounds(({ false_reveals }) => false_reveals);
  const [verifiedCount, winCount] = [sumRounds(({ verified }) => verified), sumRounds(({ wins }) => wins)];
  const hasPassed = lateCount === 0 && falseRevealCount === 0 && summaries.every(({ wins }) => wins > 0);
  console.log(
    `${hasPassed ? 'PASSED' : 'FAILED'} ${label}: late=${lateCount} false_reveals=${falseRevealCount} ` +
      `verified=${verifiedCount} of ${winCount} (${((100 * verifiedCount) / winCount).toFixed(2)}%)`,
  );
  return hasPassed;
}
