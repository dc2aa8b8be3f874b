// Calls the routes that the example does not use, on a real cluster.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { HostClient } from '../../host-client/index.js';
import { joinRoom, redeemJoinCode } from '../../sdk/index.js';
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

  const body = { prompt: 'Go', answer_window_ms: 120_000, min_reaction_ms: 0, correct_choices: ['b'], reveal: true };
  await Promise.all([
    waitForEvent(player, 'prompt'),
    host.openQuestions([{ room_id, question: 1 }], body, { publish: 'immediately' }),
  ]);
  assert.equal((await host.getQuestion(room_id, 1)).open, true);
  assert.equal(await host.getCertificate(room_id, 1), undefined);
  player.answer({ timeStamp: performance.now() }, 'b');
  assert.equal((await spectatorRuling).winner_entry?.player_id, playerId);
  assert.deepEqual((await spectatorRuling).reveal, {
    correct_choices: ['b'],
    choice_counts: [{ choice: 'b', count: 1 }],
    other_count: 0,
  });
  const { max_possible_gain_ms = NaN, margin_ms = NaN } = await host.getOutcome(room_id, 1);
  assert.ok(max_possible_gain_ms >= 0 && margin_ms > 0, `gain=${max_possible_gain_ms} margin=${margin_ms}`);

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

  assert.equal(await host.getJoinCode(room_id), null);
  const { code } = await host.setJoinCode(room_id);
  const guestGrant = await redeemJoinCode({ url: host.url, code, name: ' Sam ' });
  assert.deepEqual([guestGrant.room_name, guestGrant.player_id], ['Routes', 'Sam']);
  const otherDevice = { url: host.url, code, deviceKey: 'another-device-key' };
  await assert.rejects(redeemJoinCode({ ...otherDevice, name: 'BO' }), { name: 'JoinError', code: 'name_taken' });
  await host.sendMessage(room_id, { text: 'Welcome' });
  const guest = joinRoom(guestGrant);
  context.after(() => guest.close());
  assert.deepEqual((await waitForEvent(guest, 'message')).message, { text: 'Welcome' });
  const { show_id } = await host.shows.createShow({ room_ids: [room_id] });
  const [cleared] = await Promise.all([waitForEvent(guest, 'message'), host.shows.sendMessage(show_id, null)]);
  assert.equal(cleared.message, null);
  assert.deepEqual(await host.sendMessageToRooms([room_id], 'Bye'), []);
  assert.deepEqual(await host.getMessage(room_id), { revision: 3, message: 'Bye' });
  await host.setJoinCode(room_id, { locked: true });
  await assert.rejects(redeemJoinCode({ ...otherDevice, name: 'Tara' }), { code: 'room_locked' });
  await host.banPlayer(room_id, 'Sam', 'Test');
  await assert.rejects(redeemJoinCode({ url: host.url, code, name: 'Tara' }), { code: 'player_banned' });
  await host.deleteJoinCode(room_id);
  await assert.rejects(redeemJoinCode(otherDevice), { code: 'join_code_not_found' });
});
