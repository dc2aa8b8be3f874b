import { addAction } from '../console/actions.js';
import { Poller } from '../console/poller.js';
import { saveCurrentRoom } from '../console/navigation.js';
import { getElement, setText } from '../shared/dom.js';
import { formatCount } from '../shared/format.js';
import { showDialog } from './dialog.js';
import { createLinkElement, JoinLinks } from './join-links.js';
import { PlayerPanel } from './player-panel.js';
import { QuestionForm } from './question-form.js';
import { QuestionHistory } from './question-history.js';
import { QuestionPanel } from './question-panel.js';
import { StandingsPanel } from './standings-panel.js';
/** @import { HostClient, QuestionState } from '../../host-client/index.js' */
/** @import { ClusterConnection } from '../console/cluster-connection.js' */

/**
 * @typedef {object} RoomContext
 * @property {HostClient} client
 * @property {string} roomId
 * @property {() => Promise<void>} refreshView
 * @property {(question: number) => Promise<void>} selectQuestion
 * @property {() => QuestionState[]} listQuestionStates
 */

const IDLE_POLL_INTERVAL_MS = 1000;
const OPEN_QUESTION_POLL_INTERVAL_MS = 500;

/**
 * One room. All its data comes from the server. Each panel looks up its elements once, so that a response that arrives
 * after a navigation cannot write to the next room's view.
 */
export class RoomView {
  /** @type {RoomContext} */
  #context;
  #poller;
  #joinLinks;
  #questionForm;
  #questionPanel;
  #history;
  #playerPanel;
  #signal;
  #standingsPanel = new StandingsPanel();
  #name = getElement('room-name');
  #summary = getElement('room-summary');
  #panels = getElement('room-panels');
  #screenButton = getElement('show-screen-link');
  #closeButton = getElement('close-room');

  /**
   * @param {ClusterConnection} connection
   * @param {string} roomId
   * @param {AbortSignal} signal
   */
  constructor(connection, roomId, signal) {
    this.#signal = signal;
    this.#poller = new Poller(connection, () => this.#refreshRoom(), signal);
    this.#context = {
      client: connection.client,
      roomId,
      refreshView: () => this.#poller.refreshNow(),
      selectQuestion: (question) => this.#history.selectQuestion(question),
      listQuestionStates: () => this.#history.listStates(),
    };
    this.#joinLinks = new JoinLinks(connection, roomId);
    this.#questionForm = new QuestionForm(this.#context, () => this.#questionPanel.scrollIntoView());
    this.#questionPanel = new QuestionPanel(this.#context, signal);
    this.#history = new QuestionHistory(this.#context, () => this.#questionPanel.scrollIntoView());
    this.#playerPanel = new PlayerPanel(this.#context, this.#joinLinks);
  }

  start() {
    addAction(this.#screenButton, () => this.#showScreenLink());
    addAction(this.#closeButton, () => this.#closeRoom());
    this.#poller.start();
  }

  /** @returns {Promise<void>} */
  async #refreshRoom() {
    const { client, roomId } = this.#context;
    const [room, players] = await Promise.all([client.getRoom(roomId), this.#playerPanel.readPlayers()]);
    if (!this.#signal.aborted) saveCurrentRoom(room);
    const absentCount = players.filter((player) => player.presence === 'away').length;
    const connectedCount = Math.max(0, room.player_count - absentCount);
    const state = room.closed ? 'Ended: all results are final' : `${formatCount(connectedCount, 'player')} connected`;
    setText(this.#name, room.name ?? 'Room');
    setText(this.#summary, `${state} · ${room.room_id}`);
    this.#panels.hidden = false;
    this.#panels.classList.toggle('closed', room.closed);
    this.#screenButton.hidden = this.#closeButton.hidden = room.closed;
    this.#poller.intervalMs = room.question_open ? OPEN_QUESTION_POLL_INTERVAL_MS : IDLE_POLL_INTERVAL_MS;
    await Promise.all([
      this.#questionForm.showRoom(room, connectedCount),
      this.#playerPanel.showPlayers(room),
      this.#history.refreshQuestions(room).then((state) => {
        this.#standingsPanel.showStandings(this.#history.listStates(), players, room.closed);
        return this.#questionPanel.showQuestion(state, room);
      }),
    ]);
  }

  async #showScreenLink() {
    await showDialog('Spectator screen', [
      'Open this link on a projector, or share it with the audience. It shows questions and results, and cannot answer.',
      createLinkElement(await this.#joinLinks.issueSpectatorLink(), 'spectators'),
    ]);
  }

  async #closeRoom() {
    const { client, roomId, refreshView } = this.#context;
    const text = 'All players are disconnected and the results become final. You cannot undo this.';
    await showDialog('End this quiz?', [text], { label: 'End quiz', action: () => client.closeRoom(roomId) });
    await refreshView();
  }
}
