import { Poller } from '../console/poller.js';
import { signIn } from '../console/sign-in.js';
import { createBadge, createElement, createStatistics, getElement, updateChildren } from '../shared/dom.js';
/** @import { ClusterStatus, NodeStatus, ShardStatus } from '../../host-client/index.js' */

/** Keeps the page responsive with 1,000 nodes. */
const MAX_LIST_ITEM_COUNT = 120;
const SEVERITY_ORDER = ['failure', 'warning', 'success'];

const connection = await signIn();
new Poller(connection, async () => showStatus(await connection.readStatus())).start();

/** @param {ClusterStatus} status */
function showStatus(status) {
  const { nodes, shards, control_leader, replication_factor } = status;
  const summary = {
    'Nodes up': `${nodes.filter((node) => node.state === 'up').length} of ${nodes.length}`,
    'Healthy shards': `${shards.filter((shard) => shard.state === 'healthy').length} of ${shards.length}`,
    Players: nodes.reduce((sum, node) => sum + node.player_count, 0),
    'Replication factor': replication_factor,
    'Control leader': control_leader ?? 'none',
  };
  updateChildren(getElement('cluster-summary'), createStatistics(summary));
  updateChildren(getElement('health'), [createHealthBanner(status)]);
  updateChildren(getElement('nodes'), createListItems(sortBySeverity(nodes), createNodeTile));
  updateChildren(getElement('shards'), createListItems(sortBySeverity(shards), createShardTile));
  getElement('view').hidden = false;
}

/** @param {ClusterStatus} status */
function createHealthBanner(status) {
  const { risks, cached, cache_age_ms: cacheAgeMs } = status;
  const [severity, title] = summarizeHealth(status);
  const banner = createElement('div', { class: `banner ${severity}` }, createElement('h1', {}, title));
  if (risks.length > 0) {
    banner.append(createElement('ul', { id: 'risks', class: 'bullets' }, ...createListItems(risks, (risk) => [risk])));
  }
  if (cached) {
    const period =
      typeof cacheAgeMs === 'number' ? `for ${Math.round(cacheAgeMs / 1000)} s` : 'since this node started';
    const text = ` No control leader has confirmed the lists of nodes and shards ${period}.`;
    banner.append(createElement('p', { id: 'cache-note' }, createBadge('cached', 'warning'), text));
  }
  return banner;
}

/**
 * Returns a severity and a headline.
 * @param {ClusterStatus} status
 */
function summarizeHealth({ questions_can_run, risks, cached }) {
  if (questions_can_run === false) return ['failure', 'Questions cannot run in some or all rooms'];
  return risks.length > 0 || cached
    ? ['warning', 'Questions can run, but the cluster needs attention']
    : ['success', 'The cluster is healthy'];
}

/**
 * @template T
 * @param {T[]} values
 * @param {(value: T) => (Node | string)[]} createContent
 */
function createListItems(values, createContent) {
  const items = values.slice(0, MAX_LIST_ITEM_COUNT).map((value) => createElement('li', {}, ...createContent(value)));
  const omittedCount = values.length - items.length;
  if (omittedCount > 0) items.push(createElement('li', {}, `${omittedCount} more: run fairbuzz status for all.`));
  return items;
}

/** @param {NodeStatus} node */
function createNodeTile(node) {
  const statistics = {
    Players: node.player_count,
    Leaders: node.leader_count,
    Replicas: node.replica_count,
    ...(typeof node.disk_free_bytes === 'number' && {
      'Free disk': `${(node.disk_free_bytes / 2 ** 30).toFixed(1)} GiB`,
    }),
  };
  return [
    createTileHeading(node.node_id, node.state),
    createElement('small', {}, node.http_url),
    createElement('small', {}, `Machine ${node.machine}, zone ${node.zone}`),
    createElement('dl', { class: 'statistics' }, ...createStatistics(statistics)),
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
  return createElement(
    'div',
    { class: 'tile-row' },
    createElement('h3', {}, title),
    createBadge(state, getSeverity(state)),
  );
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
  return ['down', 'unreachable', 'unavailable'].includes(state) ? 'failure' : 'warning';
}
