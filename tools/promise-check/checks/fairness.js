// P5 to P7: faults, slow links and pauses cost time, never an honest answer.
import { getFrames, getVerdicts, isExcluded, overlapsInterval } from './model.js';

/** @import {Check, ConnectionRecord, Expect, Model, Round, Turn} from './model.js' */

/** Behaviors whose first stamped answer is the planned one, at the planned time. */
const TIMELY_BEHAVIORS = ['honest', 'duplicate', 'conflict', 'hedge', 'reconnect', 'wrong_stamp'];
/** A voluntary reconnect may lose 1 s on a faulty endpoint, which only a `max_link_delay_ms` of this size covers. */
const RECONNECT_DELAY_MS = 3000;
/** Timer granularity and stalls too short to be recorded. */
const SCHEDULING_MARGIN_MS = 100;
/** The kernel's delivery over loopback, which neither side measures. */
const LOOPBACK_ROUND_TRIP_MS = 5;
const IDLE_DETECTION_MS = 2500;
/** With a ping every 2 s, more connections than this have 4 pings overdue within the shortest injected outage. */
const MAX_IDLE_CONNECTION_COUNT = 15;

/** @param {Model} model @param {Round} round */
function getFaultClass(model, { requestedAt, rulingSeenAt }) {
  const faults = model.faults.filter((fault) => overlapsInterval(fault, requestedAt, rulingSeenAt));
  if (faults.length === 0) return 'none';
  return faults.every(({ action }) => action.includes('pause')) ? 'pause' : 'failure';
}

/**
 * Requires the planned reaction of every honest, seated player in the ranking, even if the prompt never came. A
 * missing one is counted instead of failing if the checker's own stalls or the documented limit of outage detection explain it.
 * @param {Model} model @param {Expect} expect @param {ReturnType<typeof getFaultClass>} faultClass
 */
function expectPlannedAnswers(model, expect, faultClass) {
  const rounds = model.ruledRounds.filter((round) => getFaultClass(model, round) === faultClass);
  let excusedCount = 0;
  let undetectableCount = 0;
  for (const round of rounds) {
    const settings = model.roomSettings.get(round.roomId);
    const lagMs = model.getCheckerLagMs(round.requestedAt, round.rulingSeenAt) + SCHEDULING_MARGIN_MS;
    for (const turn of round.turns.values()) {
      const { plan } = turn;
      if (!plan || !TIMELY_BEHAVIORS.includes(plan.behavior) || !model.isSeated(turn) || isExcluded(turn)) continue;
      if (plan.reactionUs > round.ruling.cutoff_us) continue;
      if (plan.behavior === 'reconnect' && settings.max_link_delay_ms < RECONNECT_DELAY_MS) continue;
      if (changedSession(model, turn)) continue;
      const isRanked = turn.entry?.reaction_us === plan.reactionUs;
      const slackMs = settings.min_allowance_ms - plan.downlinkMs - plan.uplinkMs - lagMs;
      if (!isRanked && slackMs < 0) excusedCount++;
      else if (!isRanked && slackMs < getUndetectableOutageMs(model, turn)) undetectableCount++;
      else expect(isRanked, () => describeLostAnswer(turn));
    }
  }
  return `${rounds.length} rulings; lost: ${excusedCount} to checker lag, ${undetectableCount} to undetectable outages`;
}

/**
 * docs/guarantees.md counts as link delay a client partition of a node with one player, and a brief one of a nearly idle node.
 * @param {Model} model @param {Turn} turn
 */
function getUndetectableOutageMs(model, { round, playerId }) {
  const outages = model.outages.filter((outage) => {
    if (outage.cause !== 'client_partition' || !overlapsInterval(outage, round.requestedAt, round.rulingSeenAt))
      return false;
    const connections = [...model.connections.values()].filter(
      ({ nodeId, frames, close }) =>
        nodeId === outage.nodeId &&
        frames.some(({ frame, at }) => frame.type === 'welcome' && at < outage.startAt) &&
        (close?.at ?? Infinity) > outage.startAt,
    );
    const ownCount = connections.filter(
      (connection) => connection.roomId === round.roomId && connection.playerId === playerId,
    ).length;
    const maxCount = outage.at - outage.startAt <= IDLE_DETECTION_MS ? MAX_IDLE_CONNECTION_COUNT : ownCount;
    return ownCount > 0 && connections.length <= maxCount;
  });
  return outages.reduce((sum, { startAt, at }) => sum + at - Math.max(startAt, round.requestedAt), 0);
}

/** A reload may outlast its question, and the new session then starts the next one late. @param {Model} model @param {Turn} turn */
function changedSession(model, { round, playerId }) {
  return model
    .getSessions(round.roomId, playerId)
    .some((session) => overlapsInterval(session, round.requestedAt, round.rulingSeenAt));
}

/** @param {Turn} turn */
function describeLostAnswer(turn) {
  const outcome =
    getVerdicts(turn)[0]?.frame.reason ?? (getFrames(turn, 'prompt').length > 0 ? 'not ranked' : 'no prompt');
  return `${turn.name}: ${outcome} (${turn.plan?.profile}, ${turn.plan?.behavior}, opened at ${turn.round.requestedAt} ms)`;
}

/** @param {Round} round */
function wasWonByLaterArrival({ turns, ruling }) {
  const getSentAt = (/** @type {Turn} */ turn) => getFrames(turn, 'answer')[0]?.at;
  const winner = turns.get(ruling.winner);
  return (
    winner &&
    [...turns.values()].some((turn) => turn.entry?.rank > winner.entry?.rank && getSentAt(turn) < getSentAt(winner))
  );
}

/** Returns a bound on the round trips that the client caused until `endAt`. @param {ConnectionRecord} connection @param {number} endAt */
function getMaxRoundTripMs({ frames }, endAt) {
  const arrivalTimes = new Map();
  let maxRoundTripMs = 0;
  for (const { frame, at, lagMs = 0 } of frames.filter((event) => event.at <= endAt)) {
    const probeKey = `${frame.id} ${frame.question}`;
    if (['ping', 'prompt'].includes(frame.type)) arrivalTimes.set(probeKey, at - lagMs);
    if (['pong', 'displayed'].includes(frame.type)) {
      maxRoundTripMs = Math.max(maxRoundTripMs, at + lagMs - arrivalTimes.get(probeKey));
    }
  }
  return maxRoundTripMs;
}

/** Returns the prediction of docs/fairness.md for a base of 0 and a peak that has not decayed. @param {number} peakMs */
export function getMaxEstimateMs(peakMs) {
  return 1.5 * peakMs + 48 * Math.max(0, peakMs - 30) + 50;
}

/** @type {Check[]} */
export const FAIRNESS_CHECKS = [
  {
    name: 'P5 every_question_is_ruled',
    subject: 'opened questions got a ruling, and no node exited or failed to recover',
    run(model, expect) {
      for (const { detail, at } of model.failures) expect(false, () => `${detail} at ${at} ms`);
      for (const { ruling, name } of model.openedRounds) expect(ruling, () => `${name} has no ruling`);
      return `${model.faults.length} faults`;
    },
  },
  {
    name: 'P5 failures_lose_no_answer',
    subject: 'planned honest answers were ranked in questions that overlapped a kill, partition or disk loss',
    run: (model, expect) => expectPlannedAnswers(model, expect, 'failure'),
  },
  {
    name: 'P6 slow_links_lose_no_answer',
    subject: 'planned honest answers were ranked in questions without a fault',
    run: (model, expect) =>
      `${expectPlannedAnswers(model, expect, 'none')}; in the whole run ${model.ruledRounds.filter(wasWonByLaterArrival).length} winners arrived after a slower player`,
  },
  {
    name: 'P7 pauses_lose_no_answer',
    subject: 'planned honest answers were ranked in questions that overlapped a pause',
    run: (model, expect) => expectPlannedAnswers(model, expect, 'pause'),
  },
  {
    name: 'P7 pauses_leave_estimates',
    subject: "delay estimates after a pause of the player's node were explained by the client's own round trips",
    run(model, expect) {
      for (const turn of model.turns.filter(({ plan }) => plan?.profile === 'fiber')) {
        const estimateMs = turn.reads.map(({ body }) => body?.evidence?.predicted_delay_ms).find(Number.isFinite);
        const outages = getFrames(turn, 'answer').flatMap(({ connection, at }) =>
          model.outages.filter(
            (outage) => outage.nodeId === connection.nodeId && overlapsInterval(outage, connection.at, at),
          ),
        );
        if (estimateMs === undefined || !outages.some(({ cause }) => cause === 'pause')) continue;
        const peakMs = Math.max(
          ...getFrames(turn, 'answer').map(({ connection }) => getMaxRoundTripMs(connection, turn.round.rulingSeenAt)),
        );
        expect(
          estimateMs <= getMaxEstimateMs(peakMs + LOOPBACK_ROUND_TRIP_MS),
          () => `${turn.name}: predicted_delay_ms ${estimateMs} after round trips of at most ${peakMs} ms`,
        );
      }
    },
  },
];
