// Probes of who gets paid: successors, late winners and verification.
import assert from 'node:assert/strict';
import { sleep } from '../time.js';
import { createAnswer, Game, SHORT_ALLOWANCE, startQuestion } from './game.js';

/** @type {import('./game.js').Probes} */
export const OUTCOME_PROBES = {
  async 'a script that answers on the cutoff frame is flagged, and its disqualification lets the runner-up win'(host) {
    const { game, client, other, prompt } = await startQuestion(host, {
      close_after: { answer_count: 1, trailing_ms: 0 },
    });
    await sleep(400);
    client.sendFrame(createAnswer(prompt, 400_000));
    await other.readFrame('cutoff');
    other.sendFrame(createAnswer(await other.readFrame('prompt'), 399_999));
    const { winner, winner_verified, ranking } = await game.readRuling();
    assert.deepEqual(
      [winner, winner_verified, ranking.length, ranking[0].flags],
      ['b', false, 1, ['unexplained_delay']],
    );
    await host.sendRequest('PUT', `${game.getQuestionPath()}/disqualifications/b`, { reason: 'script' });
    assert.equal((await host.pollResource(`${game.getQuestionPath()}/outcome`)).winner, 'a');
  },

  async 'a late answer that would have won is listed in the outcome, and changes no ruling'(host) {
    const game = new Game(host, await host.createRoom(SHORT_ALLOWANCE));
    const [late, other] = [await game.joinPlayer('late'), await game.joinPlayer('other')];
    await game.openQuestion({ answer_window_ms: 300 });
    assert.equal(await other.requestReply(createAnswer(await other.readFrame('prompt'), 10)), 'receipt');
    const ruling = await game.readRuling();
    assert.equal(await late.requestReply(createAnswer(await late.readFrame('prompt'), 5)), 'late');
    const { winner, late_winners } = await host.pollResource(`${game.getQuestionPath()}/outcome`);
    assert.deepEqual([winner, late_winners], ['other', [{ player_id: 'late', reaction_us: 5 }]]);
    assert.deepEqual(await game.readRuling(), ruling);
  },

  async 'a page that reloads across the opening is timed from its prompt, and cannot win verified by that delay'(host) {
    const game = await Game.create(host);
    const [closed, other] = await game.joinPlayers('reloaded', 'other');
    await closed.closeSocket(1001);
    await sleep(500);
    await game.openQuestion();
    const otherPrompt = await other.readFrame('prompt');
    await sleep(1000);
    other.sendFrame(createAnswer(otherPrompt, 700_000));
    const reloaded = await game.joinPlayer('reloaded', 0, 'second-session');
    const prompt = await reloaded.readFrame('prompt');
    reloaded.sendFrame(createAnswer(prompt, 5));
    const { winner, winner_verified } = await game.readRuling();
    assert.deepEqual([prompt.elapsed_us, winner, winner_verified], [undefined, 'reloaded', false]);
  },
};
