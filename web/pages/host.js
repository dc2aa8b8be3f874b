import { callApi, signIn, startPolling } from './api.js';
import { createStatistics, getElement, setError, updateChildren } from './dom.js';
import { createInvitation } from './invitations.js';
import { parseQuestionForm } from './question-form.js';
import { fetchResult, showPendingResult, showResult } from './result-panel.js';

const ROOM_STORAGE_KEY = 'fairbuzz:room-id';

await signIn();
const roomId = new URLSearchParams(location.hash.slice(1)).get('room_id') ?? sessionStorage.getItem(ROOM_STORAGE_KEY);
const roomPath = `rooms/${encodeURIComponent(roomId ?? '')}`;
const invitationsStorageKey = `fairbuzz:invitations:v1:${roomId}`;
const openButton = /** @type {HTMLButtonElement} */ (getElement('open-question'));
/** @type {Map<string, Element>} */
const invitationsByPlayerId = new Map();
/** The question whose result is displayed or awaited; -1 makes the next refresh load the room's last question. */
let currentQuestion = -1;

addActionListener('create-room', 'click', async () => {
  const { room_id } = await callApi('POST', 'rooms', {});
  location.hash = `${new URLSearchParams({ room_id })}`; // Reloads the page.
});

if (roomId) {
  sessionStorage.setItem(ROOM_STORAGE_KEY, roomId);
  openButton.disabled = true;
  getElement('room-panels').hidden = false;
  getElement('loopback-note').hidden = !['localhost', '127.0.0.1', '[::1]'].includes(location.hostname);
  addActionListener('question-form', 'submit', openQuestion);
  addActionListener('invite-form', 'submit', submitInviteForm);
  startPolling(refreshRoom);
  restoreInvitations().catch(setError);
} else {
  updateChildren(getElement('room-summary'), createStatistics({ Room: 'Create a room to start' }));
}

/**
 * Runs `action` in place of the event's default action, and shows its error.
 * @param {string} elementId
 * @param {'click' | 'submit'} eventType
 * @param {() => Promise<void>} action
 */
function addActionListener(elementId, eventType, action) {
  getElement(elementId).addEventListener(eventType, (event) => {
    event.preventDefault();
    setError(undefined);
    action().catch(setError);
  });
}

/** Also detects a question that another host opened. */
async function refreshRoom() {
  const room = await callApi('GET', roomPath);
  const summary = {
    Room: room.room_id,
    Players: room.player_count,
    Primary: room.primary,
    Replicas: room.replicas.join(', '),
  };
  updateChildren(getElement('room-summary'), createStatistics(summary));
  followQuestion(room.last_question ?? 0);
}

async function openQuestion() {
  const body = parseQuestionForm(new FormData(/** @type {HTMLFormElement} */ (getElement('question-form'))));
  const question = currentQuestion + 1;
  openButton.disabled = true;
  try {
    await callApi('PUT', `${roomPath}/questions/${question}`, body);
    followQuestion(question);
  } finally {
    if (currentQuestion === question - 1) openButton.disabled = false;
  }
}

/**
 * Shows `question` as collecting and then its result, unless it or a later question is already followed. Never rejects.
 * @param {number} question
 */
async function followQuestion(question) {
  if (question <= currentQuestion) return;
  currentQuestion = question;
  showPendingResult(question);
  openButton.disabled = question > 0;
  if (question === 0) return;
  try {
    const result = await fetchResult(`${roomPath}/questions/${question}`);
    if (currentQuestion !== question) return;
    showResult(result);
    openButton.disabled = false;
  } catch (error) {
    currentQuestion = -1;
    setError(error);
  }
}

async function submitInviteForm() {
  const form = /** @type {HTMLFormElement} */ (getElement('invite-form'));
  await invitePlayer(String(new FormData(form).get('player_id')).trim());
  sessionStorage.setItem(invitationsStorageKey, JSON.stringify([...invitationsByPlayerId.keys()]));
  form.reset();
}

async function restoreInvitations() {
  for (const playerId of JSON.parse(sessionStorage.getItem(invitationsStorageKey) ?? '[]'))
    await invitePlayer(playerId);
}

/** @param {string} playerId */
async function invitePlayer(playerId) {
  invitationsByPlayerId.set(playerId, await createInvitation(roomPath, playerId));
  getElement('invitations').replaceChildren(...invitationsByPlayerId.values());
}
