import { createHash } from 'node:crypto';

/** A repeatable random stream. Streams with different names are independent, so scheduling cannot reorder draws. */
export class Random {
  #name;
  #drawCount = 0;

  /** @param {string} name */
  constructor(name) {
    this.#name = name;
  }

  /** @param {string | number} name */
  deriveStream(name) {
    return new Random(`${this.#name}/${name}`);
  }

  /** Both bounds are inclusive. @param {number} min @param {number} max */
  drawInteger(min, max) {
    const hash = createHash('sha256').update(`${this.#name}#${this.#drawCount++}`).digest();
    return min + (hash.readUIntBE(0, 6) % (max - min + 1));
  }

  /** @param {number} percent */
  drawBoolean(percent) {
    return this.drawInteger(1, 100) <= percent;
  }

  /** @template T @param {readonly T[]} items */
  drawItem(items) {
    return items[this.drawInteger(0, items.length - 1)];
  }

  /** @template T @param {readonly T[]} items */
  shuffleItems(items) {
    const remaining = [...items];
    return items.map(() => remaining.splice(this.drawInteger(0, remaining.length - 1), 1)[0]);
  }
}
