// H3: a consumer that follows its cursor sees each result once, in one order.
import { isDeepStrictEqual } from 'node:util';
import { expectLateWinners, removeLateWinners } from './late-winners.js';
import { computeWinner, getConfirmedJudgements } from './moderation.js';

/** @import {Json} from '../history.js' */
/** @import {Check, Model} from './model.js' */

/** Joins the pages of each scan of a feed route, which starts with a read without a cursor. @param {Model} model */
function getFeedScans(model) {
  /** @type {{route: string, isAudit: boolean, entries: Json[]}[]} */
  const scans = [];
  for (const { path, body, startAt } of model.feedPages) {
    const [route, query] = path.split('?');
    if (!query.includes('after=')) scans.push({ route, isAudit: startAt >= model.auditAt, entries: [] });
    scans.findLast((scan) => scan.route === route)?.entries.push(...(body.events ?? body.rulings));
  }
  return scans;
}

/** @param {Model} model @param {'rulings' | 'events'} kind */
function getFinalScans(model, kind) {
  return getFeedScans(model).filter(
    ({ route, isAudit }) => isAudit && route.endsWith('/events') === (kind === 'events'),
  );
}

/** Returns `[type, question, digest, winner]` of each event. The workload judges a question before it opens the next. @param {Model} model @param {string} roomId */
function computeRoomEvents(model, roomId) {
  const isDeleted = model.getDeletion(roomId).at < Infinity;
  const events = [];
  for (const round of model.ruledRounds.filter((candidate) => candidate.roomId === roomId)) {
    const judgements = getConfirmedJudgements(round);
    for (let count = 0; count <= judgements.length; count++) {
      const winner = computeWinner(round, judgements.slice(0, count));
      events.push(
        isDeleted
          ? ['erased', round.question]
          : [count > 0 ? 'judgement' : 'ruling', round.question, round.ruling.digest, winner],
      );
    }
  }
  if (model.getClosure(roomId).at < Infinity) events.push(['room_closed']);
  if (isDeleted) events.push(['room_deleted']);
  return events.map((fields) => fields.filter(Boolean));
}

/** @type {Check[]} */
export const FEED_CHECKS = [
  {
    name: 'H3 feed_is_complete',
    subject: 'rulings were in the final feed once and in order',
    run(model, expect) {
      const entries = getFinalScans(model, 'rulings').flatMap((scan) => scan.entries);
      for (const { roomId, question, ruling, name } of model.ruledRounds) {
        if (model.getDeletion(roomId).at < Infinity) continue;
        const roomEntries = entries.filter(({ room_id }) => room_id === roomId);
        const index = roomEntries.findLastIndex((entry) => entry.question === question);
        const isEqual = ['digest', 'winner', 'winner_verified', 'close_reason'].every(
          (field) => roomEntries[index]?.[field] === ruling[field],
        );
        expect(index === question - 1 && isEqual, () => name);
      }
    },
  },
  {
    name: 'H3 events_are_complete',
    subject: 'rooms had each ruling, judgement, close and deletion once and in order, at positions without gaps',
    run(model, expect) {
      const scans = getFinalScans(model, 'events');
      for (const { route, entries } of scans) {
        if (entries.some(({ position }, index) => position !== entries[0].position + index))
          expect(false, () => `${route} has a gap`);
      }
      const events = scans.flatMap((scan) => scan.entries);
      for (const roomId of model.roomSettings.keys()) {
        const actual = removeLateWinners(
          model,
          events.filter(({ room_id }) => room_id === roomId),
        ).map(({ type, question, digest, winner }) => [type, question, digest, winner].filter(Boolean));
        expect(
          isDeepStrictEqual(actual, computeRoomEvents(model, roomId)),
          () => `${roomId}: ${actual.map(([type]) => type)}`,
        );
      }
      return `${events.length} events`;
    },
  },
  {
    name: 'H3 feed_is_stable',
    subject: 'entries and events that consumers read across nodes and faults kept their position',
    run(model, expect) {
      const scans = getFeedScans(model);
      // A deletion removes a room's entries, and leaves only the positions of its events.
      const applyDeletions = (/** @type {Json[]} */ entries) =>
        entries.flatMap((entry) => (model.getDeletion(entry.room_id).at < Infinity ? (entry.position ?? []) : entry));
      for (const { route, entries } of scans.filter(({ isAudit }) => !isAudit)) {
        const finalEntries = applyDeletions(scans.find((scan) => scan.isAudit && scan.route === route)?.entries ?? []);
        for (const [index, entry] of applyDeletions(entries).entries()) {
          expect(isDeepStrictEqual(entry, finalEntries[index]), () => `${route} differs at index ${index}`);
        }
      }
    },
  },
  {
    name: 'H4 late_winners_are_reported',
    subject: 'late answers that would have won were in the feed once, and no others',
    run: (model, expect) =>
      expectLateWinners(
        model,
        expect,
        getFinalScans(model, 'events').flatMap((scan) => scan.entries),
      ),
  },
];
