/** Values of `data-text-size` in player.css, largest first. */
const TEXT_SIZES = ['large', 'medium', 'small'];
/** Factors of a picture's height, for a question that does not fit at the smallest text size. */
const MEDIA_SCALES = [1, 0.85, 0.7, 0.55];
/** An overflow up to this hides only padding and part of the last control. Scrolling would turn slips into swipes. */
const MAX_UNSCROLLED_OVERFLOW_PX = 20;
/** Values of `--scale` in player.css. Nobody can scroll a projector. */
const SPECTATOR_SCALES = [1, 0.92, 0.85, 0.78, 0.7, 0.6, 0.5, 0.4];

export function isSpectatorScreen() {
  return document.documentElement.classList.contains('spectator');
}

/** Keeps the page fitted. A player's page is fitted again only after a rotation, so that no control moves. */
export function watchViewport() {
  const refitScreen = () => isSpectatorScreen() && fitToViewport();
  addEventListener('resize', refitScreen);
  matchMedia('(orientation: landscape)').addEventListener('change', fitToViewport);
  visualViewport?.addEventListener('resize', updateScrollability);
  new ResizeObserver(updateScrollability).observe(document.body);
  new MutationObserver(updateScrollability).observe(document.body, { attributeFilter: ['data-phase'] });
  new MutationObserver(refitScreen).observe(document.body, { childList: true, subtree: true });
}

/** Selects the largest text size at which the page needs no scrolling, or else the smallest. */
export function fitToViewport() {
  if (isSpectatorScreen()) {
    document.body.dataset.textSize = TEXT_SIZES[0];
    applyFirstFitting(SPECTATOR_SCALES, (scale) => document.documentElement.style.setProperty('--scale', `${scale}`));
  } else {
    const setMediaScale = (/** @type {number} */ scale) => document.body.style.setProperty('--media-scale', `${scale}`);
    setMediaScale(MEDIA_SCALES[0]);
    applyFirstFitting(TEXT_SIZES, (textSize) => (document.body.dataset.textSize = textSize));
    applyFirstFitting(MEDIA_SCALES, setMediaScale);
  }
  updateScrollability();
}

/**
 * @template T
 * @param {T[]} values
 * @param {(value: T) => void} applyValue
 */
function applyFirstFitting(values, applyValue) {
  for (const value of values) {
    applyValue(value);
    if (document.body.offsetHeight <= innerHeight + 1) break;
  }
}

/** A touch on the buzzer may start a scroll only if the page overflows or is zoomed in. */
function updateScrollability() {
  const isZoomed = (visualViewport?.scale ?? 1) > 1.01;
  const overflowPx = document.body.offsetHeight - (visualViewport?.height ?? innerHeight);
  const maxOverflowPx = document.body.dataset.phase === 'open' && !isZoomed ? MAX_UNSCROLLED_OVERFLOW_PX : 1;
  document.body.classList.toggle('scrollable', overflowPx > maxOverflowPx);
  document.body.classList.toggle('zoomed', isZoomed);
}
