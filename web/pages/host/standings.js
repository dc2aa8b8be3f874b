import { formatCount } from '../shared/format.js';
import { describeVerification } from './result-text.js';
/** @import { QuestionState } from '../../host-client/index.js' */

/** @typedef {{playerId: string, rank: number, winCount: number, doubtfulCount: number}} Standing */

/**
 * Counts the current winners, so that judgements apply. Players with equal counts share a rank.
 * @param {QuestionState[]} states All questions of a room.
 * @param {string[]} playerIds Listed even without a win.
 * @returns {Standing[]} Most wins first.
 */
export function computeStandings(states, playerIds) {
  const outcomes = states.flatMap(({ outcome }) => outcome ?? []);
  const standingsById = new Map(
    [...playerIds, ...outcomes.flatMap(({ winner }) => winner ?? [])].map((playerId) => [
      playerId,
      { playerId, rank: 0, winCount: 0, doubtfulCount: 0 },
    ]),
  );
  for (const outcome of outcomes) {
    const standing = outcome.winner !== null && standingsById.get(outcome.winner);
    if (!standing) continue;
    standing.winCount++;
    if (describeVerification(outcome).severity === 'warning') standing.doubtfulCount++;
  }
  const standings = [...standingsById.values()].sort((left, right) => right.winCount - left.winCount);
  for (const [index, standing] of standings.entries()) {
    const previous = standings[index - 1];
    standing.rank = previous?.winCount === standing.winCount ? previous.rank : index + 1;
  }
  return standings;
}

/**
 * @param {Standing[]} standings
 * @param {boolean} isFinal
 * @returns {{leaderId: string, text: string}} `text` follows `leaderId`, which is empty without a sole leader.
 */
export function describeLead(standings, isFinal) {
  const leaders = standings.filter(({ rank, winCount }) => rank === 1 && winCount > 0);
  if (leaders.length === 0)
    return { leaderId: '', text: isFinal ? 'Nobody won a question.' : 'Nobody has won a question yet.' };
  const wins = formatCount(leaders[0].winCount, 'win');
  return leaders.length === 1
    ? { leaderId: leaders[0].playerId, text: ` ${isFinal ? 'won the quiz' : 'leads'} with ${wins}.` }
    : {
        leaderId: '',
        text: `${leaders.length} players ${isFinal ? 'tied for first place' : 'share the lead'} with ${wins} each.`,
      };
}
