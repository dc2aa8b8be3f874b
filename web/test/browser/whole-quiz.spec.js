import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';
import { FALSE_START_MS } from './support/player-page.js';
import { joinScriptedPlayers } from './support/scripted-players.js';
/** @import { HostPage } from './support/host-page.js' */

const HEADER = 'Question,Type,Correct,Seconds,Result,Choice 1,Choice 2,Choice 3';

/**
 * @param {HostPage} host
 * @param {number} question
 */
async function openQuestion(host, question) {
  await expect(host.summary).toContainText('2 players connected');
  await host.clickButton('Open question');
  await expect(host.panel).toContainText(`Question ${question} · open`);
}

test('a wrong key is regraded, and all screens get the answer, the standings and the winner', async ({
  host,
  page,
  context,
  room,
  joinPlayer,
  openPhone,
}) => {
  await joinScriptedPlayers(context, room, [{ playerId: '=Bo', reactionMs: 200, choice: 'Sydney' }]);
  const ada = await joinPlayer('Ada');
  const screen = await openPhone(await room.createSpectatorUrl());
  await screen.page.setViewportSize({ width: 1280, height: 720 });
  await host.openRoom(room.getHostUrl());
  await host.importQuestions(`${HEADER}\nCapital of Australia?,,Sydney,120,,Sydney,Canberra,Perth`);
  await expect(host.questionText).toHaveValue('Capital of Australia?');
  await openQuestion(host, 1);
  await expect(ada.prompt).toContainText('Australia');
  await ada.page.waitForTimeout(FALSE_START_MS);
  await ada.tapButton('Canberra');
  await expect(ada.outcome).toContainText('Wrong answer');
  await expect(ada.correctAnswer).toHaveText('Correct answer: Sydney');
  await expect(screen.page.locator('.choice-count')).toHaveText(['Sydney1', 'Canberra1', 'Perth0']);
  await expect(ada.standings.locator('li')).toHaveText(['1=Bo2 points', '2Ada0 points']);

  await host.clickButton('Regrade question 1');
  await host.dialog.getByLabel('Sydney').uncheck();
  await host.dialog.getByLabel('Canberra').check();
  await checkLayout(page, 'host-regrade');
  await host.clickButton('Regrade');
  await expect(host.verdict).toContainText('Ada won');
  await expect(host.standings).toHaveText([/^1\.Ada.*2 points/, /^2\.=Bo.*0 points/]);
  await ada.reloadPage();
  await expect(ada.outcome).toContainText('You won!');
  for (const viewer of [ada, screen]) {
    await expect(viewer.correctAnswer).toHaveText('Correct answer: Canberra');
    await expect(viewer.rankingRows.filter({ hasText: '=Bo' })).toContainText('wrong');
    await expect(viewer.standings.locator('li').first()).toHaveText('1Ada2 points');
  }
  await checkLayout(ada.page, 'player-standings');
  await checkLayout(screen.page, 'spectator-standings');
  await checkLayout(page, 'host-regraded');

  await room.callApi('POST', 'close');
  for (const viewer of [ada, screen]) await expect(viewer.standings).toContainText('Ada won the quiz with 2 points.');
  await checkLayout(ada.page, 'player-final');
  await checkLayout(screen.page, 'spectator-final');
  expect(await host.downloadFile('Download standings')).toMatch(/Ada"?,1,2,1,1\r?\n"?'=Bo/);
  expect(await host.downloadFile('Download all answers')).toContain(`1,Capital of Australia?,"'=Bo",Sydney,200,wrong`);
});

test('typed answers are graded as text, by the nearest number and by the host', async ({
  host,
  page,
  room,
  joinPlayer,
}) => {
  const [ada, bo] = [await joinPlayer('Ada'), await joinPlayer('Bo')];
  await host.openRoom(room.getHostUrl());
  await host.importQuestions(
    [HEADER, 'Largest city?,,São Paulo|Sampa,120', 'Height?,number,"8,849",120', 'A mammal?,host,,120,on release'].join(
      '\n',
    ),
  );
  await expect(host.drafts).toHaveCount(3);
  await checkLayout(page, 'host-typed-form');
  await openQuestion(host, 1);
  await ada.typeAnswer('é'.repeat(65));
  await checkLayout(ada.page, 'player-typing');
  await ada.typeAnswer('Rio');
  await bo.typeAnswer(' sao  paulo');
  await expect(bo.outcome).toContainText('You won!');
  await expect(ada.outcome).toContainText(/Wrong answer.*Your answer: Rio/s);
  await expect(ada.correctAnswer).toContainText('São Paulo');

  await openQuestion(host, 2);
  await ada.typeAnswer('9000 m');
  await ada.typeAnswer('9000');
  await bo.typeAnswer('8000');
  await expect(ada.outcome).toContainText('You won!');

  await openQuestion(host, 3);
  await ada.typeAnswer('Shark');
  await bo.typeAnswer('Whale');
  await expect(host.verdict).toContainText('Waiting for you to grade');
  await host.clickButton('End quiz');
  await expect(host.dialog).toContainText('Question 3: the answers have not been graded');
  await host.clickButton('Cancel');
  await host.clickButton('Release the result');
  await expect(ada.outcome).toContainText('The host is grading');
  await expect(page.locator('#release-ruling')).toBeHidden();
  await host.clickButton('Grade the answers');
  await host.dialog.getByLabel('Whale').check();
  await checkLayout(page, 'host-grading');
  await host.clickButton('Grade');
  await expect(bo.outcome).toContainText('You won!');
  await expect(ada.outcome).toContainText('Wrong answer');

  await page.getByRole('button', { name: /Height\?/ }).click();
  await host.clickButton('Regrade question 2');
  await host.dialog.getByLabel('Correct number').fill('8001');
  await host.clickButton('Regrade');
  await expect(ada.page.getByRole('log')).toContainText('Question 2: your answer is now wrong. Bo wins it.');
  await expect(host.standings).toHaveText([/^1\.Bo.*6 points/, /^2\.Ada.*0 points/]);
});

test('only a withheld ruling offers a release, also if it is voided', async ({ host, page, room }) => {
  await host.openRoom(room.getHostUrl());
  for (const [index, publish] of ['on_release', 'immediately'].entries()) {
    await room.openQuestion({ publish, points: { win: 1 } });
    await room.waitForRuling();
    await room.callApi('PUT', `questions/${index + 1}/void`, { reason: publish });
    await expect(host.verdict).toContainText(`Voided: ${publish}`);
    if (publish === 'on_release') await host.clickButton('Release the result');
    await expect(page.locator('#release-ruling')).toBeHidden();
    expect((await room.callApi('GET', 'standings')).question).toBe(index + 1);
  }
});

test('a grading without a correct answer ends the players’ wait', async ({ host, room, joinPlayer }) => {
  const ada = await joinPlayer('Ada');
  await host.openRoom(room.getHostUrl());
  await room.openQuestion({ prompt: { text: 'A mammal?', input: 'text' }, grading: 'host', reveal: true });
  await ada.typeAnswer('Shark');
  await host.clickButton('Grade the answers');
  await host.dialog.getByLabel('A correct answer that is not listed').fill('Whale');
  await host.clickButton('Grade');
  await expect(host.verdict).toContainText('No winner: no correct answer');
  await expect(ada.correctAnswer).toHaveText('Correct answer: Whale');
  await expect(ada.outcome).toContainText('Wrong answer');

  await host.clickButton('Regrade question 1');
  await host.dialog.getByLabel('Whale').uncheck();
  await host.clickButton('Regrade');
  await expect(ada.correctAnswer).toBeHidden();
});
