/** Limits the number of concurrent operations. The others wait in FIFO order. */
export class Semaphore {
  #permitCount;
  /** @type {Set<(value?: undefined) => void>} */
  #waiters = new Set();

  /** @param {number} permitCount */
  constructor(permitCount) {
    this.#permitCount = permitCount;
  }

  /**
   * @template T
   * @param {() => Promise<T>} operation
   */
  async runWithPermit(operation) {
    if (this.#permitCount > 0) this.#permitCount--;
    else await new Promise((resolve) => this.#waiters.add(resolve));
    try {
      return await operation();
    } finally {
      const [waiter] = this.#waiters;
      if (this.#waiters.delete(waiter)) waiter();
      else this.#permitCount++;
    }
  }
}
