import { callApi, signIn, startPolling } from './api.js';
import { createElement, createStatistics, getElement, updateChildren } from './dom.js';

/**
 * @typedef {{node_id: string, machine: string, zone: string, state: string, replica_count: number,
 *   leader_count: number, player_count: number}} NodeStatus
 * @typedef {{node_id: string, role: string, lag_entries: number | null}} ReplicaStatus
 * @typedef {{shard: number, state: string, read_only: boolean, replicas: ReplicaStatus[]}} ShardStatus
 * @typedef {{replication_factor: number, control_leader: string | null, nodes: NodeStatus[], shards: ShardStatus[],
 *   risks: string[]}} ClusterStatus
 */

/** Keeps the page responsive with 1,000 nodes. */
const MAX_LIST_ITEM_COUNT = 120;
const SEVERITY_ORDER = ['failure', 'warning', 'success'];

await signIn();
startPolling(async () => showStatus(await callApi('GET', 'cluster')));

/** @param {ClusterStatus} status */
function showStatus({ nodes, shards, risks, control_leader, replication_factor }) {
  const summary = {
    'Nodes up': `${nodes.filter((node) => node.state === 'up').length} of ${nodes.length}`,
    'Healthy shards': `${shards.filter((shard) => shard.state === 'healthy').length} of ${shards.length}`,
    Players: nodes.reduce((sum, node) => sum + node.player_count, 0),
    'Replication factor': replication_factor,
    'Control leader': control_leader ?? 'none',
  };
  updateChildren(getElement('cluster-summary'), createStatistics(summary));
  getElement('risks').hidden = risks.length === 0;
  showList('risks', risks, (risk) => [risk]);
  showList('nodes', sortBySeverity(nodes), createNodeTile);
  showList('shards', sortBySeverity(shards), createShardTile);
}

/**
 * @template T
 * @param {string} listId
 * @param {T[]} values
 * @param {(value: T) => (Node | string)[]} createContent
 */
function showList(listId, values, createContent) {
  const items = values.slice(0, MAX_LIST_ITEM_COUNT).map((value) => createElement('li', {}, ...createContent(value)));
  const omittedCount = values.length - items.length;
  if (omittedCount > 0) items.push(createElement('li', {}, `${omittedCount} more: run fairbuzz status for all.`));
  updateChildren(getElement(listId), items);
}

/** @param {NodeStatus} node */
function createNodeTile(node) {
  const counts = { Players: node.player_count, Leaders: node.leader_count, Replicas: node.replica_count };
  return [
    createTileHeading(node.node_id, node.state),
    createElement('small', {}, `Machine ${node.machine}, zone ${node.zone}`),
    createElement('dl', { class: 'statistics' }, ...createStatistics(counts)),
  ];
}

/** @param {ShardStatus} shard */
function createShardTile(shard) {
  const rows = shard.replicas.map(({ node_id, role, lag_entries }) =>
    createElement(
      'div',
      { class: 'tile-row' },
      node_id,
      createElement(
        'small',
        role === 'follower' ? {} : { 'data-severity': getSeverity(role) },
        lag_entries ? `${role}, lag ${lag_entries}` : role,
      ),
    ),
  );
  return [createTileHeading(`Shard ${shard.shard}${shard.read_only ? ' (read-only)' : ''}`, shard.state), ...rows];
}

/**
 * @param {string} title
 * @param {string} state
 */
function createTileHeading(title, state) {
  const badge = createElement('span', { class: 'badge', 'data-severity': getSeverity(state) }, state);
  return createElement('div', { class: 'tile-row' }, createElement('h3', {}, title), badge);
}

/**
 * @template {{state: string}} T
 * @param {T[]} values
 */
function sortBySeverity(values) {
  return SEVERITY_ORDER.flatMap((severity) => values.filter((value) => getSeverity(value.state) === severity));
}

/** @param {string} state A node state, shard state or replica role. */
function getSeverity(state) {
  if (['up', 'healthy', 'leader'].includes(state)) return 'success';
  return ['down', 'unavailable'].includes(state) ? 'failure' : 'warning';
}
