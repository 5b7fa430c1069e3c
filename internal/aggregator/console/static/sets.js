// @ts-check
// Reads a whole set of alerts. Package lineset specifies the compact form's lists.
import { getBytes, getLarge } from "./api.js";

const namesPerPage = 262144, plainTag = 0, bitmapTag = 255;

/**
 * The compact form gives lines by number, so it saves bytes only where the set holds a good part of all names.
 * @param {number} window
 * @param {number} share of the lines that alert
 * @returns {Promise<Alert[]>}
 */
export async function readSet(window, share) {
  const path = `windows/${window}/set`;
  if (share < 1 / 3) return (await getLarge(path)).alerts;
  const body = await getBytes(path, "application/vnd.quorvet.set");
  const packed = body.subarray(body.indexOf(10) + 1); // after a line of JSON
  const lines = decodeLines(packed), strengths = packed.subarray(packed.length - lines.length);
  /** @type {Map<number, string[]>} */
  const names = new Map();
  for (const page of new Set(lines.map(pageOf))) names.set(page, (await getLarge(`names/${page}`)).names);
  return lines.map((line, i) => ({ line: names.get(pageOf(line))?.[line % namesPerPage] ?? "", e: eValue(strengths[i]) }));
}

/** @param {number} line */
const pageOf = (line) => Math.floor(line / namesPerPage);

/** @param {number} byte five bits of exponent and three of mantissa, in units of 4 */
const eValue = (byte) => 4 * (byte < 8 ? byte : (8 + (byte & 7)) * 2 ** ((byte >> 3) - 1));

/** @param {Uint8Array} bytes runs, a bitmap, or a Rice code of the gaps */
function decodeLines(bytes) {
  let position = 8, next = 0; // in bits
  const bit = () => {
    if (position >= 8 * bytes.length) throw new Error("the set is cut short");
    return (bytes[position >> 3] >> (position++ & 7)) & 1;
  };
  /** @type {(count: number) => number} */
  const bits = (count) => (count ? bit() + 2 * bits(count - 1) : 0);
  /** @type {() => number} */
  const varint = () => bits(7) + (bit() ? 128 * varint() : 0);

  const tag = bytes[0], size = varint(), lines = [];
  if (tag !== plainTag) varint(); // the length in bytes
  while (lines.length < size) {
    let run = 1;
    if (tag === plainTag) {
      const head = varint();
      next += Math.floor(head / 2);
      if (head % 2) run = varint() + 2;
    } else {
      const low = tag === bitmapTag ? 0 : tag - 1; // A bitmap is a Rice code with no low bits.
      while (!bit()) next += 2 ** low;
      next += bits(low);
    }
    while (run--) lines.push(next++);
  }
  return lines;
}
