import { Question } from './question.mjs';

/** @typedef {{type: string, question: number, reaction_us: number, choice?: string}} PlayerMessage */

/** One quiz room, backed by the Socket.IO room of the same ID. */
export class Room {
  /** @type {Map<string, import("socket.io").Socket>} The newest socket of each seated player. */
  seats = new Map();
  /** @type {Question[]} */
  questions = [];
  /** @type {Set<string>} Players who missed a deadline and have sent no message since. */
  #awayIds = new Set();
  #io;

  /** @param {import("socket.io").Server} io @param {string} id */
  constructor(io, id) {
    this.#io = io;
    this.id = id;
  }

  /** @param {import("./question.mjs").QuestionBody} body */
  openQuestion(body) {
    const question = new Question(this.id, this.questions.length + 1, body, [...this.seats.keys()], this.#awayIds);
    this.questions.push(question);
    question.addCloseListener(() => {
      this.#awayIds = new Set(question.undecidedIds);
      for (const playerId of question.eligibleIds)
        this.seats.get(playerId)?.send(question.buildRulingMessage(playerId));
    });
    // A broadcast encodes the packet and its WebSocket frame once.
    this.#io.to(this.id).emit('message', question.promptMessage);
  }

  /** @param {string} playerId @param {import("socket.io").Socket} socket */
  seatPlayer(playerId, socket) {
    this.seats.set(playerId, socket);
    socket.join(this.id);
    socket.on('message', (/** @type {PlayerMessage} */ message) => this.#handleMessage(playerId, socket, message));
    socket.on('disconnect', (reason) => {
      if (reason !== 'client namespace disconnect' || this.seats.get(playerId) !== socket) return;
      this.seats.delete(playerId);
      this.questions.at(-1)?.stopAwaitingPlayer(playerId);
    });
    const latest = this.questions.at(-1);
    const closed = this.questions.findLast((question) => question.isClosed);
    if (closed?.eligibleIds.has(playerId)) socket.send(closed.buildRulingMessage(playerId));
    if (latest !== closed && latest?.eligibleIds.has(playerId)) socket.send(latest.promptMessage);
  }

  /** @param {string} playerId @param {import("socket.io").Socket} socket @param {PlayerMessage} message */
  #handleMessage(playerId, socket, message) {
    this.#awayIds.delete(playerId);
    if (message?.type !== 'answer' && message?.type !== 'pass') return;
    const question = this.questions[message.question - 1];
    if (message.type === 'answer') {
      const reason = question
        ? question.recordAnswer(playerId, message.reaction_us, message.choice ?? null)
        : 'invalid_stamp';
      socket.send(
        reason
          ? { type: 'refusal', question: message.question, reason, detail: '' }
          : { type: 'receipt', question: message.question, reaction_us: message.reaction_us },
      );
    }
    question?.stopAwaitingPlayer(playerId);
  }
}
