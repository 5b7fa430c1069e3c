// @ts-check
// Numbers, times and places as text.

const grouped = new Intl.NumberFormat("en");

/** @param {number} n */
export const count = (n) => grouped.format(n);

/**
 * @param {number} n
 * @param {string} noun
 */
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/** @param {number} n a p-value or an e-value */
export const magnitude = (n) => (n >= 1 && n < 10000 ? count(n) : n.toExponential(1).replace("e+", "e"));

/** @param {number} share */
export const percent = (share) => `${Number((100 * share).toPrecision(2))}%`;

/** @param {string | number} time */
export const clock = (time) => new Date(time).toISOString().slice(11, 19);

/** @param {string | number} time */
export const moment = (time) => `${new Date(time).toISOString().slice(0, 10)} ${clock(time)}`;

/** @param {number} ms */
export function duration(ms) {
  const seconds = Math.max(0, ms) / 1000;
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} d`;
}

/** @param {number} ms */
export const latency = (ms) => (ms < 1000 ? `${ms} ms` : ms < 120000 ? `${(ms / 1000).toFixed(1)} s` : duration(ms));

/**
 * @param {string} from
 * @param {string} to
 */
export const between = (from, to) => duration(Date.parse(to) - Date.parse(from));

/** @param {Place} place */
export const path = (place) => [place.region, place.node, place.port, place.line].filter(Boolean).join(" / ");

/** @param {unknown} error */
export function sentence(error) {
  const text = error instanceof Error ? error.message : String(error);
  return text.charAt(0).toUpperCase() + text.slice(1) + ".";
}
