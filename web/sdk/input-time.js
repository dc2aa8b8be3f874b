/**
 * Returns the time of `inputEvent` on the SDK's `performance.now()` clock. Each window, such as an iframe's, has its own
 * origin. The clocks are compared directly, because `timeOrigin` follows the wall clock.
 * @param {{timeStamp: number}} inputEvent
 */
export function getInputTimeMs(inputEvent) {
  const { view, target } = /** @type {{view?: Window | null, target?: Node | null}} */ (inputEvent ?? {});
  const clock = (target?.ownerDocument?.defaultView ?? view)?.performance ?? performance;
  return clock === performance ? inputEvent?.timeStamp : inputEvent.timeStamp + performance.now() - clock.now();
}
