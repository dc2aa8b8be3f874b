import { HostApiError } from '../../host-client/errors.js';
import { createElement, createUserText, getElement, updateChildren } from '../shared/dom.js';
import { showDialog } from './dialog.js';
/** @import { AwaitedPlayerList, QuestionState } from '../../host-client/index.js' */
/** @import { RoomContext } from './room-view.js' */

const MAX_NAME_COUNT = 8;
/** The primary visits every seat for the list, so that of a larger room is read only after the answer window. */
const MAX_EARLY_UNDECIDED_COUNT = 100;

/** Names the players for whom the open question waits, and for how long. */
export class AwaitedPlayers {
  #context;
  #element = getElement('awaited-players');
  /** @type {AwaitedPlayerList | undefined} */
  #list;
  #readAtMs = 0;

  /** @param {RoomContext} context */
  constructor(context) {
    this.#context = context;
  }

  /**
   * @param {QuestionState | undefined} state
   * @param {boolean} hasWindowEnded
   */
  async refreshList(state, hasWindowEnded) {
    const isNeeded = state?.open && (hasWindowEnded || (state.undecided_count ?? 0) <= MAX_EARLY_UNDECIDED_COUNT);
    this.#list = isNeeded ? await this.#readList(state.question) : undefined;
    this.#readAtMs = performance.now();
  }

  /** @param {number} question The question on display. */
  showList(question) {
    const list = this.#list?.question === question ? this.#list : undefined;
    this.#element.hidden = !list?.awaited_count;
    if (!list) return;
    const names = list.players.slice(0, MAX_NAME_COUNT).map((player) => createUserText(player.player_id));
    const otherCount = list.awaited_count - names.length;
    const remainingMs = (list.remaining_ms ?? Infinity) + this.#readAtMs - performance.now();
    const parts = [
      'No answer yet from ',
      ...names.flatMap((name, index) => (index === 0 ? [name] : [', ', name])),
      otherCount > 0 ? ` and ${otherCount} more.` : '.',
      remainingMs === Infinity ? '' : ` The wait ends in about ${Math.max(1, Math.ceil(remainingMs / 1000))} s.`,
    ];
    updateChildren(this.#element, [createElement('span', {}, ...parts)]);
  }

  /** @param {number} question */
  async #readList(question) {
    try {
      return await this.#context.client.listAwaitedPlayers(this.#context.roomId, question);
    } catch (error) {
      if (error instanceof HostApiError && error.code === 'upgrade_incomplete') return undefined;
      throw error;
    }
  }
}

/**
 * @param {RoomContext} context
 * @param {number} question
 */
export async function closeQuestion({ client, roomId, refreshView }, question) {
  const text =
    'The answers so far are ranked. A faster answer may still be on its way, so the winner is not verified. You cannot undo this.';
  await showDialog(`Close question ${question} now?`, [text], {
    label: 'Close question',
    action: () => client.closeQuestion(roomId, question),
  });
  await refreshView();
}
