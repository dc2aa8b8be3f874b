import { addAction } from '../console/actions.js';
import { ignoreUnavailableFeature } from '../console/error-text.js';
import { Poller } from '../console/poller.js';
import { saveCurrentRoom } from '../console/navigation.js';
import { getElement, setText } from '../shared/dom.js';
import { formatCount, parseMessage } from '../shared/format.js';
import { showDialog } from './dialog.js';
import { endQuiz } from './end-quiz.js';
import { createLinkElement, JoinLinks } from './join-links.js';
import { JoinPanel } from './join-panel.js';
import { MessageForm } from './message-form.js';
import { PlayerPanel } from './player-panel.js';
import { QuestionForm } from './question-form.js';
import { QuestionHistory } from './question-history.js';
import { QuestionPanel } from './question-panel.js';
import { StandingsPanel } from './standings-panel.js';
/** @import { HostClient, QuestionState, Room } from '../../host-client/index.js' */
/** @import { ClusterConnection } from '../console/cluster-connection.js' */

/**
 * @typedef {object} RoomContext
 * @property {HostClient} client
 * @property {string} roomId
 * @property {() => Promise<void>} refreshView
 * @property {(question: number) => Promise<void>} selectQuestion
 * @property {() => QuestionState[]} listQuestionStates
 * @property {<T>(refresh: (room: Room) => Promise<void>, task: () => Promise<T>) => Promise<T>} refreshDuring Calls
 *   `refresh` before `task`, and with each refresh of the view until `task` ends.
 */

const MAX_STANDING_COUNT = 200;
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
  /** @type {Set<(room: Room) => Promise<void>>} Those of open dialogs. */
  #refreshFunctions = new Set();
  #standingsPanel;
  #joinPanel;
  #messageForm;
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
      refreshDuring: (refresh, task) => this.#refreshDuring(refresh, task),
    };
    this.#joinLinks = new JoinLinks(connection, roomId);
    this.#questionForm = new QuestionForm(this.#context, () => this.#questionPanel.scrollIntoView());
    this.#questionPanel = new QuestionPanel(this.#context, signal);
    this.#history = new QuestionHistory(this.#context, () => this.#questionPanel.scrollIntoView());
    this.#playerPanel = new PlayerPanel(this.#context, this.#joinLinks);
    this.#standingsPanel = new StandingsPanel(this.#context);
    this.#joinPanel = new JoinPanel(this.#context, this.#joinLinks);
    this.#messageForm = new MessageForm(this.#context);
  }

  start() {
    addAction(this.#screenButton, () => this.#showScreenLink());
    addAction(this.#closeButton, () => endQuiz(this.#context));
    this.#poller.start();
  }

  /** @returns {Promise<void>} */
  async #refreshRoom() {
    const { client, roomId } = this.#context;
    const [room, players, standings, joinCode, sentMessage] = await Promise.all([
      client.getRoom(roomId),
      this.#playerPanel.readPlayers(),
      client.getStandings(roomId, { limit: MAX_STANDING_COUNT }).catch(ignoreUnavailableFeature),
      client.getJoinCode(roomId).catch((error) => {
        // Unlike the other reads, this one needs the scope `host`.
        if (error.code === 'read_only_key') this.#panels.classList.add('read-only');
        return ignoreUnavailableFeature(error);
      }),
      client.getMessage(roomId).catch(ignoreUnavailableFeature),
    ]);
    const message = parseMessage(sentMessage?.message);
    if (!this.#signal.aborted) saveCurrentRoom(room);
    const absentCount = players.filter((player) => player.presence === 'away' || player.disconnected).length;
    const connectedCount = Math.max(0, room.player_count - absentCount);
    const state = room.closed ? 'Ended: all results are final' : `${formatCount(connectedCount, 'player')} connected`;
    setText(this.#name, room.name ?? 'Room');
    setText(this.#summary, `${state} · ${room.room_id}`);
    this.#panels.hidden = false;
    this.#panels.classList.toggle('closed', room.closed);
    this.#screenButton.hidden = this.#closeButton.hidden = room.closed || this.#panels.matches('.read-only');
    this.#poller.intervalMs = room.question_open ? OPEN_QUESTION_POLL_INTERVAL_MS : IDLE_POLL_INTERVAL_MS;
    this.#standingsPanel.showStandings(standings, players, room.closed);
    this.#messageForm.showMessage(message);
    await Promise.all([
      this.#joinPanel.showCode(joinCode, message.join),
      this.#questionForm.showRoom(room, connectedCount),
      this.#playerPanel.showPlayers(room),
      ...[...this.#refreshFunctions].map((refresh) => refresh(room)),
      this.#history
        .refreshQuestions(room, standings?.judgement_count)
        .then((state) => this.#questionPanel.showQuestion(state, room, standings?.question ?? 0)),
    ]);
  }

  /**
   * @template T
   * @param {(room: Room) => Promise<void>} refresh
   * @param {() => Promise<T>} task
   */
  async #refreshDuring(refresh, task) {
    await refresh(await this.#context.client.getRoom(this.#context.roomId));
    this.#refreshFunctions.add(refresh);
    return task().finally(() => this.#refreshFunctions.delete(refresh));
  }

  async #showScreenLink() {
    await showDialog('Spectator screen', [
      'Open this link on a projector, or share it with the audience. It shows questions and results, and cannot answer.',
      createLinkElement(await this.#joinLinks.issueSpectatorLink(), 'spectators'),
    ]);
  }
}
