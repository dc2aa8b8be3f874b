import { Configuration, DefaultApi } from './typescript-fetch/index';

declare const process: { argv: string[] };

function assertEqual<T>(actual: T, expected: T): void {
  if (actual !== expected) throw new Error(`expected ${expected}, got ${actual}`);
}

async function callRoutes(basePath: string, accessToken: string, roomId: string): Promise<void> {
  const api = new DefaultApi(new Configuration({ basePath, accessToken }));
  const path = { roomId, question: 1 };
  const body = { prompt: '?', answerWindowMs: 1000, correctChoices: ['a'] };
  const reasonRequest = { reason: 'test' };

  const roomSettings = { name: 'typescript', retentionS: 600, idempotencyKey: 'typescript' };
  const otherRoom = await api.createRoom({ roomSettings });
  assertEqual((await api.createRoom({ roomSettings })).roomId, otherRoom.roomId);
  assertEqual((await api.getRoom(otherRoom)).name, 'typescript');
  const bulkOpenRequest = { rooms: [{ ...otherRoom, question: 1 }], body };
  assertEqual((await api.openQuestions({ bulkOpenRequest })).results[0].status, 201);
  assertEqual((await api.createTokens({ roomId, tokenRequest: { playerIds: ['ed'] } })).tokens.length, 1);

  await api.openQuestion({ ...path, question2: body });
  assertEqual((await api.getRuling(path)).status, 'collecting');
  assertEqual((await api.getCertificate(path)).certificate, undefined);
  assertEqual((await api.getQuestion(path)).open, true);
  assertEqual((await api.disqualifyPlayer({ ...path, playerId: 'bo', reasonRequest })).digest, null);
  assertEqual((await api.getAnswer({ ...path, playerId: 'di' })).status, 'pending');
  assertEqual((await api.getRuling({ ...path, waitMs: 30_000 })).winner, 'ana');
  assertEqual((await api.getAnswer({ ...path, playerId: 'ana' })).evidence.choice, 'a');
  assertEqual((await api.listAnswers(path)).answers.length, 4);
  assertEqual((await api.getOutcome(path)).winnerEntry?.rank, 2);
  assertEqual((await api.listAwaitedPlayers(path)).awaitedCount, 0);
  assertEqual((await api.closeQuestion(path)).missingCount, 1);
  assertEqual((await api.voidQuestion({ ...path, reasonRequest })).sequence, 2);
  assertEqual((await api.listQuestions({ roomId })).questions[0].outcome?.voided, true);
  assertEqual(typeof (await api.getCertificate(path)).certificate, 'string');

  await api.banPlayer({ roomId, playerId: 'ana', reasonRequest });
  assertEqual((await api.listPlayers({ roomId })).players[0].banReason, 'test');
  await api.liftBan({ roomId, playerId: 'ana' });
  await api.removePlayer({ roomId, playerId: 'bo' });
  await api.closeRoom({ roomId });
  await api.deleteRoom(otherRoom);
  assertEqual((await api.listRooms()).next, null);
  for (const id of (await api.listFeedPartitions()).partitions) {
    assertEqual((await api.readFeedEvents({ id })).cursor, (await api.readFeed({ id })).cursor);
  }

  assertEqual((await api.getClusterStatus()).nodes.length, 1);
  assertEqual((await api.getSigningKeys()).keys.length, 2);
  await api.createQrCode({ qrCodeRequest: { text: 'a' } });
  const { checkpointId } = await api.createBackupCheckpoint({ shard: 0 });
  await api.exportBackupPage({ shard: 0, checkpointId });
  await api.getMetrics();
  await api.checkHealth();
  await api.checkReadiness();
  console.log('The TypeScript client parsed every reply.');
}

void callRoutes(process.argv[2], process.argv[3], process.argv[4]);
