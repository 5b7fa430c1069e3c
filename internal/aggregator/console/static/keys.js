// @ts-check
// Keyboard shortcuts. Everything can be reached with Tab and Enter as well.

/** @param {string} selector */
const all = (selector) => [...document.querySelectorAll(selector)].map((e) => /** @type {HTMLElement} */ (e));

/** @param {number} step */
function moveRow(step) {
  const rows = all("main tbody tr").filter((row) => row.querySelector("a, button"));
  const at = rows.findIndex((row) => row.contains(document.activeElement));
  const target = rows[Math.max(0, Math.min(rows.length - 1, at + step))]?.querySelector("a, button");
  if (target instanceof HTMLElement) target.focus();
}

/** @param {KeyboardEvent} event */
export function onKey(event) {
  const { key, target } = event;
  if (event.ctrlKey || event.metaKey || event.altKey || document.querySelector("dialog")) return;
  if (target instanceof HTMLElement && target.matches("input, select")) {
    if (key === "Escape") target.blur();
    else return;
  } else if (key === "/") all("main input[type=search]")[0]?.focus();
  else if (key === "j" || key === "k") moveRow(key === "j" ? 1 : -1);
  else if (/^[1-9]$/.test(key)) all("nav a")[Number(key) - 1]?.click();
  else return;
  event.preventDefault();
}
