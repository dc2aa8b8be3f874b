import { expect } from '@playwright/test';
import { checkLayout, test } from './support/fixtures.js';
import { joinScriptedPlayers } from './support/scripted-players.js';

test('the host writes a list, reorders it, and steps through it across a reload', async ({
  host,
  page,
  context,
  room,
}) => {
  await joinScriptedPlayers(context, room, [{ playerId: 'Ada', reactionMs: 0 }]);
  await host.openRoom(room.getHostUrl());
  await host.questionText.fill('One');
  for (const text of ['Three', 'Two', 'Unused']) {
    await host.clickButton('Add');
    await host.questionText.fill(text);
  }
  await host.clickButton('Delete');
  await host.drafts.last().click();
  await host.clickButton('Move up');
  await expect(host.drafts).toHaveText(['1. One', '2. Two', '3. Three']);
  await host.drafts.first().click();
  await checkLayout(page, 'host-drafts');

  for (const [index, text] of ['One', 'Two', 'Three'].entries()) {
    await expect(host.questionText).toHaveValue(text);
    await expect(host.summary).toContainText('1 player connected');
    await host.clickButton('Open question');
    await expect(host.panel).toContainText(new RegExp(`Question ${index + 1}.*${text}`, 's'));
    await room.waitForRuling(index + 1);
    await page.reload();
  }
  await expect(host.questionText).toHaveValue('Buzz now!');
});

test('a spreadsheet’s file is imported, and a saved list has no formula and is read back', async ({
  host,
  page,
  room,
}) => {
  await host.openRoom(room.getHostUrl());
  const lines = [
    'Friday, round 1',
    'Question;A;B;Correct;Notes',
    '"Say ""São"";\r\nagain";=1+1;-5;B;x',
    '@home?;;;3,5;',
  ];
  await host.importQuestions(Buffer.from(`\ufeff${lines.join('\r\n')}`, 'utf16le'));
  await expect(page.locator('#import-status')).toHaveText('Imported 2 questions. Ignored columns: Notes.');
  const checkFirstQuestion = async () => {
    await expect(host.drafts).toHaveText([/Say/, '2. @home?']);
    await expect(host.questionText).toHaveValue('Say "São";\nagain');
    expect(await host.listChoices()).toEqual(['=1+1', '-5', '']);
    await expect(page.getByLabel('Choice 2 is correct')).toBeChecked();
  };
  await checkFirstQuestion();

  const savedContent = await host.downloadFile('Save CSV');
  expect(savedContent).toMatch(/"'=1\+1".*"'@home\?"/s);
  await host.clickButton('Delete all');
  await host.clickButton('Remove all');
  await expect(host.questionText).toHaveValue('Buzz now!');
  await host.importQuestions(savedContent);
  await checkFirstQuestion();
});

test('a file that cannot be read changes nothing, and the message names the cause', async ({ host, page, room }) => {
  await host.openRoom(room.getHostUrl());
  await host.questionText.fill('Kept');
  const filesByMessage = {
    'save it as “CSV UTF-8”': Buffer.from('Question\nSão Paulo?', 'latin1'),
    'Row 3 has an unmatched quotation mark': 'Question,Correct\nOne,1\n"Two,2\nThree,3',
    'holds at most 500': `Question\n${'Q\n'.repeat(500)}`,
    'larger than 1 MB': 'Q'.repeat(1_000_001),
  };
  for (const [message, content] of Object.entries(filesByMessage)) {
    await host.importQuestions(content);
    await expect(page.getByRole('alert')).toContainText(message);
  }
  await expect(host.drafts).toHaveText(['1. Kept']);
});

test('of two drafts with one prompt, the one whose answer was asked is removed', async ({ host, page, room }) => {
  await host.openRoom(room.getHostUrl());
  await host.importQuestions(
    'Question,Choice 1,Choice 2,Correct\nWhose flag?,Italy,Peru,Italy\nWhose flag?,Italy,Peru,Peru\nLast,,,',
  );
  await expect(host.drafts).toHaveCount(3);

  await room.openQuestion({ prompt: { text: 'Whose flag?', choices: ['Italy', 'Peru'] }, correct_choices: ['Peru'] });

  await expect(host.drafts).toHaveCount(2);
  await expect(page.getByLabel('Choice 1 is correct')).toBeChecked();
});
