// P7: a pause of a node enters no delay estimate. Players whose node never paused are the control group.
import { getFrames, overlapsInterval } from './model.js';

/** @import {Check, ConnectionRecord, Model} from './model.js' */

/** Links with round trips up to this are compared, so their estimates may differ by as much. A pause lasts 200 ms or more. */
const MAX_PEAK_MS = 30;
/** A larger error could flag an honest winner. */
const USUAL_ROUND_TRIP_TOLERANCE_MS = 50;
/** A connection on the slowest link has joined and answered several pings within this time. */
const SAMPLING_DURATION_MS = 10_000;

/** @param {Model} model @param {ConnectionRecord} connection @param {string} cause @param {number} endAt */
function listOutages(model, { nodeId, at }, cause, endAt) {
  return model.outages.filter(
    (outage) => outage.cause === cause && outage.nodeId === nodeId && overlapsInterval(outage, at, endAt),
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

/** Returns the evidence of each fiber player who answered on one connection. @param {Model} model */
function getSamples(model) {
  return model.participations.flatMap((participation) => {
    const { name, plan, reads, round } = participation;
    const estimateMs = reads.map(({ body }) => body?.evidence?.predicted_delay_ms).find(Number.isFinite);
    const [answer, ...copies] = getFrames(participation, 'answer');
    if (
      plan?.profile !== 'fiber' ||
      !estimateMs ||
      !answer ||
      copies.some((copy) => copy.connection !== answer.connection)
    )
      return [];
    const { connection } = answer;
    const wasPaused = listOutages(model, connection, 'pause', round.rulingSeenAt).length > 0;
    // A paused proxy is a slow link, whose delay the client's record lacks.
    const hasProxyDelay = listOutages(model, connection, 'proxy', round.rulingSeenAt).length > 0;
    return hasProxyDelay
      ? []
      : { name, estimateMs, wasPaused, peakMs: getMaxRoundTripMs(connection, round.rulingSeenAt) };
  });
}

/** @type {Check[]} */
export const ESTIMATE_CHECKS = [
  {
    name: 'P7 pauses_leave_estimates',
    subject: "delay estimates after a pause of the player's node were no higher than on equal links without one",
    run(model, expect) {
      const samples = getSamples(model).filter(({ peakMs }) => peakMs <= MAX_PEAK_MS);
      const controlEstimatesMs = samples
        .filter(({ wasPaused }) => !wasPaused)
        .map(({ estimateMs }) => estimateMs)
        .sort((first, second) => first - second);
      const medianMs = controlEstimatesMs[controlEstimatesMs.length >> 1];
      if (medianMs === undefined) return;
      for (const { name, estimateMs } of samples.filter(({ wasPaused }) => wasPaused)) {
        expect(estimateMs <= medianMs + MAX_PEAK_MS, () => `${name}: predicted_delay_ms ${estimateMs}`);
      }
      return `the median without a pause was ${medianMs} ms`;
    },
  },
  {
    name: 'P7 pauses_leave_usual_round_trips',
    subject: "usual round trips of steady links matched the link after a pause of the player's node",
    run(model, expect) {
      for (const participation of model.participations) {
        const { name, plan, reads, round } = participation;
        const usualMs = reads.map(({ body }) => body?.evidence?.usual_round_trip_us / 1000).find(Number.isFinite);
        if (plan?.profile !== 'steady_slow' || usualMs === undefined) continue;
        const connections = getFrames(participation, 'answer').map(({ connection }) => connection);
        const wasPausedAfterSampling = (/** @type {ConnectionRecord} */ connection) =>
          listOutages(model, connection, 'pause', round.requestedAt)[0]?.startAt > connection.at + SAMPLING_DURATION_MS;
        if (!connections.every(wasPausedAfterSampling)) continue;
        const errorMs = Math.abs(usualMs - plan.downlinkMs - plan.uplinkMs);
        expect(errorMs <= USUAL_ROUND_TRIP_TOLERANCE_MS, () => `${name}: usual round trip ${usualMs} ms`);
      }
    },
  },
];
