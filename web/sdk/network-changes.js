/**
 * Calls `onChange` when the device comes online or changes its network type, until `signal` aborts.
 * @param {() => void} onChange
 * @param {AbortSignal} signal
 */
export function watchNetworkChanges(onChange, signal) {
  globalThis.addEventListener?.('online', onChange, { signal });
  // Only Chromium has the Network Information API. Its event also fires for each new bandwidth estimate.
  /** @type {(EventTarget & {type?: string}) | undefined} */
  const network = Reflect.get(globalThis.navigator ?? {}, 'connection');
  let previousType = network?.type;
  network?.addEventListener(
    'change',
    () => {
      // A change from 'none' also fires the online event.
      if (network.type !== previousType && network.type !== 'none' && previousType !== 'none') onChange();
      previousType = network.type;
    },
    { signal },
  );
}
