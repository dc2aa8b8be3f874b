// Calls the routes that the example does not use, on a real cluster.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { HostClient } from '../../host-client/index.js';
import { joinRoom } from '../../sdk/index.js';
import { Cluster } from '../browser/support/cluster.js';
/** @import { Player, PlayerEvents } from '../../sdk/index.js' */

Object.assign(globalThis, { document: { hidden: true } });

/**
 * @template {keyof PlayerEvents} Name
 * @param {Player} player
 * @param {Name} name
 * @returns {Promise<PlayerEvents[Name]>}
 */
function waitForEvent(player, name) {
  return new Promise((resolve) => player.on(name, resolve));
}

/**
 * @template T
 * @param {AsyncIterable<T>} items
 * @param {keyof T} field
 */
async function collectField(items, field) {
  const values = [];
  for await (const item of items) values.push(item[field]);
  return values;
}

test('the host client and the SDK agree with the server', { timeout: 900_000 }, async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  const host = new HostClient({ urls: cluster.nodes.map((node) => node.http_url), apiKey: cluster.apiKey });
  const { room_id } = await host.createRoom({ name: 'Routes' });
  const playerId = 'zoë/? +';
  const [grant] = await host.createTokens(room_id, [playerId, 'bo']);
  const player = joinRoom(grant);
  context.after(() => player.close());
  await waitForEvent(player, 'welcome');
  const spectator = joinRoom((await host.createTokens(room_id, ['screen'], { role: 'spectator' }))[0]);
  context.after(() => spectator.close());
  assert.equal((await waitForEvent(spectator, 'welcome')).role, 'spectator');
  const spectatorRuling = waitForEvent(spectator, 'ruling');

  await host.banPlayer(room_id, 'bo', 'Test');
  await host.unbanPlayer(room_id, 'bo');
  assert.deepEqual(await collectField(host.listPlayers(room_id, { limit: 1 }), 'presence'), ['invited', 'present']);
  assert.deepEqual(await collectField(host.listRooms(), 'name'), ['Routes']);

  const body = { prompt: 'Go', answer_window_ms: 120_000, min_reaction_ms: 0, correct_choices: ['b'] };
  await Promise.all([
    waitForEvent(player, 'prompt'),
    host.openQuestions([{ room_id, question: 1 }], body, { publish: 'immediately' }),
  ]);
  assert.equal((await host.getQuestion(room_id, 1)).open, true);
  assert.equal(await host.getCertificate(room_id, 1), undefined);
  player.answer({ timeStamp: performance.now() }, 'b');
  assert.equal((await spectatorRuling).winner_entry?.player_id, playerId);

  assert.equal((await host.getAnswer(room_id, 1, playerId)).rank, 1);
  assert.equal((await host.getOutcome(room_id, 1)).winner, playerId);
  assert.deepEqual(await collectField(host.listAnswers(room_id, 1), 'correct'), [true]);
  assert.deepEqual(await collectField(host.listQuestions(room_id), 'open'), [false]);
  const feedPages = await Promise.all((await host.listFeedPartitions()).map((partition) => host.readFeed(partition)));
  assert.deepEqual(
    feedPages.flatMap(({ rulings }) => rulings.map(({ winner }) => winner)),
    [playerId],
  );
  assert.equal((await host.getCluster()).nodes.length, 3);
  assert.match((await host.createQrCode('text')).rows[0], /^[01]+$/);
  await assert.rejects(host.drainNode('absent'), { code: 'node_not_found' });
  await assert.rejects(host.cancelDrain('absent'), { code: 'node_not_found' });

  player.close();
  player.rejoin();
  await waitForEvent(player, 'ruling');
  assert.deepEqual([player.getRound(1)?.prompt, player.getRound(1)?.answer?.choice], ['Go', 'b']);
  await Promise.all([waitForEvent(player, 'state'), host.removePlayer(room_id, playerId)]);
  assert.deepEqual([player.state, player.closeReason], ['removed', 'removed']);
  await host.erasePlayer(room_id, playerId);
  assert.equal((await host.getAnswer(room_id, 1, playerId)).evidence.erased, true);
});
