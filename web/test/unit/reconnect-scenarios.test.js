// Runs the scenario files that the Java client also runs. scenarios/reconnect/README.md has the format.
import assert from 'node:assert/strict';
import { readdirSync, readFileSync } from 'node:fs';
import { test } from 'node:test';
import { setImmediate as flushMicrotasks } from 'node:timers/promises';
import { joinRoom } from '../../sdk/index.js';
import { SeatStore } from '../../sdk/seat-store.js';
import { FakeBrowser } from './fake-browser.js';
/** @import { TestContext } from 'node:test' */
/** @import { Welcome } from '../../sdk/messages.js' */
/** @import { StandbyMode } from '../../sdk/index.js' */

const SCENARIO_DIRECTORY = new URL('../../../scenarios/reconnect/', import.meta.url);
const CLAIMS = { room_id: 'r0-reloaded', sub: 'Zoë???>>>' };
const TOKEN = `header.${Buffer.from(JSON.stringify(CLAIMS)).toString('base64url')}.signature`;
const STEP_MS = 100;
/** @type {Record<number, string>} */
const CLOSE_KINDS = { 1000: 'leave', 4000: 'keep', 4005: 'end' };

const formatEndpoint = (/** @type {string} */ name) => name.replace(/^(\w+)(\/\w+)?/, 'ws://$1.test$2/v1/play');
const parseEndpoints = (/** @type {string} */ names) => names.split(',').map(formatEndpoint);
const getEndpointName = (/** @type {string} */ url) => url.replace(/ws:\/\/|\.test|\/v1\/play/g, '');

class ScenarioRunner {
  /** @type {string[]} */
  outputs = [];
  #timeMs = 0;
  /** @type {Set<string>} */
  #recordedOutputs = new Set();

  /**
   * @param {TestContext} context
   * @param {string[]} endpoints
   * @param {StandbyMode} standby
   * @param {boolean} isReload
   */
  constructor(context, endpoints, standby, isReload) {
    this.endpoints = endpoints;
    this.browser = new FakeBrowser(context);
    // The seat of another player must not make a first join a reload.
    const welcome = { room_id: CLAIMS.room_id, player_id: isReload ? CLAIMS.sub : 'other' };
    new SeatStore(/** @type {Welcome} */ (welcome), 'earlier-session').releaseSession();
    this.player = joinRoom({ token: TOKEN, endpoints, standby });
  }

  /** @param {number} timeMs */
  async advanceTo(timeMs) {
    await this.#recordOutputs();
    while (this.#timeMs < timeMs) {
      this.browser.advanceTime(STEP_MS - 1);
      this.#timeMs += STEP_MS - 1;
      await this.#recordOutputs();
      this.browser.advanceTime(1);
      this.#timeMs++;
      await this.#recordOutputs();
    }
  }

  /** @param {string[]} words */
  applyInput([name, target, ...args]) {
    if (name === 'answer') return assert.ok(this.player.answer(this.browser.createInputEvent()));
    if (name === 'leave') return this.player.leave();
    if (name === 'disconnect') return this.player.close();
    if (name === 'network_change') return this.browser.window.dispatchEvent(new Event('online'));
    const socket = this.browser.sockets[Number(target.slice(1)) - 1];
    assert.ok(socket, `${target} was not dialed by ${this.#timeMs} ms; outputs: ${this.outputs.join(', ')}`);
    switch (name) {
      case 'open':
        return socket.completeHandshake();
      case 'welcome': {
        const { endpoint, endpoints, standby } = Object.fromEntries(args.map((arg) => arg.split('=')));
        socket.completeHandshake();
        return socket.deliver({
          type: 'welcome',
          room_id: 'room',
          player_id: 'ada',
          endpoint: endpoint && formatEndpoint(endpoint),
          node: (endpoint ?? getEndpointName(socket.url)).replace(/.*[/?]/, ''),
          standby_endpoints: standby && parseEndpoints(standby),
          endpoints: endpoints ? parseEndpoints(endpoints) : this.endpoints,
        });
      }
      case 'ping':
        return socket.deliver({
          type: 'ping',
          id: 1,
          next_ms: Number(args[0]),
          standby_permit: args[1] && args[1] === 'permit=true',
          standby_endpoints: args[2] && parseEndpoints(args[2].replace('standby=', '')),
        });
      case 'timeouts':
        return socket.deliver({ type: 'timeouts', reply_ms: Number(args[0]), promotion_ms: Number(args[1]) });
      case 'move':
        return socket.deliver({ type: 'move', endpoints: parseEndpoints(args[0]) });
      case 'close':
        return socket.closeFromServer(Number(args[0]), args[1]);
      case 'prompt':
        socket.deliverPrompt({ answer_window_ms: 120_000 });
        return this.browser.renderFrame();
      case 'receipt':
        return socket.deliver({ type: 'receipt', question: 1, reaction_us: 0 });
      case 'ruling':
        return socket.deliverRuling();
      default:
        assert.fail(`unknown input ${name}`);
    }
  }

  async #recordOutputs() {
    for (const probe of this.browser.probes.splice(0)) probe.respond(204);
    await flushMicrotasks();
    for (const [index, socket] of this.browser.sockets.entries()) {
      const name = `c${index + 1}`;
      const [join] = socket.getSent('join');
      this.#recordOnce(`dial ${name} ${getEndpointName(socket.url)}`);
      if (socket.clientCloseCode) this.#recordOnce(`close ${name} ${CLOSE_KINDS[socket.clientCloseCode]}`);
      if (!join?.standby) continue;
      this.#recordOnce(`standby ${name} ${join.main_node}`);
      for (const type of ['promote', 'answer']) {
        if (socket.getSent(type).length > 0) this.#recordOnce(`${type} ${name}`);
      }
    }
  }

  /** @param {string} output */
  #recordOnce(output) {
    if (!this.#recordedOutputs.has(output)) this.outputs.push(`${this.#timeMs} < ${output}`);
    this.#recordedOutputs.add(output);
  }
}

for (const fileName of readdirSync(SCENARIO_DIRECTORY).filter((name) => name.endsWith('.txt'))) {
  test(fileName, async (context) => {
    const lines = readFileSync(new URL(fileName, SCENARIO_DIRECTORY), 'utf8')
      .split('\n')
      .map((line) => line.replace(/#.*/, '').trim().split(/\s+/));
    const getHeader = (/** @type {string} */ name) => lines.find((words) => words[0] === name)?.slice(1) ?? [];
    const standby = /** @type {StandbyMode} */ (getHeader('standby')[0]);
    const runner = new ScenarioRunner(
      context,
      getHeader('endpoints').map(formatEndpoint),
      standby,
      getHeader('session')[0] === 'reload',
    );

    for (const [time, kind, ...words] of lines.filter((words) => /^\d+$/.test(words[0]))) {
      await runner.advanceTo(Number(time));
      if (kind === '>') runner.applyInput(words);
    }

    const expectedOutputs = lines.filter((words) => words[1] === '<').map((words) => words.join(' '));
    const { compare } = new Intl.Collator('en', { numeric: true });
    assert.deepEqual(runner.outputs.sort(compare), expectedOutputs.sort(compare));
    const joins = runner.browser.sockets.flatMap((socket) => socket.getSent('join'));
    assert.equal(new Set(joins.map((join) => join.session_id)).size, 1);
  });
}
