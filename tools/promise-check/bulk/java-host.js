import { execFileSync, spawn } from 'node:child_process';
import { EventEmitter, once } from 'node:events';
import { readdirSync, statSync } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';

/** @import * as Api from '../../../web/host-client/api-types.js' */

/** Opens questions through the Java host client that the launcher of a checkout has built last. */
export class JavaHost {
  #child;
  #replies = new EventEmitter();

  /** @param {string} checkout @param {string[]} urls @param {string} apiKey */
  constructor(checkout, urls, apiKey) {
    const javaHome = execFileSync(join(checkout, 'bin/fairbuzz'), ['--print-java-home'], { encoding: 'utf8' }).trim();
    const cacheDirectory = join(checkout, 'target/launcher');
    const [libraryDirectory] = readdirSync(cacheDirectory)
      .filter((name) => !name.startsWith('.'))
      .map((name) => join(cacheDirectory, name))
      .sort((first, second) => statSync(second).mtimeMs - statSync(first).mtimeMs);
    const flags = ['--enable-native-access=ALL-UNNAMED', '--sun-misc-unsafe-memory-access=allow'];
    const source = join(import.meta.dirname, 'OpenQuestions.java');
    this.#child = spawn(
      join(javaHome, 'bin/java'),
      [...flags, '-cp', `${libraryDirectory}/*`, source, apiKey, ...urls],
      { stdio: ['pipe', 'pipe', 'inherit'] },
    );
    createInterface(this.#child.stdout).on('line', (line) => {
      const reply = JSON.parse(line);
      this.#replies.emit(reply.prompt, reply);
    });
    this.#child.on('exit', (code) => this.#replies.emit('error', new Error(`the Java host exited with ${code}`)));
  }

  /**
   * @param {Api.QuestionId[]} rooms
   * @param {{prompt: string, correct_choices: string[], answer_window_ms: number}} body Each call needs its own prompt.
   * @returns {Promise<Api.OpenResult[]>}
   */
  async openQuestions(rooms, { prompt, correct_choices: [correct_choice], answer_window_ms }) {
    this.#child.stdin.write(`${JSON.stringify({ rooms, prompt, correct_choice, answer_window_ms })}\n`);
    const [{ results, error }] = await once(this.#replies, prompt);
    if (error) throw new Error(error);
    return results;
  }
}
