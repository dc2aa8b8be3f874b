// What a scripted player does between a prompt and its ruling.
import { readClock, sleep } from '../time.js';

/** @typedef {import('./scripted-player.js').ScriptedPlayer} Player @typedef {import('./scripted-player.js').Participation} Participation */

/** No question of the workload has a larger `min_reaction_ms`. */
export const MIN_PLANNED_REACTION_US = 150_000;

/** @param {Participation} participation @param {object} [overrides] */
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
 * @param {Player} player @param {Participation} participation @param {object[]} answers
 */
async function submitAfterReaction(player, participation, answers = [createAnswer(participation)]) {
  const getCutoffUs = () => participation.cutoffUs - (participation.prompt.elapsed_us ?? 0);
  const getRemainingMs = () =>
    participation.displayedAt + Math.min(participation.plan.reactionUs, getCutoffUs()) / 1000 - readClock();
  while (getRemainingMs() > 0) await sleep(Math.min(100, getRemainingMs()));
  if (!player.isCurrentSession(participation)) return;
  if (participation.plan.reactionUs > getCutoffUs()) submitPass(player, participation);
  else answers.forEach((answer) => player.submitFrame(answer));
}

/** @param {Player} player @param {Participation} participation */
function submitPass(player, participation) {
  player.submitFrame({ type: 'pass', question: participation.prompt.question });
}

/** @type {Record<string, (player: Player, participation: Participation) => void | Promise<void>>} */
export const BEHAVIORS = {
  honest: submitAfterReaction,
  pass: submitPass,
  duplicate: (player, participation) =>
    submitAfterReaction(player, participation, Array(4).fill(createAnswer(participation))),
  conflict: (player, participation) =>
    submitAfterReaction(player, participation, [
      createAnswer(participation),
      createAnswer(participation, { reaction_us: participation.plan.reactionUs - 7 }),
    ]),
  hedge(player, participation) {
    player.openConnection();
    return submitAfterReaction(player, participation);
  },
  reconnect(player, participation) {
    player.dropConnections();
    player.openConnection();
    return submitAfterReaction(player, participation);
  },
  reload: (player) => player.reloadPage(),
  async reload_after_answer(player, participation) {
    await submitAfterReaction(player, participation);
    await sleep(participation.plan.uplinkMs + 2);
    player.reloadPage();
  },
  wrong_stamp(player, participation) {
    player.connections[0]?.sendFrame(createAnswer(participation, { stamp: 'wrong', reaction_us: 1 }));
    return submitAfterReaction(player, participation);
  },
  answer_after_pass(player, participation) {
    submitPass(player, participation);
    return submitAfterReaction(player, participation);
  },
  over_report: (player, participation) =>
    player.submitFrame(createAnswer(participation, { reaction_us: participation.cutoffUs })),
  under_report(player, participation) {
    const reaction_us = Math.max(MIN_PLANNED_REACTION_US, Math.floor(participation.plan.reactionUs / 4));
    return submitAfterReaction(player, participation, [createAnswer(participation, { reaction_us })]);
  },
  false_start: (player, participation) => player.submitFrame(createAnswer(participation, { reaction_us: 1000 })),
  late(player, participation) {
    player.device.answersControlPings = false;
    participation.onRuling = () => {
      player.submitFrame(createAnswer(participation));
      player.device.answersControlPings = true;
    };
  },
};
