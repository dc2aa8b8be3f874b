// Promises of the player protocol that must also hold under faults.
import { isDeepStrictEqual } from 'node:util';
import { getFrames, isExcluded, overlapsInterval, RECONNECT_ALLOWANCE_MS } from './model.js';

/** @import {Check, ConnectionRecord, Expect, Model} from './model.js' */

const ANSWER_FRAME_TIMEOUT_MS = 500;
/** The frames that follow a welcome arrive within this time. */
const REPLAY_TIMEOUT_MS = 2000;
/** After a reconnect, the rulings of this many earlier questions may precede the latest one, in order. */
const MAX_MISSED_RULING_COUNT = 8;
const JOIN_TIMEOUT_MS = 10_000;
/** These faults separate no gateway from its primary. */
const CLIENT_SIDE_ACTIONS = ['stall_clients', 'reset_clients', 'client_partition', 'proxy_pause', 'proxy_kill'];
/** These faults involve more nodes than their target. */
const MULTI_NODE_ACTIONS = [
  'rolling_restart',
  'overload',
  'kill_all',
  'pause_all',
  'split_partition',
  'connection_resets',
  'stale_majority',
  'external',
];
/** The workload reads each room's primary within this time before a fault. */
const MAX_PRIMARY_AGE_MS = 1000;

/**
 * A gateway that has lost the primary sends no frames. Returns whether a fault can explain a wait from `fromAt` to `endAt`.
 * @param {Model} model @param {ConnectionRecord} connection @param {number} fromAt @param {number} dueAt @param {number} endAt
 */
function mayHaveLostPrimary(model, connection, fromAt, dueAt, endAt) {
  if (!model.faults.some((fault) => overlapsInterval(fault, endAt - RECONNECT_ALLOWANCE_MS, endAt))) return false;
  return model.faults.some(({ action, nodeId, startAt, at }) => {
    if (CLIENT_SIDE_ACTIONS.includes(action) || dueAt <= startAt || fromAt >= at) return false;
    const reads = model.roomReads.filter(
      (read) => read.body.room_id === connection.roomId && read.at > startAt - MAX_PRIMARY_AGE_MS,
    );
    const primaries = new Set(
      reads.filter((_, index) => !(reads[index - 1]?.at > endAt)).map(({ body }) => body.primary),
    );
    const keptPrimary = reads[0]?.at <= startAt && primaries.size === 1 && !primaries.has(nodeId);
    return !keptPrimary || MULTI_NODE_ACTIONS.includes(action) || connection.nodeId === nodeId;
  });
}

/**
 * Expects a frame within a timeout after each frame for which `getTimeoutMs` returns one, unless the node was paused,
 * killed, or cut off from its players or the primary. Returns the longest wait as evidence.
 * @param {Model} model @param {Expect} expect
 * @param {(event: import('../history.js').FrameEvent, nextMs?: number) => number | undefined} getTimeoutMs
 */
function expectTimelyFrames(model, expect, getTimeoutMs) {
  let maxWaitMs = 0;
  let lateCount = 0;
  for (const connection of model.connections.values()) {
    const { frames, close, nodeId, connectionId } = connection;
    let nextMs;
    for (const [index, event] of frames.entries()) {
      nextMs = event.frame.next_ms ?? nextMs;
      const timeoutMs = getTimeoutMs(event, nextMs);
      let nextIndex = index + 1;
      while (frames[nextIndex]?.kind === 'sent') nextIndex++;
      const endAt = (frames[nextIndex] ?? close ?? event).at;
      if (timeoutMs === undefined || model.hasOutage(nodeId, event.at, endAt)) continue;
      if (endAt > event.at + timeoutMs && mayHaveLostPrimary(model, connection, event.at, event.at + timeoutMs, endAt))
        continue;
      const rawWaitMs = endAt - event.at;
      let waitMs = Math.round(
        rawWaitMs - (rawWaitMs > maxWaitMs || rawWaitMs > timeoutMs ? model.getCheckerLagMs(event.at, endAt) : 0),
      );
      if (waitMs > timeoutMs) {
        lateCount++;
        waitMs -= Math.round(model.getStarvationMs(nodeId, event.at, endAt));
      }
      maxWaitMs = Math.max(maxWaitMs, waitMs);
      expect(
        waitMs <= timeoutMs,
        () => `connection ${connectionId} to ${nodeId} waited ${waitMs} ms from ${event.at} ms`,
      );
    }
  }
  return `the longest wait was ${maxWaitMs} ms, after subtracting CPU starvation from ${lateCount}`;
}

/** @param {Model} model @param {ConnectionRecord} connection @param {number} at */
function wasReplaced(model, { roomId, playerId, sessionId }, at) {
  return model.getSessions(roomId, playerId).findLast(({ startAt }) => startAt <= at)?.sessionId !== sessionId;
}

/** A stalled checker or a paused proxy can be this late. @param {Model} model @param {ConnectionRecord} connection @param {number} closedAt */
function missedJoinTimeout(model, { at, frames }, closedAt) {
  const join = frames.find(({ frame }) => frame.type === 'join');
  const sentAt = join ? join.at + (join.lagMs ?? 0) : closedAt;
  const proxyPause = model.outages.find(
    (outage) => outage.cause === 'proxy' && overlapsInterval(outage, sentAt, closedAt),
  );
  return (proxyPause?.at ?? sentAt) - at > JOIN_TIMEOUT_MS && frames.every(({ kind }) => kind === 'sent');
}

/** @type {Check[]} */
export const CONNECTION_CHECKS = [
  {
    name: 'C1 prompts_match_questions',
    subject: 'prompts had the accepted body and the right eligibility, and no correct choice',
    run(model, expect) {
      for (const participation of model.participations) {
        const { prompt, answer_window_ms, correct_choices = [] } = participation.round.body;
        for (const { frame } of getFrames(participation, 'prompt')) {
          const text = JSON.stringify(frame);
          const isEqual = isDeepStrictEqual(
            [frame.prompt, frame.answer_window_ms, frame.eligible === false],
            [prompt, answer_window_ms, isExcluded(participation)],
          );
          expect(
            isEqual && !correct_choices.some((/** @type {string} */ choice) => text.includes(choice)),
            () => `${participation.name}: ${text}`,
          );
        }
      }
    },
  },
  {
    name: 'C2 elapsed_time',
    subject:
      "prompts had elapsed_us only for a new session, always after a prompted one, and within the question's age",
    run(model, expect) {
      for (const participation of model.participations) {
        const { roomId, requestedAt, openSeenAt } = participation.round;
        const sessions = model.getSessions(roomId, participation.playerId);
        for (const { frame, connection, at } of getFrames(participation, 'prompt')) {
          const [session] = sessions.filter(({ sessionId }) => sessionId === connection.sessionId);
          const followsPromptedSession = getFrames(participation, 'prompt').some(
            (earlier) => earlier.at < at && earlier.connection.sessionId !== connection.sessionId,
          );
          expect(
            frame.elapsed_us === undefined
              ? session.startAt <= openSeenAt || !followsPromptedSession
              : session.at >= requestedAt && frame.elapsed_us <= (at - requestedAt) * 1000,
            () => `${participation.name}: elapsed_us ${frame.elapsed_us} at ${at} ms`,
          );
        }
      }
    },
  },
  {
    name: 'C3 rulings_reach_players',
    subject: 'rulings reached a player who stayed connected, or followed a welcome',
    run(model, expect) {
      for (const connection of model.connections.values()) {
        const { frames, roomId, playerId, connectionId } = connection;
        const welcomedAt = frames.find(({ frame }) => frame.type === 'welcome')?.at ?? Infinity;
        const received = frames.filter(({ kind }) => kind === 'received');
        // An idle standby gets no rulings, and a promoted one only those that its session may lack.
        const isStandby = frames.some(({ frame }) => frame.type === 'join' && frame.standby);
        const lastPrompt = received.findLast(({ frame }) => frame.type === 'prompt')?.frame.question ?? 0;
        const questions = received.filter(({ frame }) => frame.type === 'ruling').map(({ frame }) => frame.question);
        for (let round = model.getRound(roomId, 1); round.ruling; round = model.getRound(roomId, round.question + 1)) {
          const { question, requestedAt, rulingSeenAt, name } = round;
          const participation = round.participations.get(playerId);
          if (!participation || !model.isSeated(participation)) continue;
          const wasLatest =
            rulingSeenAt < connection.at && model.getRound(roomId, question + 1).rulingSeenAt >= connection.at;
          if (wasLatest && !isStandby && received.some(({ at }) => at > welcomedAt + REPLAY_TIMEOUT_MS)) {
            const index = questions.findIndex((replayed) => replayed >= question);
            const missed = questions.slice(0, Math.max(0, index));
            expect(
              index >= 0 &&
                missed.every(
                  (replayed, offset) =>
                    replayed >= question - MAX_MISSED_RULING_COUNT && replayed < questions[offset + 1],
                ),
              () => `${name} did not follow the welcome of connection ${connectionId}`,
            );
          } else if ((welcomedAt < requestedAt || wasLatest) && question < lastPrompt) {
            // A stalled gateway may skip a ruling that a hedged connection has delivered.
            expect(getFrames(participation, 'ruling').length > 0, () => `${participation.name} got no ruling`);
          }
        }
      }
    },
  },
  {
    name: 'C4 close_codes',
    subject:
      'connections got no error frame, 4001 only after a ban or close, 4003 only after a reload, and 4004 only for an overdue join',
    run(model, expect) {
      for (const connection of model.connections.values()) {
        const { close, frames, connectionId, roomId, playerId } = connection;
        const isAllowed =
          !close ||
          close.byClient ||
          (close.code === 4001 && close.reason === 'banned' && model.getBan(roomId, playerId).startAt < close.at) ||
          (close.code === 4001 && close.reason === 'room_closed' && model.getClosure(roomId).startAt < close.at) ||
          [1001, 1006, 4002].includes(close.code) ||
          (close.code === 4004 && missedJoinTimeout(model, connection, close.at)) ||
          (close.code === 4003 && wasReplaced(model, connection, close.at));
        expect(
          isAllowed && frames.every(({ frame }) => frame.type !== 'error'),
          () => `connection ${connectionId}: close code ${close?.code} (${close?.reason}) or an error frame`,
        );
      }
    },
  },
  {
    name: 'C5 frame_gap',
    subject: 'gaps between frames were within next_ms',
    run: (model, expect) =>
      expectTimelyFrames(model, expect, ({ kind }, nextMs) => (kind === 'received' ? nextMs : undefined)),
  },
  {
    name: 'C5 frame_after_answer',
    subject: `answers were followed by a frame within ${ANSWER_FRAME_TIMEOUT_MS} ms`,
    run: (model, expect) =>
      expectTimelyFrames(model, expect, ({ frame }) => (frame.type === 'answer' ? ANSWER_FRAME_TIMEOUT_MS : undefined)),
  },
];
