// @ts-check
// The lines that a text finds.
import { get } from "./api.js";
import { h } from "./dom.js";
import { path } from "./format.js";
import { card, lineLink, paced, pagedList, quiet, table, tag } from "./widgets.js";

const pageLines = 20;

/**
 * Reads a full page. The aggregator's own may be short before the last, as it searches only for so long.
 * @param {Query} query
 * @returns {Promise<Page<InventoryLine>>}
 */
async function readPage(query) {
  /** @type {InventoryLine[]} */
  const items = [];
  let next = query.cursor;
  do {
    /** @type {Page<InventoryLine>} */
    const page = await get("inventory", { ...query, retired: true, cursor: next, limit: pageLines - items.length });
    items.push(...page.items);
    next = page.next;
  } while (next && items.length < pageLines);
  return { items, next };
}

/** @param {InventoryLine[]} lines */
const lineTable = (lines) => table(lines, {
  "Line:main": (l) => [lineLink(l.line), l.exact && tag("exact match", "good"), l.retired && tag("retired"),
    h("div", {}, quiet(Object.entries(l.labels ?? {}).map(([name, value]) => `${name}=${value}`).join(", ")))],
  "Place:wide": (l) => path({ region: l.region, node: l.node, port: l.port }),
  "Address:name": (l) => [l.address, l.address_taken_by && h("div", {}, quiet(`since given to ${l.address_taken_by}`))],
}, "No more lines match.");

/** @param {Context} context */
export function lineSearch(context) {
  /** The last text that named one line and no other. That line's page then stays, and nothing is searched. */
  let named = "", empty = true;
  const read = paced(readPage);
  const list = pagedList(context, "inventory", pageLines, lineTable, { async read(query) {
    const page = await read(query), exact = page.items.filter((l) => l.exact), text = String(query.search);
    if (!query.cursor && exact.length && exact.every((l) => l.line.toLowerCase() === text.toLowerCase())) {
      if (exact.length === 1 || exact.some((l) => l.line === text)) named = text;
    }
    empty = !query.cursor && !page.items.length;
    return page;
  } });
  const element = card("These lines match", list.element);
  element.hidden = true;
  /**
   * Brings the list up to date, and says whether it is to be shown.
   * @param {string} text
   */
  async function lists(text) {
    if (text !== named) await list.refresh({ search: text });
    return text !== named && !empty;
  }
  return { element, lists };
}
