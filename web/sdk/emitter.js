import { reportUncaughtError } from './platform.js';

/** Calls listeners as `EventTarget` does, which React Native can lack. */
export class Emitter {
  /** @type {Set<{name: string, listener: (payload: any) => void}>} */
  #subscriptions = new Set();

  /**
   * @param {string} name
   * @param {(payload: any) => void} listener
   * @returns {() => void} A function that removes the listener.
   */
  addListener(name, listener) {
    const subscription = { name, listener };
    this.#subscriptions.add(subscription);
    return () => void this.#subscriptions.delete(subscription);
  }

  /**
   * A listener that another one adds or removes during this call does not get `payload`.
   * @param {string} eventName
   * @param {unknown} payload
   */
  emitEvent(eventName, payload) {
    for (const subscription of [...this.#subscriptions]) {
      const { name, listener } = subscription;
      try {
        if (name === eventName && this.#subscriptions.has(subscription)) listener(payload);
      } catch (error) {
        reportUncaughtError(error);
      }
    }
  }
}
