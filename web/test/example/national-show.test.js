// Runs national.js and scored.js of examples/prize-show on a real cluster, and kills each during its show.
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { after, before, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { readTransactions } from '../../../examples/prize-show/ledger.js';
import { HostClient, verifyShowRuling } from '../../host-client/index.js';
import { joinRoom } from '../../sdk/index.js';
import { Cluster } from '../browser/support/cluster.js';
import { startApprover } from './approver.js';
import { installExample, runCommand } from './installation.js';
/** @import { Player, Ruling } from '../../sdk/index.js' */

Object.assign(globalThis, { document: { hidden: true, addEventListener() {} } });

/** @type {Record<string, {reactionMs: number, choices: string}>} The correct choice is b. */
const PLAYERS = {
  eliminated: { reactionMs: 150, choices: 'abb' },
  revived: { reactionMs: 400, choices: 'abb' },
  steady: { reactionMs: 700, choices: 'bbb' },
  careless: { reactionMs: 250, choices: 'bab' },
};
const BODY = { prompt: 'Pick b', correct_choices: ['b'], answer_window_ms: 60_000 };
const AUDIENCES = {
  'existing rooms': { rooms: [['eliminated', 'steady'], ['revived'], ['careless']] },
  'a huge game': { players: Object.keys(PLAYERS) },
};

const workDirectory = mkdtempSync(join(tmpdir(), 'fairbuzz-national-'));
const exampleDirectory = installExample(workDirectory);
const cluster = new Cluster();
before(() => cluster.start());
after(async () => {
  await cluster.stop();
  rmSync(workDirectory, { recursive: true });
});

/**
 * @param {string} join_url
 * @param {{reactionMs: number, choices: string | string[]}} behavior
 */
function joinPlayer(join_url, { reactionMs, choices }) {
  const endpoints = cluster.nodes.map(({ http_url }) => `${http_url.replace('http', 'ws')}/v1/play`);
  const player = joinRoom({ token: join_url.split('#token=')[1], endpoints });
  player.on('prompt', ({ question }) => {
    const timeStamp = performance.now() + reactionMs;
    setTimeout(() => player.answer({ timeStamp }, choices[question - 1]), reactionMs + 2);
  });
  return player;
}

/**
 * Returns the exit code.
 * @param {string[]} args The script, the plan's path and the state directory.
 * @param {AbortSignal} signal
 * @param {(message: any) => boolean} handleMessage Gets each printed line, and returns whether to kill the backend.
 */
async function runScript([script, ...args], signal, handleMessage) {
  writeFileSync(
    join(exampleDirectory, 'cluster.json'),
    JSON.stringify({ api_key: cluster.apiKey, nodes: cluster.nodes }),
  );
  const backend = spawn(process.execPath, [script, 'cluster.json', ...args], {
    cwd: exampleDirectory,
    stdio: ['ignore', 'pipe', 'inherit'],
    signal,
  });
  createInterface(backend.stdout).on('line', (line) => handleMessage(JSON.parse(line)) && backend.kill('SIGKILL'));
  return (await once(backend, 'close'))[0];
}

for (const [index, [name, audience]] of Object.entries(AUDIENCES).entries()) {
  test(`a restarted backend pays the jackpot of ${name} once`, { timeout: 300_000 }, async (context) => {
    const questions = [BODY, { ...BODY, extra_players: ['revived'] }, BODY];
    const plan = { id: name, prize_cents: 900, lobby_ms: 120_000, reveal_delay_ms: 500, questions, ...audience };
    const stateDirectory = join(exampleDirectory, `state-${index}`);
    writeFileSync(join(exampleDirectory, 'plan.json'), JSON.stringify(plan));
    /** @type {Player[]} */
    const players = [];
    /** @type {Map<string, Ruling>} */
    const finalRulings = new Map();
    // A loaded machine flags honest players.
    const approver = startApprover(stateDirectory);
    context.after(async () => {
      for (const player of players) player.close();
      await approver.terminate();
    });

    /** @param {number} [killedAtQuestion] */
    function runBackend(killedAtQuestion = 0) {
      return runScript(
        ['national.js', 'plan.json', stateDirectory],
        context.signal,
        ({ player_id, join_url, question }) => {
          if (join_url) {
            const player = joinPlayer(join_url, PLAYERS[player_id]);
            player.on('ruling', (ruling) => ruling.question === 3 && finalRulings.set(player_id, ruling));
            players.push(player);
          }
          return question === killedAtQuestion;
        },
      );
    }
    assert.deepEqual([await runBackend(2), await runBackend(), await runBackend()], [null, 0, 0]);

    const payouts = readTransactions(join(stateDirectory, 'ledger.jsonl')).flatMap(({ payouts }) => payouts);
    assert.deepEqual(
      payouts.map(({ player_id, amount_cents }) => [player_id, amount_cents]),
      [['revived', 900]],
    );
    assert.equal(runCommand(exampleDirectory, process.execPath, 'audit.js', stateDirectory), 'Verified 1 payouts');
    assert.deepEqual(
      Object.keys(PLAYERS).map(
        (playerId) => finalRulings.get(playerId)?.you.rank ?? finalRulings.get(playerId)?.you.eligible,
      ),
      [false, 1, 2, false],
    );

    const host = new HostClient({ urls: cluster.nodes.map((node) => node.http_url), apiKey: cluster.apiKey });
    const { show_id = '', certificate } = payouts[0];
    const ranking = [];
    for await (const entry of host.shows.listRanking(show_id, 3)) ranking.push(entry);
    const ruling = { ...(await host.shows.waitForRuling(show_id, 3, { limit: 1 })), ranking };
    assert.equal((await verifyShowRuling(certificate, await host.getSigningKeys(), ruling)).show_closed, true);
  });
}

for (const isHugeGame of [false, true]) {
  test(
    `a jackpot waits for the review of a banned winner, isHugeGame=${isHugeGame}`,
    { timeout: 300_000 },
    async (context) => {
      const plan = {
        id: `banned-${isHugeGame}`,
        prize_cents: 900,
        lobby_ms: 120_000,
        reveal_delay_ms: 600_000,
        questions: [BODY],
        ...(isHugeGame ? { players: ['steady'] } : { rooms: [['steady']] }),
      };
      const stateDirectory = join(exampleDirectory, `state-${plan.id}`);
      writeFileSync(join(exampleDirectory, 'plan.json'), JSON.stringify(plan));
      const runBackend = (/** @type {(message: any) => boolean} */ handleMessage) =>
        runScript(['national.js', 'plan.json', stateDirectory], context.signal, handleMessage);
      const readLedger = () => readTransactions(join(stateDirectory, 'ledger.jsonl'));
      // A presenter who never releases the result holds the first run until it is killed.
      await runBackend(({ join_url, question }) => {
        const player = join_url && joinPlayer(join_url, PLAYERS.steady);
        if (player) context.after(() => player.close());
        return question === 1;
      });
      const host = new HostClient({ urls: cluster.nodes.map((node) => node.http_url), apiKey: cluster.apiKey });
      const [showId, roomId] = (readLedger()[0].roomIds ?? []).map(String);
      await (isHugeGame
        ? host.shows.banPlayer(showId, 'steady', 'Script')
        : host.banPlayer(roomId, 'steady', 'Script'));
      writeFileSync(join(exampleDirectory, 'plan.json'), JSON.stringify({ ...plan, reveal_delay_ms: 0 }));
      const approver = startApprover(stateDirectory);
      context.after(() => approver.terminate());

      assert.equal(await runBackend(() => false), 0);

      const [{ review }] = readLedger().flatMap(({ payouts }) => payouts);
      assert.ok(review?.concerns.includes(isHugeGame ? 'bans_unknown' : 'banned'), `concerns=${review?.concerns}`);
    },
  );
}

test("a room's winner of a show's question is not paid", { timeout: 300_000 }, async (context) => {
  // The installed copy resolves the host client's package.
  const [{ Ledger }, { payWinners }, { ReviewQueue }] = await Promise.all(
    ['ledger.js', 'payouts.js', 'reviews.js'].map((fileName) => import(join(exampleDirectory, fileName))),
  );
  const host = new HostClient({ urls: cluster.nodes.map((node) => node.http_url), apiKey: cluster.apiKey });
  const { room_id } = await host.createRoom({});
  const [{ token }] = await host.createTokens(room_id, ['steady']);
  const player = joinPlayer(`#token=${token}`, PLAYERS.steady);
  context.after(() => player.close());
  await new Promise((resolve) => player.on('welcome', resolve));
  const { show_id } = await host.shows.createShow({ room_ids: [room_id] });
  await host.shows.openQuestion(show_id, 1, BODY);
  assert.equal(
    (await host.waitForRuling(room_id, (await host.shows.waitForRuling(show_id, 1)).question)).winner,
    'steady',
  );
  await host.shows.closeShow(show_id);
  await host.closeRoom(room_id);

  const ledgerPath = join(workDirectory, 'show-room.jsonl');
  const ledger = new Ledger(ledgerPath);
  ledger.commitTransaction({ showId: 'rooms', roomIds: [room_id], paidRoomIds: [], payouts: [] });
  const controller = new AbortController();
  context.after(() => controller.abort());
  const options = { ledger, reviewQueue: new ReviewQueue(workDirectory), keySet: await host.getSigningKeys() };
  const consumption = payWinners(host, { id: 'rooms', prize_cents: 900 }, { ...options, signal: controller.signal });
  while (!ledger.paidRoomIds.has(room_id)) await Promise.race([consumption, sleep(50)]);
  controller.abort();
  await consumption;

  assert.deepEqual(
    readTransactions(ledgerPath).flatMap(({ payouts, heldPayouts = [] }) => [...payouts, ...heldPayouts]),
    [],
  );
});

test('a restarted backend scores the sample show, and regrades it once', { timeout: 300_000 }, async (context) => {
  /** @type {Record<string, {reactionMs: number, choices: string[]}>} */
  const behaviors = {
    'p-7f3a9c': { reactionMs: 200, choices: ['RIO', '9000', 'Lima'] },
    'p-d41e08': { reactionMs: 400, choices: ['sao  paulo', '8 km', 'Quito'] },
    'p-52b6e1': { reactionMs: 600, choices: ['Sampa', '8,848', 'Lima'] },
  };
  const plan = { ...JSON.parse(readFileSync(join(exampleDirectory, 'scored.json'), 'utf8')), reveal_delay_ms: 500 };
  writeFileSync(join(exampleDirectory, 'plan.json'), JSON.stringify(plan));
  const stateDirectory = join(exampleDirectory, 'state-scored');
  /** @type {Promise<[string, number?, number?]>[]} */
  const finalStandings = [];
  /** @type {any[]} */
  const results = [];

  /** @param {boolean} isKilledAfterRegrade */
  function runBackend(isKilledAfterRegrade) {
    return runScript(['scored.js', 'plan.json', stateDirectory], context.signal, (message) => {
      const { player_id, join_url, regraded } = message;
      if (join_url) {
        const player = joinPlayer(join_url, behaviors[player_id]);
        context.after(() => player.close());
        finalStandings.push(
          new Promise((resolve) =>
            player.on(
              'standings',
              ({ question, you }) => question === 3 && resolve([player_id, you?.rank, you?.points]),
            ),
          ),
        );
      } else {
        results.push(message);
      }
      return isKilledAfterRegrade && regraded;
    });
  }
  assert.deepEqual([await runBackend(true), await runBackend(false)], [null, 0]);

  assert.deepEqual(
    [...results.slice(0, 2), ...results.slice(-3, -1)].map(({ question, winner, leaders }) =>
      [question, winner, ...leaders[0]].join(' '),
    ),
    ['1 p-7f3a9c p-7f3a9c 110', '1 p-d41e08 p-d41e08 110', '2 p-52b6e1 p-d41e08 110', '3 p-7f3a9c p-d41e08 110'],
  );
  assert.deepEqual(results.at(-1), { champions: ['p-d41e08'], share_cents: 50_000 });
  assert.deepEqual(readFileSync(join(stateDirectory, 'scored-pilot.csv'), 'utf8').trim().split('\r\n'), [
    'player_id,rank,points,win_count,correct_count',
    '"p-d41e08",1,110,1,1',
    '"p-52b6e1",2,80,1,3',
    '"p-7f3a9c",3,25,1,1',
  ]);
  assert.deepEqual(await Promise.all(finalStandings), [
    ['p-7f3a9c', 3, 25],
    ['p-d41e08', 1, 110],
    ['p-52b6e1', 2, 80],
  ]);
  const host = new HostClient({ urls: cluster.nodes.map((node) => node.http_url), apiKey: cluster.apiKey });
  const [{ roomIds }] = readTransactions(join(stateDirectory, 'ledger.jsonl'));
  assert.equal((await host.shows.getStandings(`${roomIds?.[0]}`)).judgement_count, 1);
});
