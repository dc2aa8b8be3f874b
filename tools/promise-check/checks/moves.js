// M1 and M2: moving a player to another node costs neither an answer nor the old connection.
import { expectPlannedAnswers } from './fairness.js';
import { overlapsInterval, RECONNECT_ALLOWANCE_MS } from './model.js';

/** @import {Check, Model} from './model.js' */

/** @param {Model} model */
function listMoves(model) {
  return [...model.connections.values()].flatMap((connection) => {
    const move = connection.frames.find(({ frame }) => frame.type === 'move');
    return move ? { connection, at: move.at } : [];
  });
}

/** @type {Check[]} */
export const MOVE_CHECKS = [
  {
    name: 'M1 moves_lose_no_answer',
    subject: "planned honest answers were ranked in questions during or just after their player's move",
    run(model, expect) {
      const moves = listMoves(model);
      expectPlannedAnswers(
        model,
        expect,
        model.ruledRounds,
        ({ round, playerId }, reactionUs) =>
          reactionUs <= round.ruling.cutoff_us &&
          moves.some(
            ({ connection, at }) =>
              at > round.requestedAt - RECONNECT_ALLOWANCE_MS &&
              at < round.rulingSeenAt &&
              connection.roomId === round.roomId &&
              connection.playerId === playerId,
          ),
      );
      return `${moves.length} moves`;
    },
  },
  {
    name: 'M2 moved_connections_stay_open',
    subject: 'moved connections were ended only by their client, a fault, a ban, a close or a reload',
    run(model, expect) {
      for (const { connection, at } of listMoves(model)) {
        const { close, connectionId } = connection;
        expect(
          !close ||
            close.byClient ||
            [4001, 4003].includes(close.code) ||
            model.faults.some((fault) => overlapsInterval(fault, at, close.at)),
          () => `connection ${connectionId}: close code ${close?.code} after a move at ${at} ms`,
        );
      }
    },
  },
];
