/** Limits the number of concurrent operations. The others wait in FIFO order. */
export class Semaphore {
  #permitCount;
  #maxPermitMs;
  /** @type {Set<(value?: undefined) => void>} */
  #waiters = new Set();

  /**
   * @param {number} permitCount
   * @param {number} [maxPermitMs] A longer operation continues without its permit.
   */
  constructor(permitCount, maxPermitMs) {
    this.#permitCount = permitCount;
    this.#maxPermitMs = maxPermitMs;
  }

  /**
   * @template T
   * @param {() => Promise<T>} operation
   */
  async runWithPermit(operation) {
    if (this.#permitCount > 0) this.#permitCount--;
    else await new Promise((resolve) => this.#waiters.add(resolve));
    let hasPermit = true;
    const returnPermit = () => {
      if (!hasPermit) return;
      hasPermit = false;
      const [waiter] = this.#waiters;
      if (this.#waiters.delete(waiter)) waiter();
      else this.#permitCount++;
    };
    const timer = this.#maxPermitMs === undefined ? undefined : setTimeout(returnPermit, this.#maxPermitMs);
    try {
      return await operation();
    } finally {
      clearTimeout(timer);
      returnPermit();
    }
  }
}
