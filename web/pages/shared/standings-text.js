import { formatCount } from './format.js';

/**
 * @param {{rank: number, player_id: string, points: number}[]} top The first entries, at least two if there are two.
 * @param {boolean} isFinal
 * @returns {{leaderId: string, text: string}} `text` follows `leaderId`, which is empty without a sole leader.
 */
export function describeLead([first, second], isFinal) {
  if (!first?.points) return { leaderId: '', text: isFinal ? 'Nobody scored.' : 'Nobody has scored yet.' };
  const points = formatCount(first.points, 'point');
  return second?.rank === 1
    ? { leaderId: '', text: `${isFinal ? 'First place' : 'The lead'} is shared, with ${points} each.` }
    : { leaderId: first.player_id, text: ` ${isFinal ? 'won the quiz' : 'leads'} with ${points}.` };
}
