import { execFileSync } from 'node:child_process';
import { cpSync, existsSync, readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { pathToFileURL } from 'node:url';
import { REPOSITORY_DIRECTORY } from '../browser/support/cluster.js';

/**
 * Commits the working tree's sources to a new repository, and installs both packages from its git URL into a copy of
 * the example.
 * @param {string} workDirectory
 * @returns {string} The directory of the copy.
 */
export function installExample(workDirectory) {
  const sourceDirectory = join(workDirectory, 'source');
  const listArguments = [
    'ls-files',
    '-co',
    '--exclude-standard',
    '.gitignore',
    'LICENSE',
    'package.json',
    'index.*',
    'web',
    'examples',
  ];
  for (const path of runCommand(REPOSITORY_DIRECTORY, 'git', ...listArguments).split('\n')) {
    cpSync(join(REPOSITORY_DIRECTORY, path), join(sourceDirectory, path));
  }
  runCommand(sourceDirectory, 'git', 'init');
  runCommand(sourceDirectory, 'git', 'add', '.');
  runCommand(
    sourceDirectory,
    'git',
    '-c',
    'user.name=test',
    '-c',
    'user.email=test@example.com',
    'commit',
    '-m',
    'Test',
  );

  const exampleDirectory = join(workDirectory, 'prize-show');
  cpSync(join(sourceDirectory, 'examples/prize-show'), exampleDirectory, { recursive: true });
  const packages = ['sdk', 'host-client'].map((name) => `@fairbuzz/${name}@git+${pathToFileURL(sourceDirectory)}`);
  runCommand(exampleDirectory, 'npm', 'install', '--no-audit', '--no-fund', ...packages);
  return exampleDirectory;
}

/**
 * @param {string} directory
 * @param {string} command
 * @param {string[]} args
 */
export function runCommand(directory, command, ...args) {
  return execFileSync(command, args, { cwd: directory, encoding: 'utf8', stdio: 'pipe' }).trim();
}

/**
 * @param {string} stateDirectory
 * @returns {import('../../../examples/prize-show/reviews.js').Review[]}
 */
export function listPendingReviews(stateDirectory) {
  const directory = join(stateDirectory, 'reviews');
  const names = new Set(existsSync(directory) ? readdirSync(directory) : []);
  return [...names]
    .filter((name) => name.endsWith('.json') && !names.has(name.replace('.json', '.decision')))
    .map((name) => JSON.parse(readFileSync(join(directory, name), 'utf8')));
}
