import { execFileSync } from 'node:child_process';
import { join } from 'node:path';
import { REPOSITORY_DIRECTORY } from './cluster.js';

/** Runs before all tests, so that a compilation error fails the run once instead of every test. */
export default function buildServer() {
  execFileSync(join(REPOSITORY_DIRECTORY, 'bin/fairbuzz'), ['--help'], { stdio: ['ignore', 'ignore', 'inherit'] });
}
