/** Directed routes that can be blocked. A route delivers its backlog in order when it is unblocked, as TCP does. */
export class Routes {
  /** @type {Map<string, (() => void)[]>} */
  #backlogs = new Map();

  /** @param {string} source @param {string} target */
  blockRoute(source, target) {
    const key = `${source}>${target}`;
    this.#backlogs.set(key, this.#backlogs.get(key) ?? []);
  }

  unblockRoutes() {
    const deliveries = [...this.#backlogs.values()].flat();
    this.#backlogs.clear();
    deliveries.forEach((deliver) => deliver());
  }

  /** @param {string} source @param {string} target @param {() => void} deliver */
  sendOverRoute(source, target, deliver) {
    const backlog = this.#backlogs.get(`${source}>${target}`);
    if (backlog) backlog.push(deliver);
    else deliver();
  }
}
