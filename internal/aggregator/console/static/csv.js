// @ts-check
import { h } from "./dom.js";

/**
 * Text that a spreadsheet would run as a formula gets a leading apostrophe, as in the command line's CSV.
 * @param {unknown} value
 */
function field(value) {
  let text = String(value ?? "");
  if (/^'*[=+\-@\t\r]/.test(text)) text = "'" + text;
  return /[",\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

const rowsPerTurn = 20000;

/**
 * Saves a table as a file. The page stays usable meanwhile.
 * @template T
 * @param {string} name
 * @param {T[]} items
 * @param {Record<string, (item: T) => unknown>} columns
 */
export async function saveCSV(name, items, columns) {
  const cells = Object.values(columns);
  const parts = [Object.keys(columns).join(",") + "\r\n"];
  for (let i = 0; i < items.length; i += rowsPerTurn) {
    parts.push(items.slice(i, i + rowsPerTurn).map((item) => cells.map((cell) => field(cell(item))).join(",") + "\r\n").join(""));
    await new Promise((resume) => setTimeout(resume));
  }
  saveParts(name, parts);
}

/**
 * Saves text that is CSV already.
 * @param {string} name
 * @param {BlobPart[]} parts
 */
export function saveParts(name, parts) {
  const href = URL.createObjectURL(new Blob(["\ufeff", ...parts], { type: "text/csv" }));
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60000);
}
