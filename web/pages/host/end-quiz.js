import { ignoreUnavailableFeature } from '../console/error-text.js';
import { createElement, createUserText, updateChildren } from '../shared/dom.js';
import { awaitsGrading } from './answer-key.js';
import { showDialog } from './dialog.js';
import { MAX_PAGE_SIZE, readListStart } from './paging.js';
import { describeVerification } from './result-text.js';
/** @import { HostClient, QuestionState } from '../../host-client/index.js' */
/** @import { RoomContext } from './room-view.js' */

const MAX_LEADER_COUNT = 200;

/**
 * Closes the room after a confirmation that lists each result that needs a review.
 * @param {RoomContext} context
 */
export async function endQuiz({ client, roomId, refreshView }) {
  const list = createElement('ul', { class: 'bullets', 'data-severity': 'warning' });
  const button = createElement('button', { class: 'primary' });

  /** Returns whether the list has changed. */
  async function showWarnings() {
    const previousText = list.textContent;
    const items = [];
    for await (const state of client.listQuestions(roomId, { limit: MAX_PAGE_SIZE })) {
      const warning = describeWarning(state);
      if (warning) items.push(createElement('li', {}, `Question ${state.question}: `, ...warning));
    }
    for (const playerId of await listBlockedLeaders(client, roomId)) {
      const text =
        ' is blocked, but wins the quiz, because their answers still count. Disqualify them to prevent that.';
      items.push(createElement('li', {}, createUserText(playerId), text));
    }
    updateChildren(list, items);
    list.hidden = items.length === 0;
    button.textContent = items.length > 0 ? 'End quiz anyway' : 'End quiz';
    return list.textContent !== previousText;
  }

  await showWarnings();
  const text = 'All players are disconnected and the results become final. You cannot undo this.';
  await showDialog('End this quiz?', [text, list], {
    label: button,
    action: async () => {
      if (await showWarnings()) throw new Error('The results have changed. Check them, and confirm again.');
      await client.closeRoom(roomId);
    },
  });
  await refreshView();
}

/**
 * @param {HostClient} client
 * @param {string} roomId
 */
async function listBlockedLeaders(client, roomId) {
  const page = await client.getStandings(roomId, { limit: MAX_LEADER_COUNT }).catch(ignoreUnavailableFeature);
  const leaders = page?.standings.filter(({ rank, points }) => rank === 1 && points > 0) ?? [];
  const leaderIds = new Set(leaders.map(({ player_id }) => player_id));
  if (leaderIds.size === 0) return [];
  const { items } = await readListStart((options) => client.listPlayers(roomId, options), Infinity);
  return items
    .filter(({ player_id, presence }) => presence === 'banned' && leaderIds.has(player_id))
    .map(({ player_id }) => player_id);
}

/**
 * @param {QuestionState} state
 * @returns {(Node | string)[] | undefined}
 */
function describeWarning(state) {
  const { outcome } = state;
  if (!outcome || outcome.voided) return undefined;
  if (awaitsGrading(state)) return ['the answers have not been graded.'];
  if (outcome.winner === null) {
    return outcome.late_winners?.length ? ['nobody won, but a late answer would have.'] : undefined;
  }
  const { label, severity, explanation } = describeVerification(outcome);
  return severity === 'warning' ? [createUserText(outcome.winner), ` won (${label}). ${explanation}`] : undefined;
}
