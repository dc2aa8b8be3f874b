export { JoinError, redeemJoinCode } from './join-code.js';
export { joinRoom, Player } from './player.js';

/** @typedef {import('./join-code.js').JoinGrant} JoinGrant */
/** @typedef {import('./messages.js').HostMessage} HostMessage */
/** @typedef {import('./player.js').PlayerOptions} PlayerOptions */
/** @typedef {import('./session.js').PlayerEvents} PlayerEvents */
/** @typedef {import('./connection-pool.js').ConnectionState} ConnectionState */
/** @typedef {import('./connection-pool.js').StandbyMode} StandbyMode */
/** @typedef {import('./round-summary.js').RoundSummary} RoundSummary */
/** @typedef {import('./media-presenter.js').MediaEvent} MediaEvent */
/** @typedef {import('./media-loader.js').PreloadStatus} PreloadStatus */
/** @typedef {import('./round.js').PassCause} PassCause */
/** @typedef {import('./messages.js').Welcome} Welcome */
/** @typedef {import('./messages.js').Prompt} Prompt */
/** @typedef {import('./messages.js').Answer} Answer */
/** @typedef {import('./messages.js').Pass} Pass */
/** @typedef {import('./messages.js').Cutoff} Cutoff */
/** @typedef {import('./messages.js').Progress} Progress */
/** @typedef {import('./messages.js').Receipt} Receipt */
/** @typedef {import('./messages.js').Refusal} Refusal */
/** @typedef {import('./messages.js').RefusalReason} RefusalReason */
/** @typedef {import('./messages.js').Recap} Recap */
/** @typedef {import('./messages.js').Ruling} Ruling */
/** @typedef {import('./messages.js').Reveal} Reveal */
/** @typedef {import('./messages.js').ShowSummary} ShowSummary */
/** @typedef {import('./messages.js').TopEntry} TopEntry */
/** @typedef {import('./messages.js').JudgedOutcome} JudgedOutcome */
/** @typedef {import('./messages.js').Standings} Standings */
/** @typedef {import('./messages.js').ProtocolError} ProtocolError */
