// @ts-check
// A click goes to what was meant, though refreshes and actions move what is on the page.

/** A double click or tap, with time and room to spare. */
const secondClickMS = 700, secondClickPixels = 24;
/** How long a person may take to see that a row has moved. */
const reactionMS = 1500;

/** @type {{x: number, y: number, at: number, acted: boolean} | undefined} the last click, unless a key was pressed since */
let last;
let pointerMovedAt = -Infinity;
/** @type {Map<string, number>} when each row's button came to its place, by its label */
const arrivals = new Map();

export function watchClicks() {
  addEventListener("keydown", () => { last = undefined; }, { capture: true });
  addEventListener("pointermove", (event) => {
    if (event.movementX || event.movementY) pointerMovedAt = performance.now();
  });
  addEventListener("click", (event) => {
    if (event.detail === 0) return; // It came from the keyboard.
    const { clientX: x, clientY: y, target } = event, at = performance.now();
    const second = last?.acted && at - last.at < secondClickMS && Math.hypot(x - last.x, y - last.y) < secondClickPixels;
    if (second && target instanceof Element && target.closest("a, button")) {
      event.preventDefault();
      event.stopPropagation();
    } else last = { x, y, at, acted: false };
  }, { capture: true });
}

/** Says that an action has begun. It moves the page, so the second click of a pair would hit some other control. */
export function acting() {
  if (last) last.acted = true;
}

/** @returns {Map<string, number>} how far down the page each row's button is, by its label */
const rowButtons = () => new Map([...document.querySelectorAll("td button[aria-label]")]
  .map((button) => [String(button.ariaLabel), Math.round(button.getBoundingClientRect().y + scrollY)]));

/**
 * Changes the page, and notes the buttons that this puts where another was.
 * @param {() => void} change
 */
export function notingMoves(change) {
  const before = rowButtons();
  change();
  if (document.querySelector("#waiting")) return arrivals.clear(); // A view is still taking shape.
  for (const [label, y] of rowButtons()) {
    const takesOver = [...before].some(([other, was]) => other !== label && Math.abs(was - y) < secondClickPixels);
    if (takesOver && before.get(label) !== y) arrivals.set(label, performance.now());
  }
}

/**
 * Reports whether a click may have been aimed at another row's button.
 * @param {Event} event
 * @param {string} label
 */
export function mayHaveSlipped(event, label) {
  const arrived = arrivals.get(label);
  if (arrived === undefined || !(event instanceof PointerEvent) || event.detail === 0) return false;
  return performance.now() - arrived < reactionMS || (event.pointerType === "mouse" && pointerMovedAt < arrived);
}
