export const MAX_PAGE_SIZE = 1000;

/**
 * Reads the start of a list, so that a room or cluster of any size costs a bounded number of requests.
 * @template T
 * @param {(options: {limit: number}) => AsyncIterable<T>} listItems
 * @param {number} maxItemCount
 */
export async function readListStart(listItems, maxItemCount) {
  const items = [];
  for await (const item of listItems({ limit: Math.min(maxItemCount + 1, MAX_PAGE_SIZE) })) {
    if (items.length === maxItemCount) return { items, hasMore: true };
    items.push(item);
  }
  return { items, hasMore: false };
}
