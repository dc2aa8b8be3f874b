import { execFileSync } from 'node:child_process';
import { cpSync, existsSync, mkdirSync, readFileSync, rmSync } from 'node:fs';
import { join, matchesGlob } from 'node:path';
import { REPOSITORY_DIRECTORY } from './render.js';

/** @typedef {{entrypoint: string[], env: Record<string, string>}} Image */

/** @param {string} name */
function readInstructions(name) {
  const lines = readFileSync(join(REPOSITORY_DIRECTORY, name), 'utf8').split('\n');
  return lines.filter((line) => line !== '' && !line.startsWith('#'));
}

/** Lists the tracked files that .dockerignore admits. The last pattern that matches a file or one of its parents decides. */
function listBuildContext() {
  const patterns = readInstructions('.dockerignore');
  const files = execFileSync('git', ['ls-files', '-z'], { cwd: REPOSITORY_DIRECTORY, encoding: 'utf8' }).split('\0');
  return files.filter((file) => {
    const paths = file.split('/').map((_, index, names) => names.slice(0, index + 1).join('/'));
    const matchesFile = (/** @type {string} */ pattern) =>
      paths.some((path) => matchesGlob(path, pattern.replace(/^!/, '')));
    return patterns.findLast(matchesFile)?.startsWith('!') && existsSync(join(REPOSITORY_DIRECTORY, file));
  });
}

/**
 * Runs the Dockerfile's build and `fairbuzz` commands, with `directory` in place of /opt. This machine stands in for the base image.
 * @param {string} directory @returns {Image}
 */
export function buildImage(directory) {
  const sourceDirectory = join(directory, 'source');
  mkdirSync(sourceDirectory, { recursive: true });
  listBuildContext().forEach((file) => cpSync(join(REPOSITORY_DIRECTORY, file), join(sourceDirectory, file)));
  const launcher = join(REPOSITORY_DIRECTORY, 'bin/fairbuzz');
  const JAVA_HOME = execFileSync(launcher, ['--print-java-home'], { encoding: 'utf8' }).trim();
  /** @type {Image} */
  const image = { entrypoint: [], env: { JAVA_HOME, PATH: process.env.PATH ?? '' } };
  for (const instruction of readInstructions('Dockerfile')) {
    const argument = instruction.replace(/^\w+ /, '').replaceAll('/opt/', `${directory}/`);
    if (/^RUN (\.\/mvnw|mkdir|fairbuzz) /.test(instruction)) {
      const env = { ...process.env, ...image.env };
      execFileSync('sh', ['-c', argument], { cwd: sourceDirectory, env, stdio: ['ignore', 2, 2] });
    } else if (instruction.startsWith('ENV ')) {
      const [name, value] = argument.split('=');
      image.env[name] = value.replace(/\$(\w+)/g, (_, reference) => image.env[reference]);
    } else if (instruction.startsWith('ENTRYPOINT ')) {
      image.entrypoint = JSON.parse(argument);
    }
  }
  rmSync(sourceDirectory, { recursive: true });
  return image;
}
