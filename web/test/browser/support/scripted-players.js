/** @import { BrowserContext } from '@playwright/test' */
/** @import { Room } from './room.js' */

/**
 * `delayMs`, from the prompt to the sending, defaults to `reactionMs`. Without `reactionMs`, the player is silent.
 * With `waitsForCutoff`, the player answers, or else passes, on a `cutoff` frame.
 * @typedef {{playerId: string, reactionMs?: number, delayMs?: number, choice?: string, waitsForCutoff?: boolean}} PlayerScript
 */

/**
 * Joins players that answer every question with an exact time. Their sockets are in one extra page, because Node.js 20
 * has no WebSocket.
 * @param {BrowserContext} context
 * @param {Room} room
 * @param {PlayerScript[]} scripts
 */
export async function joinScriptedPlayers(context, room, scripts) {
  const { tokens } = await room.callApi('POST', 'tokens', { player_ids: scripts.map((script) => script.playerId) });
  const [firstPage] = context.pages();
  const page = await context.newPage();
  await page.goto(new URL('play', room.getHostUrl()).href);
  await page.evaluate(
    runPlayers,
    scripts.map((script, index) => ({ ...script, ...tokens[index] })),
  );
  await firstPage?.bringToFront();
}

/** @param {(PlayerScript & {token: string, endpoints: string[]})[]} players */
async function runPlayers(players) {
  for (const { token, endpoints, reactionMs, delayMs = reactionMs, choice, waitsForCutoff } of players) {
    const socket = new WebSocket(endpoints[0]);
    const sendMessage = (/** @type {object} */ message) => socket.send(JSON.stringify(message));
    let response = {};
    socket.onopen = () => sendMessage({ type: 'join', token, session_id: 'scripted' });
    await new Promise((resolve, reject) => {
      socket.onclose = ({ code }) => reject(new Error(`the join ended with close code ${code}`));
      socket.onmessage = ({ data }) => {
        const { type, id, question, stamp } = JSON.parse(data);
        if (type === 'welcome') resolve(undefined);
        if (type === 'ping') sendMessage({ type: 'pong', id });
        if (type === 'cutoff' && waitsForCutoff) sendMessage(response);
        if (type !== 'prompt') return;
        response =
          reactionMs === undefined
            ? { type: 'pass', question }
            : { type: 'answer', question, stamp, reaction_us: reactionMs * 1000, choice };
        if (reactionMs !== undefined && !waitsForCutoff) setTimeout(sendMessage, delayMs, response);
      };
    });
  }
}
