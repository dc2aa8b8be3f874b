import { joinRoom } from '../sdk/index.js';
import { createElement, createPlayerLabel, formatDuration, getElement } from './dom.js';
import { CONNECTION_NOTICES, describeRefusal, describeRuling } from './player-text.js';
/** @import { ConnectionState, Player, Prompt, Ruling } from '../sdk/index.js' */
/** @import { Notice } from './player-text.js' */

const controls = getElement('controls');
const countdown = /** @type {HTMLProgressElement} */ (getElement('countdown'));
let playerId = '';
let displayedQuestion = 0;
let isRulingDisplayed = false;
/** The ruling reports a late answer as `no_answer`, and the refusal that explains it can arrive before or after it. */
let lateQuestion = 0;

addEventListener('hashchange', () => location.reload());
const token = new URLSearchParams(location.hash.slice(1)).get('token');
if (token) {
  const endpoint = new URL('v1/play', location.href).href.replace(/^http/, 'ws');
  addListeners(joinRoom({ token, endpoints: [endpoint] }));
} else {
  showConnectionState('unauthorized');
}

/** @param {Player} player */
function addListeners(player) {
  player.on('state', showConnectionState);
  player.on('welcome', (welcome) => {
    playerId = welcome.player_id;
    getElement('player-id').textContent = playerId;
  });
  player.on('prompt', (prompt) => showPrompt(player, prompt));
  player.on('answer', ({ question, reaction_us }) =>
    showProgress(question, { title: formatDuration(reaction_us), detail: 'Sending your answer…' }),
  );
  player.on('pass', ({ question }) =>
    showProgress(question, { title: 'No answer', detail: 'Waiting for the other players.' }),
  );
  player.on('receipt', ({ question, reaction_us }) =>
    showProgress(question, {
      title: formatDuration(reaction_us),
      detail: 'Answer saved. Waiting for the other players.',
      severity: 'success',
    }),
  );
  player.on('refusal', ({ question, reason }) => {
    if (reason === 'late') lateQuestion = question;
    if (reason === 'late' && question === displayedQuestion) showOutcome(describeRefusal(reason));
    else showProgress(question, describeRefusal(reason));
  });
  player.on('ruling', showRuling);
  player.on('error', ({ detail }) => showOutcome({ title: 'Protocol error', detail, severity: 'failure' }));

  getElement('pass').addEventListener('click', () => player.pass());
  addEventListener('keydown', (event) => {
    if (event.repeat || event.ctrlKey || event.metaKey || event.altKey) return;
    const button = findButtonForKey(event);
    if (button) submitAnswer(player, event, button);
  });
}

/**
 * Digits select a choice. Space and Enter select the focused control, or the buzzer if no button has the focus.
 * @param {KeyboardEvent} event
 */
function findButtonForKey({ key, target }) {
  const buttons = [...controls.querySelectorAll('button')];
  if (key !== ' ' && key !== 'Enter') return buttons[Number(key) - 1];
  return buttons.find((button) =>
    target instanceof HTMLButtonElement ? button === target : button.matches('.buzzer'),
  );
}

/**
 * @param {Player} player
 * @param {Event} inputEvent
 * @param {HTMLButtonElement} button
 */
function submitAnswer(player, inputEvent, button) {
  if (player.answer(inputEvent, button.dataset.choice)) button.setAttribute('aria-pressed', 'true');
}

/**
 * @param {Player} player
 * @param {Prompt} message
 */
function showPrompt(player, message) {
  const { text, choices } = parsePrompt(message.prompt);
  showQuestion(message.question, text);
  isRulingDisplayed = false;
  const buttons = choices.map((choice, index) =>
    createElement(
      'button',
      { class: 'choice', 'data-choice': choice },
      createElement('kbd', { 'aria-hidden': 'true' }, `${index + 1}`),
      createElement('bdi', {}, choice),
    ),
  );
  if (buttons.length === 0) buttons.push(createElement('button', { class: 'buzzer' }, 'Buzz'));
  for (const button of buttons) {
    button.addEventListener('pointerdown', (event) => submitAnswer(player, event, button));
    // Assistive technology can activate a button without a pointer or key event.
    button.addEventListener('click', (event) => submitAnswer(player, event, button));
  }
  controls.replaceChildren(...buttons);
  controls.hidden = false;
  getElement('ranking').hidden = true;
  getElement('pass').hidden = false;
  getElement('pass').removeAttribute('disabled');
  showOutcome({ title: '' });
  if (message.eligible === false)
    showProgress(message.question, { title: 'Watching', detail: 'You cannot answer this question.' });
  countdown.max = message.answer_window_ms;
  animateCountdown(player);
}

/**
 * The host page sends `{text, choices}`. Any other JSON value is shown as text, with a buzzer.
 * @param {unknown} prompt
 * @returns {{text: string, choices: string[]}}
 */
function parsePrompt(prompt) {
  const { text = prompt, choices } = Object(prompt);
  return {
    text: typeof text === 'string' ? text : JSON.stringify(text),
    choices: Array.isArray(choices) ? choices.filter((choice) => typeof choice === 'string') : [],
  };
}

/** @param {Player} player */
function animateCountdown(player) {
  countdown.value = player.getRemainingMs();
  if (countdown.value > 0) requestAnimationFrame(() => animateCountdown(player));
}

/** @param {Ruling} ruling */
function showRuling(ruling) {
  if (ruling.question < displayedQuestion) return;
  if (ruling.question > displayedQuestion) showQuestion(ruling.question, 'Result');
  isRulingDisplayed = true;
  controls.hidden = true;
  getElement('pass').hidden = true;
  showOutcome(ruling.question === lateQuestion ? describeRefusal('late') : describeRuling(ruling, playerId));
  const rows = ruling.top.map((entry) =>
    createElement(
      'li',
      { class: entry.player_id === playerId ? 'own' : '' },
      createElement('span', { class: 'number' }, `${entry.rank}`),
      createPlayerLabel(entry.player_id),
      entry.player_id === ruling.winner
        ? createElement('span', { class: 'badge', 'data-severity': 'success' }, 'winner')
        : '',
      createElement('span', { class: 'number' }, formatDuration(entry.reaction_us)),
    ),
  );
  getElement('ranking').replaceChildren(...rows);
  getElement('ranking').hidden = rows.length === 0;
}

/**
 * @param {number} question
 * @param {string} text
 */
function showQuestion(question, text) {
  displayedQuestion = question;
  getElement('question-number').textContent = `Question ${question}`;
  getElement('prompt').textContent = text;
}

/**
 * Disables the controls and shows `notice`, unless `question` has a ruling or is not the displayed one.
 * @param {number} question
 * @param {Notice} notice
 */
function showProgress(question, notice) {
  if (question !== displayedQuestion || isRulingDisplayed) return;
  disableButtons();
  showOutcome(notice);
}

/** @param {ConnectionState} state */
function showConnectionState(state) {
  const notice = CONNECTION_NOTICES[state];
  getElement('connection').textContent = notice.title;
  getElement('connection').dataset.severity = notice.severity;
  if (notice.detail) {
    disableButtons();
    showOutcome(notice);
    document.querySelector('.prompt')?.setAttribute('hidden', '');
  }
}

/** @param {Notice} notice */
function showOutcome({ title, detail = '', severity }) {
  getElement('outcome-title').textContent = title;
  getElement('outcome-title').dataset.severity = severity ?? '';
  getElement('outcome-detail').textContent = detail;
}

function disableButtons() {
  for (const button of document.querySelectorAll('button')) button.disabled = true;
}
