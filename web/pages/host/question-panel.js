import { addAction, createActionButton } from '../console/actions.js';
import {
  createBadge,
  createElement,
  createStatistics,
  createUserText,
  getElement,
  updateChildren,
} from '../shared/dom.js';
import { formatDuration, parsePrompt } from '../shared/format.js';
import { awaitsGrading, getAnswerKey } from './answer-key.js';
import { AnswerList } from './answer-list.js';
import { AwaitedPlayers, closeQuestion } from './awaited-players.js';
import { gradeQuestion } from './grading-dialog.js';
import { voidQuestion } from './judgements.js';
import {
  describeEarlyClose,
  describeJudgement,
  describeMissingWinner,
  describeVerification,
  getQuestionText,
} from './result-text.js';
/** @import { Outcome, QuestionState, Room } from '../../host-client/index.js' */
/** @import { RoomContext } from './room-view.js' */

const COUNTDOWN_INTERVAL_MS = 100;

/** The selected question: its progress while it is open, and then its outcome. */
export class QuestionPanel {
  #context;
  #answerList;
  #awaitedPlayers;
  #heading = getElement('question-heading');
  #progress = getElement('question-progress');
  #counts = getElement('question-counts');
  #countdown = /** @type {HTMLProgressElement} */ (getElement('countdown'));
  #verdict = getElement('verdict');
  #gradeButton = getElement('grade-question');
  #releaseButton = getElement('release-ruling');
  /** @type {QuestionState | undefined} */
  #state;
  /** `Infinity` while the server does not know the question's age. */
  #openedAtMs = Infinity;

  /**
   * @param {RoomContext} context
   * @param {AbortSignal} signal
   */
  constructor(context, signal) {
    this.#context = context;
    this.#answerList = new AnswerList(context);
    this.#awaitedPlayers = new AwaitedPlayers(context);
    addAction(this.#gradeButton, () => this.#state && gradeQuestion(context, this.#state.question));
    addAction(this.#releaseButton, () => this.#state && this.#releaseRuling(this.#state.question));
    const timer = setInterval(() => this.#showProgress(), COUNTDOWN_INTERVAL_MS);
    signal.addEventListener('abort', () => clearInterval(timer));
  }

  /**
   * @param {QuestionState | undefined} state `undefined` if the room has no question.
   * @param {Room} room
   * @param {number} publishedQuestion The last question that counts in the standings.
   */
  async showQuestion(state, room, publishedQuestion) {
    if (state?.question !== this.#state?.question) this.#openedAtMs = Infinity;
    // Each response is older than it reports, by its own delay, so the earliest estimate is the best.
    this.#openedAtMs = Math.min(this.#openedAtMs, performance.now() - (state?.age_ms ?? -Infinity));
    this.#state = state;
    updateChildren(this.#heading, state ? this.#createHeading(state) : createIntroduction());
    updateChildren(this.#verdict, state?.outcome ? createVerdict(state, state.outcome) : []);
    this.#gradeButton.hidden = !state || !awaitsGrading(state);
    this.#showProgress();
    await Promise.all([
      this.#answerList.showAnswers(state, room),
      this.#isWithheld(state, publishedQuestion).then((isWithheld) => (this.#releaseButton.hidden = !isWithheld)),
      this.#awaitedPlayers.refreshList(state, this.#getRemainingMs() === 0),
    ]);
  }

  scrollIntoView() {
    const { top } = this.#heading.getBoundingClientRect();
    // The result will need the room below the heading.
    if (top < 0 || top > innerHeight / 3) this.#heading.scrollIntoView();
  }

  /**
   * A question's state does not say whether its ruling is withheld, but its points count only from the release.
   * @param {QuestionState | undefined} state
   * @param {number} publishedQuestion It was read before `state`, so it can precede the ruling.
   */
  async #isWithheld(state, publishedQuestion) {
    if (!state?.outcome || !state.body?.points || state.question <= publishedQuestion) return false;
    const { client, roomId } = this.#context;
    return state.question > (await client.getStandings(roomId, { limit: 1 })).question;
  }

  /** @param {number} question */
  async #releaseRuling(question) {
    const { client, roomId, refreshView } = this.#context;
    await client.releaseRuling(roomId, question);
    await refreshView();
  }

  /** @param {QuestionState} state */
  #createHeading(state) {
    const { question, body, open, outcome } = state;
    const attributes = { class: 'text-button write-control', 'aria-label': `Void question ${question}` };
    const { correctChoices, grading } = getAnswerKey(state);
    const choices = [...new Set([...parsePrompt(body?.prompt ?? '').choices, ...correctChoices])].map((text) =>
      createChoiceItem(text, correctChoices.includes(text)),
    );
    const canRegrade =
      outcome && !outcome.voided && !awaitsGrading(state) && (choices.length > 0 || grading !== 'exact');
    return [
      createElement(
        'div',
        { class: 'row' },
        createElement(
          'p',
          { class: 'overline' },
          `Question ${question}${formatMode(body?.close_after?.answer_count)}${open ? ' · open' : ''}`,
        ),
        createElement(
          'div',
          { class: 'buttons' },
          open
            ? createActionButton('Close now', { class: 'text-button write-control' }, () =>
                closeQuestion(this.#context, question),
              )
            : '',
          canRegrade
            ? createActionButton(
                'Regrade',
                { class: 'text-button write-control', 'aria-label': `Regrade question ${question}` },
                () => gradeQuestion(this.#context, question),
              )
            : '',
          outcome?.voided
            ? ''
            : createActionButton('Void question', attributes, () => voidQuestion(this.#context, question)),
        ),
      ),
      createElement('h2', { dir: 'auto' }, getQuestionText(state)),
      createElement('ul', { class: 'buttons choices' }, ...choices),
    ];
  }

  #showProgress() {
    this.#progress.hidden = !this.#state?.open;
    if (!this.#state?.open) return;
    const { body, answer_count = 0, undecided_count = 0 } = this.#state;
    const windowMs = body?.answer_window_ms ?? 0;
    const remainingMs = this.#getRemainingMs();
    this.#countdown.max = windowMs;
    this.#countdown.value = Math.min(remainingMs, windowMs);
    const counts = {
      Answered: answer_count,
      'Waiting for': undecided_count,
      'Time left': formatRemainingTime(remainingMs),
    };
    updateChildren(this.#counts, createStatistics(counts));
    this.#awaitedPlayers.showList(this.#state.question);
  }

  /** Returns the time until the answer window ends. */
  #getRemainingMs() {
    return Math.max(0, this.#openedAtMs + (this.#state?.body?.answer_window_ms ?? 0) - performance.now());
  }
}

/**
 * @param {string} text
 * @param {boolean} isCorrect
 */
function createChoiceItem(text, isCorrect) {
  return isCorrect
    ? createElement('li', { 'data-severity': 'success' }, '✓ ', createUserText(text))
    : createElement('li', {}, createUserText(text));
}

/** @param {number | undefined} answerCount The number of correct answers that end the question. */
function formatMode(answerCount) {
  if (answerCount === undefined) return '';
  return answerCount === 1 ? ' · first buzz' : ` · first ${answerCount} buzzes`;
}

/** @param {number} remainingMs */
function formatRemainingTime(remainingMs) {
  if (remainingMs === Infinity) return 'Unknown';
  return remainingMs > 0 ? `${Math.ceil(remainingMs / 1000)} s` : 'Closing…';
}

function createIntroduction() {
  const steps = [
    'Create a join code for the whole room, or invite each player by name.',
    'Put the spectator screen on a projector, if you have one.',
    'Open a question. The fastest reaction wins, however slow the player’s connection.',
  ];
  return [
    createElement('h2', {}, 'No question yet'),
    createElement('ul', { class: 'bullets muted' }, ...steps.map((step) => createElement('li', {}, step))),
  ];
}

/**
 * @param {QuestionState} state
 * @param {Outcome} outcome
 */
function createVerdict(state, outcome) {
  const { winner_entry: entry } = outcome;
  const judgements = outcome.judgements.map((judgement) =>
    createElement('p', { 'data-severity': 'warning' }, describeJudgement(judgement)),
  );
  const lateWinners = (outcome.late_winners ?? []).map(({ player_id, reaction_us }) =>
    createElement(
      'p',
      { 'data-severity': 'warning' },
      player_id === '' ? 'An erased player' : createUserText(player_id),
      ` reported a reaction of ${formatDuration(reaction_us)}, which would have won. The answer arrived after the question had closed.`,
    ),
  );
  if (!entry) {
    const earlyClose = outcome.voided ? undefined : describeEarlyClose(outcome.close_reason, outcome.missing_count);
    const warnings = earlyClose ? [createElement('p', { 'data-severity': 'warning' }, earlyClose)] : [];
    return [createElement('h3', {}, describeMissingWinner(state)), ...warnings, ...judgements, ...lateWinners];
  }
  const title = createElement(
    'h3',
    {},
    createUserText(entry.player_id),
    ` won in ${formatDuration(entry.reaction_us)}`,
  );
  const { label, severity, explanation } = describeVerification(outcome);
  return [
    title,
    createElement('p', { class: 'muted' }, createBadge(label, severity), ` ${explanation}`),
    ...judgements,
    ...lateWinners,
  ];
}
