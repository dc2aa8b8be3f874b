// What the scenario files cannot express: the page's life cycle, events and `discoverEndpoints`.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { joinRoom } from '../../sdk/index.js';
import { ENDPOINTS, FakeBrowser } from './fake-browser.js';

/** @param {FakeBrowser} browser */
function joinWithStandby(browser) {
  const session = browser.joinPlayer();
  session.socket.acceptJoin({ node: 'n1', standby_endpoints: ENDPOINTS.slice(1) });
  browser.advanceTime(10_100);
  return { ...session, standby: browser.sockets[1].acceptJoin({ node: 'n2' }) };
}

test('an unload reaches both connections', (context) => {
  const browser = new FakeBrowser(context);
  const { socket, standby } = joinWithStandby(browser);
  browser.window.dispatchEvent(new Event('beforeunload'));
  browser.window.dispatchEvent(new Event('pagehide'));
  for (const { sentMessages, clientCloseCode, clientCloseReason } of [socket, standby]) {
    assert.deepEqual(sentMessages.at(-1), { type: 'pong', id: 0, unloading: true });
    assert.deepEqual([clientCloseCode, clientCloseReason], [4005, 'unload']);
  }
});

test('a prompt on the standby is displayed, and its pass goes to both connections', (context) => {
  const browser = new FakeBrowser(context);
  const { player, events, socket, standby } = joinWithStandby(browser);
  standby.deliverPrompt();
  browser.renderFrame();
  socket.deliverPrompt();
  player.pass();
  assert.equal(events.prompt.length, 1);
  for (const connection of [socket, standby]) {
    assert.deepEqual(connection.sentMessages.slice(-2), [
      { type: 'displayed', question: 1 },
      { type: 'pass', question: 1 },
    ]);
  }
});

test('a promotion carries the pass, and the application sees no reconnect', (context) => {
  const browser = new FakeBrowser(context);
  const { player, events, socket, standby } = joinWithStandby(browser);
  socket.deliverPrompt();
  browser.renderFrame();
  player.pass();
  assert.deepEqual(standby.getSent('pass'), []);
  socket.closeFromServer();
  assert.deepEqual(standby.sentMessages.slice(-2), [{ type: 'promote' }, { type: 'pass', question: 1 }]);
  standby.acceptJoin({ node: 'n2' });
  assert.deepEqual(events.state, ['connected']);
  assert.equal(events.welcome.length, 1);
});

test('progress is reported only for the open question', (context) => {
  const { events, socket } = new FakeBrowser(context).startRound({ question: 2 });
  const progress = { type: 'progress', question: 2, responded_count: 3, player_count: 5, remaining_ms: 1500 };
  socket.deliver({ ...progress, question: 1 });
  socket.deliver(progress);
  socket.deliverRuling(2);
  socket.deliver(progress);
  assert.deepEqual(events.progress, [progress]);
});

test('progress that arrives on two connections is reported once', (context) => {
  const { events, socket, standby } = joinWithStandby(new FakeBrowser(context));
  const progress = { type: 'progress', question: 1, responded_count: 3, player_count: 5, remaining_ms: 1500 };
  for (const connection of [socket, standby, socket, standby]) connection.deliver(progress);
  assert.deepEqual(events.progress, [progress, progress]);
});

const BALANCER_URL = 'ws://lb.test/v1/play';
for (const [offeredUrl, expectedUrl] of [
  [ENDPOINTS[1], BALANCER_URL],
  [`${BALANCER_URL}?node=n2`, `${BALANCER_URL}?node=n2`],
]) {
  test(`without discovery, an offer of ${offeredUrl} dials the standby at ${expectedUrl}`, (context) => {
    const browser = new FakeBrowser(context);
    joinRoom({ token: 'token', endpoints: [BALANCER_URL], discoverEndpoints: false });
    browser.getLastSocket().acceptJoin({ node: 'n1', endpoints: [offeredUrl], standby_endpoints: [offeredUrl] });
    browser.advanceTime(1100);
    assert.deepEqual(
      browser.sockets.map(({ url }) => url),
      [BALANCER_URL, expectedUrl],
    );
  });
}
