// What a player does between a prompt and its ruling.
import { readClock, sleep } from './time.js';

/** @typedef {import('./player.js').Player} Player @typedef {import('./player.js').Turn} Turn */

/** @param {Turn} turn @param {object} [overrides] */
function createAnswer({ prompt, plan }, overrides) {
  const { question, stamp, elapsed_us = 0 } = prompt;
  return {
    type: 'answer',
    question,
    stamp,
    reaction_us: plan.reactionUs + elapsed_us,
    choice: plan.choice,
    ...overrides,
  };
}

/**
 * Submits `answers` at the planned reaction time, or a pass if the cutoff comes first.
 * @param {Player} player @param {Turn} turn @param {object[]} answers
 */
async function submitAfterReaction(player, turn, answers = [createAnswer(turn)]) {
  const getCutoffUs = () => turn.cutoffUs - (turn.prompt.elapsed_us ?? 0);
  const getRemainingMs = () => turn.displayedAt + Math.min(turn.plan.reactionUs, getCutoffUs()) / 1000 - readClock();
  while (getRemainingMs() > 0) await sleep(Math.min(100, getRemainingMs()));
  if (!player.isCurrentSession(turn)) return;
  if (turn.plan.reactionUs > getCutoffUs()) submitPass(player, turn);
  else answers.forEach((answer) => player.submitFrame(answer));
}

/** @param {Player} player @param {Turn} turn */
function submitPass(player, turn) {
  player.submitFrame({ type: 'pass', question: turn.prompt.question });
}

/** @type {Record<string, (player: Player, turn: Turn) => void | Promise<void>>} */
export const BEHAVIORS = {
  honest: submitAfterReaction,
  pass: submitPass,
  duplicate: (player, turn) => submitAfterReaction(player, turn, Array(4).fill(createAnswer(turn))),
  conflict: (player, turn) =>
    submitAfterReaction(player, turn, [
      createAnswer(turn),
      createAnswer(turn, { reaction_us: turn.plan.reactionUs - 7 }),
    ]),
  hedge(player, turn) {
    player.openConnection();
    return submitAfterReaction(player, turn);
  },
  reconnect(player, turn) {
    player.dropConnections();
    player.openConnection();
    return submitAfterReaction(player, turn);
  },
  reload: (player) => player.reloadPage(),
  async reload_after_answer(player, turn) {
    await submitAfterReaction(player, turn);
    await sleep(turn.plan.uplinkMs + 2);
    player.reloadPage();
  },
  wrong_stamp(player, turn) {
    player.connections[0]?.sendFrame(createAnswer(turn, { stamp: 'wrong', reaction_us: 1 }));
    return submitAfterReaction(player, turn);
  },
  answer_after_pass(player, turn) {
    submitPass(player, turn);
    return submitAfterReaction(player, turn);
  },
  over_report: (player, turn) => player.submitFrame(createAnswer(turn, { reaction_us: turn.cutoffUs })),
  false_start: (player, turn) => player.submitFrame(createAnswer(turn, { reaction_us: 1000 })),
  late(player, turn) {
    turn.onRuling = () => player.submitFrame(createAnswer(turn));
  },
};
