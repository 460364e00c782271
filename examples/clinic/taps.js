// Ignores a tap on a button that has just appeared or moved, because the user aimed at what was there before, and
// the second tap of a double tap.

const GUARD_INTERVAL_MS = 600;
/** The timeout of Android. Slower taps on one button are deliberate. */
const DOUBLE_TAP_INTERVAL_MS = 300;
const MAX_IGNORED_SHIFT_PX = 8;

/** The buttons that can be tapped. @type {Map<Element, {x: number, y: number, guardEndTime: number}>} */
let positions = new Map();

/** @type {(button: Element, durationMs: number) => void} */
const dimButton = (button, durationMs) => button.animate({ opacity: [0.3, 0.6] }, durationMs);

/** @param {boolean} hasPageChanged False if the user has scrolled, and so expects the buttons to move. */
function measureButtons(hasPageChanged) {
  const previousPositions = positions;
  positions = new Map();
  for (const button of (document.querySelector("dialog[open]") ?? document).querySelectorAll("button")) {
    const { x, y } = button.getBoundingClientRect();
    const previous = previousPositions.get(button);
    const hasMoved = !previous || (hasPageChanged && Math.hypot(x - previous.x, y - previous.y) > MAX_IGNORED_SHIFT_PX);
    positions.set(button, {
      x,
      y,
      guardEndTime: hasMoved ? performance.now() + GUARD_INTERVAL_MS : previous.guardEndTime,
    });
  }
  // A second loop, so that the measurements above need only one layout.
  for (const [button, { guardEndTime }] of positions) {
    if (guardEndTime !== previousPositions.get(button)?.guardEndTime) dimButton(button, GUARD_INTERVAL_MS);
  }
}

/** @param {MouseEvent} event */
function filterClick(event) {
  const button = event.target instanceof Element && event.target.closest("button");
  // A click from the keyboard has no `detail`, and goes to the focused button wherever that is.
  const position = button && event.detail > 0 && positions.get(button);
  if (!position) return;
  if (event.timeStamp < position.guardEndTime) {
    event.preventDefault();
    event.stopPropagation();
  } else {
    position.guardEndTime = event.timeStamp + DOUBLE_TAP_INTERVAL_MS;
    dimButton(button, DOUBLE_TAP_INTERVAL_MS);
  }
}

export function guardTaps() {
  const options = { subtree: true, childList: true, attributes: true, characterData: true };
  new MutationObserver(() => measureButtons(true)).observe(document.body, options);
  for (const type of ["scroll", "resize"]) addEventListener(type, () => measureButtons(false), true);
  addEventListener("click", filterClick, true);
}
