// Probes that need an idle cluster, or a fault at an exact point of a question.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { waitUntilReady } from '../cluster.js';
import { Host, isRetryable } from '../host.js';
import { sleep, waitUntil } from '../time.js';
import { createAnswer, Game, SHORT_ALLOWANCE } from './game.js';
import { expectRefusalOrFlag, openContestedQuestion } from './understatement.js';

/** @import {Cluster} from '../cluster.js' */

const MAX_ESTIMATE_NOISE_MS = 50;

/**
 * Lets players on a follower's node see a prompt for `serviceTimeMs`, interrupts the primary, and expects a report of
 * 5 us to be refused on the same connection, and refused or flagged after a reconnect, reload, hedge or 20 joins.
 * @param {Cluster} cluster @param {number} serviceTimeMs
 * @param {(primary: import('../cluster.js').ClusterNode) => Promise<void>} interruptPrimary
 */
async function expectLowerBoundAfter(cluster, serviceTimeMs, interruptPrimary) {
  const game = await Game.create(new Host(cluster.manifest), SHORT_ALLOWANCE);
  const [primaryIndex, firstIndex, secondIndex] = await game.getReplicaIndexes();
  const playerIds = ['connected', 'silent', 'reconnected', 'reloaded', 'hedged', 'hedged', 'repeated'];
  const [connected, silent] = await Promise.all(playerIds.map((playerId) => game.joinPlayer(playerId, firstIndex)));
  const prompt = await openContestedQuestion(game);
  await game.waitForServiceTime(prompt, serviceTimeMs);
  await interruptPrimary(cluster.manifest.nodes[primaryIndex]);
  const [currentPrimaryIndex] = await game.getReplicaIndexes();
  for (let joinCount = 0; joinCount < 20; joinCount++) {
    const client = await game.joinPlayer('repeated', currentPrimaryIndex);
    await client.readFrame('prompt');
    await client.closeSocket(1001);
  }
  const clients = {
    reconnected: await game.joinPlayer('reconnected', secondIndex),
    reloaded: await game.joinPlayer('reloaded', secondIndex, 'second-session'),
    hedged: await game.joinPlayer('hedged', secondIndex),
    repeated: await game.joinPlayer('repeated', secondIndex),
  };
  const reply = await connected.requestReply(createAnswer(await connected.readFrame('prompt'), 5));
  assert.equal(reply, 'excessive_delay', JSON.stringify(await game.readOutcome('connected')));
  await expectRefusalOrFlag(game, clients, silent, serviceTimeMs);
}

/** @type {import('./game.js').ClusterProbes} */
export const OUTAGE_PROBES = {
  async "a restarted node that welcomes players answers the SDK's probe with 200, also during its warm-up"(cluster) {
    const game = await Game.create(new Host(cluster.manifest));
    const [node] = cluster.manifest.nodes;
    await cluster.stopNode(node);
    // The launcher turns the warm-up off on a machine with few cores.
    cluster.startNode(node, ['--set', 'node.warm_up_ms=6000']);
    await waitUntil(() => game.joinPlayer('a').catch(() => false), 'a welcome after the restart', 60_000, 100);
    const { status } = await fetch(`${node.http_url}/v1/play`);
    await waitUntilReady(cluster.manifest);
    assert.equal(status, 200);
  },

  'a 300 ms pause of the primary does not reset the lower bound': (cluster) =>
    expectLowerBoundAfter(cluster, 4000, (primary) => cluster.pauseNodes([primary], () => sleep(300))),

  async "the silence of one player's own connections on an idle node does not reset the lower bound"(cluster) {
    const game = await Game.create(new Host(cluster.manifest), SHORT_ALLOWANCE);
    const [, silent] = [await game.joinPlayer('a'), await game.joinPlayer('silent')];
    await game.waitForServiceTime(await openContestedQuestion(game), 4000);
    for (const hedged of [await game.joinPlayer('a', 1), await game.joinPlayer('a', 1)]) hedged.answersPings = false;
    // Exceeds a ping interval plus the time that a node needs to detect an outage.
    await sleep(4000);
    await expectRefusalOrFlag(game, { a: await game.joinPlayer('a', 2) }, silent, 8000);
  },

  async 'joining continuously does not stop the lower bound'(cluster) {
    const game = await Game.create(new Host(cluster.manifest), { max_link_delay_ms: 5500 });
    const [, silent] = [await game.joinPlayer('a'), await game.joinPlayer('silent')];
    const join = await game.createJoin('a');
    const prompt = await openContestedQuestion(game);
    let isJoining = true;
    const joinContinuously = async () => {
      // Connecting in advance leaves hardly any time between two joins.
      const connections = [game.connectClient(), game.connectClient(), game.connectClient()];
      for (let index = 0; isJoining; index++) {
        const joining = await connections[index];
        joining.sendFrame(join);
        connections.push(game.connectClient());
        await once(joining.socket, 'message', { signal: AbortSignal.timeout(15_000) });
        joining.socket.terminate();
      }
    };
    await Promise.all([joinContinuously(), game.waitForServiceTime(prompt, 8000).finally(() => (isJoining = false))]);
    await expectRefusalOrFlag(game, { a: await game.joinPlayer('a') }, silent, 8000);
  },

  async 'a pause beyond max_link_delay_ms neither refuses an answer nor enters its delay estimate'(cluster) {
    const game = await Game.create(new Host(cluster.manifest), { min_allowance_ms: 3000, max_link_delay_ms: 3000 });
    const client = await game.joinPlayer('a');
    await game.openQuestion();
    await client.requestReply(createAnswer(await client.readFrame('prompt'), 5));
    await game.readRuling();
    const previousEstimateMs = (await game.readOutcome('a')).evidence.predicted_delay_ms;
    await game.openQuestion({ answer_window_ms: 100 });
    const prompt = await client.readFrame('prompt');
    await cluster.pauseNodes(cluster.manifest.nodes, async () => {
      await sleep(100);
      client.sendFrame({ type: 'displayed', question: 2 });
      client.sendFrame(createAnswer(prompt, 100_000));
      await sleep(4000);
    });
    assert.equal((await client.readFrame('receipt', 'refusal')).type, 'receipt');
    const { evidence } = await game.readOutcome('a');
    assert.ok(evidence.predicted_delay_ms <= previousEstimateMs + MAX_ESTIMATE_NOISE_MS, JSON.stringify(evidence));
  },

  async 'without a quorum, a primary shows no welcome, prompt, verdict, cutoff, ruling or negative read'(cluster) {
    const host = new Host(cluster.manifest);
    const game = await Game.create(host);
    const createGameOnPrimary = async () => {
      const idleGame = await Game.create(host);
      const [primaryIndex] = await game.getReplicaIndexes();
      return (await idleGame.getReplicaIndexes())[0] === primaryIndex ? { idleGame, primaryIndex } : undefined;
    };
    const { idleGame, primaryIndex } = await waitUntil(
      createGameOnPrimary,
      'a second room of the same primary',
      15_000,
    );
    const [accepted, refused, idle, joining] = [
      await game.joinPlayer('accepted', primaryIndex),
      await game.joinPlayer('refused', primaryIndex),
      await idleGame.joinPlayer('idle', primaryIndex),
      await game.connectClient(primaryIndex),
    ];
    const clients = [accepted, refused, idle, joining];
    const join = await game.createJoin('joining');
    await game.openQuestion({ close_after: { answer_count: 1, trailing_ms: 0 } });
    const [prompt] = await Promise.all([accepted, refused].map((client) => client.readFrame('prompt')));
    const primary = cluster.manifest.nodes[primaryIndex];
    const others = cluster.manifest.nodes.filter((node) => node !== primary);
    await cluster.pauseNodes(others, async () => {
      const frameCounts = clients.map(({ frames }) => frames.length);
      accepted.sendFrame(createAnswer(prompt, 5));
      refused.sendFrame(createAnswer(prompt, 2 ** 53 - 1));
      joining.sendFrame(join);
      const responses = await Promise.all([
        host.sendOnce('PUT', idleGame.getQuestionPath(1), { prompt: 'text' }, primary),
        host.sendOnce('PUT', game.getQuestionPath(3), { prompt: 'text' }, primary),
        ...['1/ruling', '2/ruling', '1/answers/accepted'].map((route) =>
          host.sendOnce('GET', `${game.roomPath}/questions/${route}`, undefined, primary),
        ),
      ]);
      assert.deepEqual(
        responses.filter(({ status }) => !isRetryable(status)),
        [],
      );
      // The node sends the join elsewhere after about 3 s, which is also how long those requests take.
      const newFrames = clients.flatMap((client, index) =>
        client.frames.slice(frameCounts[index]).filter(({ type }) => client !== joining || type !== 'move'),
      );
      assert.deepEqual(
        newFrames.filter(({ type }) => type !== 'ping'),
        [],
      );
    });
  },

  async 'a crash of the primary neither disconnects the players of other nodes nor resets their lower bound'(cluster) {
    await expectLowerBoundAfter(cluster, 4000, (primary) => cluster.stopNode(primary));
  },
};
