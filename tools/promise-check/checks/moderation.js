// Judgements, bans, closing and deletion take effect once, durably, and for every later request.
import { isDeepStrictEqual } from 'node:util';
import { isRetryable } from '../host.js';
import { PRIVATE_REASON } from '../moderation.js';
import { getFrames } from './model.js';
import { getContenders } from './rulings.js';

/** @import {Json} from '../history.js' */
/** @import {Check, Round} from './model.js' */

/** @param {Round} round @param {Json[]} judgements @returns {string | null} */
export function computeWinner(round, judgements) {
  if (round.ruling.close_reason === 'voided') return null;
  const isRemoved = (/** @type {Json} */ entry) =>
    judgements.some(({ kind, player_id }) => kind === 'void' || player_id === entry.player_id);
  return getContenders(round).find((entry) => !isRemoved(entry))?.player_id ?? null;
}

/** @param {Json} judgement */
export function summarizeJudgement({ sequence, kind, player_id, reason }) {
  return [sequence, kind, player_id ?? null, reason];
}

/** Returns the judgements that hosts were told of before `endAt`, by sequence number. @param {Round} round @returns {Json[]} */
export function getConfirmedJudgements({ judgementPuts }, endAt = Infinity) {
  const bodies = judgementPuts
    .filter(({ status, at }) => [200, 201].includes(status) && at < endAt)
    .map(({ body }) => body);
  const distinctBodies = new Map(bodies.map((body) => [`${summarizeJudgement(body)}`, body])).values();
  return [...distinctBodies].sort((first, second) => first.sequence - second.sequence);
}

/** @type {Check[]} */
export const MODERATION_CHECKS = [
  {
    name: 'J1 judgements_apply_once',
    subject: 'judgements had one sequence number and reason, despite racing hosts and retries',
    run(model, expect) {
      for (const round of model.ruledRounds) {
        const judgements = getConfirmedJudgements(round);
        for (const [index, { sequence, kind, player_id }] of judgements.entries()) {
          const firstIndex = judgements.findIndex((other) => other.kind === kind && other.player_id === player_id);
          const route = kind === 'void' ? '/void' : `/disqualifications/${encodeURIComponent(player_id)}`;
          const puts = round.judgementPuts.filter(({ path }) => path.endsWith(route));
          const isCreatedOnce = puts.length > 0 && puts.filter(({ status }) => status === 201).length <= 1;
          expect(
            sequence === index + 1 && firstIndex === index && isCreatedOnce,
            () => `${round.name}: sequence ${sequence}`,
          );
        }
        if (round.ruling.close_reason !== 'voided') continue;
        const wasRequested = round.judgementPuts.some(
          ({ path, startAt }) => path.endsWith('/void') && startAt < round.rulingSeenAt,
        );
        expect(wasRequested && round.ruling.ranked_count === 0, () => `${round.name}: close_reason voided`);
      }
    },
  },
  {
    name: 'J2 outcomes_follow_judgements',
    subject: 'outcomes on the route and in frames had every confirmed judgement and the resulting winner',
    run(model, expect) {
      for (const round of model.ruledRounds) {
        const judgements = getConfirmedJudgements(round);
        for (const { body, startAt } of round.outcomeReads.filter(({ status }) => status === 200)) {
          const expected = judgements.slice(0, body.judgements.length);
          expect(
            isDeepStrictEqual(body.judgements.map(summarizeJudgement), expected.map(summarizeJudgement)) &&
              getConfirmedJudgements(round, startAt).every(({ sequence }) => sequence <= expected.length) &&
              body.winner === computeWinner(round, expected) &&
              body.digest === round.ruling.digest,
            () => `${round.name}: ${JSON.stringify(body)}`,
          );
        }
        for (const { frame } of [...round.participations.values()].flatMap((item) => getFrames(item, 'outcome'))) {
          expect(
            frame.judgement_count <= judgements.length &&
              frame.winner === computeWinner(round, judgements.slice(0, frame.judgement_count)),
            () => `${round.name}: ${JSON.stringify(frame)}`,
          );
        }
      }
    },
  },
  {
    name: 'J3 reasons_are_private',
    subject: 'connections received no reason of a judgement or ban',
    run(model, expect) {
      for (const connection of model.connections.values()) {
        expect(!JSON.stringify(connection).includes(PRIVATE_REASON), () => `connection ${connection.connectionId}`);
      }
    },
  },
  {
    name: 'R1 bans_hold',
    subject: 'joins and questions that began after a ban gave that player no welcome, prompt or rank',
    run(model, expect) {
      for (const { roomId, playerId, at, frames, connectionId } of model.connections.values()) {
        if (at < model.getBan(roomId, playerId).at) continue;
        expect(!frames.some(({ frame }) => frame.type === 'welcome'), () => `connection ${connectionId} got a welcome`);
      }
      for (const participation of model.participations) {
        const { round, playerId, entry, name } = participation;
        if (round.requestedAt < model.getBan(round.roomId, playerId).at) continue;
        expect(!entry && getFrames(participation, 'prompt').length === 0, () => name);
      }
    },
  },
  {
    name: 'R2 closed_rooms_are_final',
    subject: 'questions, judgements and joins that began after a close had no effect',
    run(model, expect) {
      for (const { method, path, startAt, status } of model.requests) {
        if (method !== 'PUT' || isRetryable(status) || startAt < model.getClosure(path.split('/')[3]).at) continue;
        expect(status === 409 || (status === 200 && path.endsWith('/void')), () => `${path}: status ${status}`);
      }
      for (const round of model.ruledRounds) {
        const finalCount = getConfirmedJudgements(round, model.getClosure(round.roomId).at).length;
        if (getConfirmedJudgements(round).length > finalCount)
          expect(false, () => `${round.name} was judged after the close`);
      }
      for (const { roomId, at, frames, connectionId } of model.connections.values()) {
        if (at < model.getClosure(roomId).at) continue;
        expect(!frames.some(({ frame }) => frame.type === 'welcome'), () => `connection ${connectionId} got a welcome`);
      }
    },
  },
  {
    name: 'R3 deleted_rooms_stay_deleted',
    subject: 'requests that began after a deletion got 410, and no feed page had its results',
    run(model, expect) {
      for (const { path, startAt, status, nodeId } of model.requests) {
        if (isRetryable(status) || startAt < model.getDeletion(path.split('/')[3]).at) continue;
        expect(status === 410, () => `${path}: status ${status} from ${nodeId} at ${startAt} ms`);
      }
      for (const { body, startAt, path, nodeId } of model.feedPages) {
        for (const { room_id, digest } of body.events ?? body.rulings) {
          if (digest && startAt > model.getDeletion(room_id).at)
            expect(false, () => `${path} from ${nodeId} at ${startAt} ms has ${room_id}`);
        }
      }
    },
  },
  {
    name: 'R4 stale_writes_are_fenced',
    subject: 'bans whose fencing_token preceded a confirmed unban got 409',
    run(model, expect) {
      for (const { path, status, body } of model.requests) {
        // The workload sends a token only with a stale ban. C4 and P6 detect one that takes effect nevertheless.
        if (!path.includes('fencing_token=') || isRetryable(status)) continue;
        expect(status === 409 && body.code === 'stale_fencing_token', () => `${path}: status ${status}`);
      }
    },
  },
];
