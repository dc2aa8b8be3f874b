// Plays a show for points, corrects wrong answer keys, and saves the final standings.
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { findOrCreateShow, inviteAudience } from './audience.js';
import { startBackend } from './backend.js';
import { replaceFile } from './reviews.js';
/** @import { QuestionBody, RegradeRequest } from '@fairbuzz/host-client' */

/**
 * A question's `regrade` stands in for a referee who upholds a protest.
 * @typedef {import('./audience.js').Audience & {prize_cents: number, reveal_delay_ms: number,
 *   questions: (QuestionBody & {regrade?: RegradeRequest})[]}} ScoredShow
 */

const backend = await startBackend('scored.js');
const { host, stateDirectory } = backend;
/** @type {ScoredShow} */
const plan = backend.show;

const showId = await findOrCreateShow(backend, plan);
const { last_question, closed } = await host.shows.getShow(showId);
if (last_question === 0) await inviteAudience(backend, plan, showId);
if (!closed) {
  await playQuestions();
  await host.shows.closeShow(showId); // No judgement can change the standings afterward.
}
replaceFile(join(stateDirectory, `${encodeURIComponent(plan.id)}.csv`), await host.shows.getStandingsCsv(showId));
await printChampions();

/** Every call is idempotent, so a restarted backend repeats them. */
async function playQuestions() {
  for (const [index, { regrade, ...body }] of plan.questions.entries()) {
    const question = index + 1;
    await host.shows.openQuestion(showId, question, { ...body, reveal: true });
    const { winner } = await host.shows.waitForRuling(showId, question, { limit: 1 });
    await presentResult({ question, winner });
    if (!regrade) continue;
    // Without the number, a restarted backend would append a second regrade.
    const judgement = await host.shows.regradeQuestion(showId, question, regrade, { number: 1 });
    await presentResult({ question, winner: judgement.winner, regraded: true });
  }
}

/** The service sends the players their own totals. @param {object} result */
async function presentResult(result) {
  const { standings } = await host.shows.getStandings(showId, { limit: 3 });
  console.log(JSON.stringify({ ...result, leaders: standings.map(({ player_id, points }) => [player_id, points]) }));
  await sleep(plan.reveal_delay_ms);
}

/** Equal totals share the first rank, and the prize. */
async function printChampions() {
  const champions = [];
  for await (const { rank, player_id, points } of host.shows.listStandings(showId)) {
    if (rank > 1 || points === 0) break;
    champions.push(player_id);
  }
  const share_cents = champions.length > 0 ? Math.floor(plan.prize_cents / champions.length) : 0;
  console.log(JSON.stringify({ champions, share_cents }));
}
