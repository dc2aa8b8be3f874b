import { dirname } from 'node:path';
import { startBackend } from './backend.js';
import { payWinners } from './payouts.js';
import { publishPictures } from './pictures.js';
import { createRooms, runShow } from './rooms.js';

const { host, show, showPath, stateDirectory, keySet, reviewQueue, ledger } = await startBackend('main.js');
await publishPictures(show, dirname(showPath), stateDirectory);
await createRooms(host, show, ledger);

const controller = new AbortController();
await Promise.all([
  payWinners(host, show, { ledger, reviewQueue, keySet, signal: controller.signal }),
  runShow(host, show, ledger, reviewQueue).then(() => controller.abort()),
]);
