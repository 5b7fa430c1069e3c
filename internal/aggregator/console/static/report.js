// @ts-check
// How the lines of each place spent a period.
import { encode, getBytes, getLarge, refused, replica } from "./api.js";
import { saveParts } from "./csv.js";
import { draw, h } from "./dom.js";
import { count, duration, moment, sentence } from "./format.js";
import { button, card, figure, filters, labelled, lineLink, link, quiet, select, table, timeBox } from "./widgets.js";

const levels = /** @type {const} */ (["region", "node", "port", "line"]);
const kinds = /** @type {const} */ ({ Healthy: "healthy_seconds", Faulty: "faulty_seconds", Unmeasured: "unmeasured_seconds", Silenced: "silenced_seconds", Off: "off_seconds" });

/**
 * Only none of the time reads 0%, and only all of it 100%.
 * @param {ReportRow} row
 * @param {number} seconds
 */
function share(row, seconds) {
  const all = Object.values(kinds).reduce((sum, kind) => sum + row[kind], 0);
  if (seconds === 0 || seconds === all) return seconds ? "100%" : "0%";
  const percent = (100 * seconds) / all;
  return percent < 0.001 ? "<0.001%" : percent > 99.999 ? ">99.999%" : `${percent.toFixed(3)}%`;
}

/** @param {ReportRow} row */
export const totals = (row) => h("div", { class: "figures" }, Object.entries(kinds).map(([name, kind]) =>
  figure(name, share(row, row[kind]), duration(1000 * row[kind]), row[kind] > 0 && { Faulty: "bad", Unmeasured: "blind" }[name])));

/**
 * @param {Place} place
 * @param {keyof Place} level
 * @param {Query} period
 */
function placeLink(place, level, period) {
  const down = levels.slice(0, levels.indexOf(level) + 1).map((wider) => [wider, place[wider] ?? "-"]);
  if (level === "line") return lineLink(place.line);
  return link("report", { ...Object.fromEntries(down), ...period }, (place[level] ?? "-") === "-" ? `(no ${level})` : place[level]);
}

/**
 * @param {ReportTop} report
 * @param {Query} period as the reader gave it
 */
function results({ from, to, by, items, rows, whole }, period) {
  /** @param {typeof kinds[keyof typeof kinds]} kind */
  const cell = (kind) => (/** @type {ReportRow} */ row) => (row[kind] ? [share(row, row[kind]), h("div", {}, quiet(duration(1000 * row[kind])))] : quiet("0%"));
  const between = levels.filter((level) => level !== by && !whole.place[level]);
  return [
    h("p", {}, quiet(`From ${moment(from)} to ${moment(to)}. Times are summed over a place's lines.`)),
    totals(whole),
    card("", table(items, {
      [`${by[0].toUpperCase()}${by.slice(1)}:main`]: (/** @type {ReportRow} */ { place }) => [placeLink(place, by, period), h("div", {}, quiet(between.map((level) => place[level]).filter(Boolean).join(" / ")))],
      "Healthy:number:wide": cell(kinds.Healthy),
      "Faulty:number": cell(kinds.Faulty),
      "Unmeasured:number": cell(kinds.Unmeasured),
      "Off:number:wide": cell(kinds.Off),
      "Silenced:number": cell(kinds.Silenced),
    }, "The inventory had no such line in that time."),
    rows > items.length && h("p", { class: "empty" }, `These are the ${items.length} most faulty of ${count(rows)}. The export has all.`)),
  ];
}

/**
 * @param {Context} context
 * @returns {View}
 */
export function reportView(context) {
  /** @type {Place} */
  const within = Object.fromEntries([...context.params].filter(([name]) => levels.some((level) => level === name)));
  const title = h("h1"), body = h("div", { class: "stack" });
  /** @type {{asked?: string, query?: Query}} what is on show. A report is costly, so it is made again only when asked for. */
  let shown = {};
  const save = async () => shown.query && saveParts("report.csv", [await getBytes("report" + encode({ ...shown.query, stale: replica.behind || undefined }), "text/csv")]);
  const exporter = button("Export CSV", save);
  const narrow = filters(context, labelled("From (UTC)", timeBox("from")), labelled("To (UTC)", timeBox("to")),
    labelled("A row for each", select("by", { "": "Place just below", region: "Region", node: "Node", port: "Port", line: "Line" })));

  async function refresh() {
    const { from, to, by } = narrow.values(), query = { ...within, by, from: from && `${from}:00Z`, to: to && `${to}:00Z` };
    if (encode(query) === shown.asked) return;
    shown = {};
    exporter.disabled = true;
    draw(title, link("report", { from, to }, "Report"), levels.filter((level) => within[level]).map((level) => [quiet(" / "), placeLink(within, level, { from, to })]));
    draw(body, card("", h("p", { class: "empty" }, "Counting…")));
    try {
      /** @type {ReportTop} */
      const report = await getLarge("report" + encode({ ...query, stale: replica.behind || undefined }));
      draw(body, results(report, { from, to }));
      shown.query = { ...query, from: report.from, to: report.to };
      exporter.disabled = false;
    } catch (error) {
      if (!refused(error, 400)) throw error;
      draw(body, card("", h("p", { class: "empty" }, sentence(error))));
    }
    shown.asked = encode(query);
  }
  const heading = h("div", { class: "heading" }, title, h("div", { class: "actions" }, exporter));
  return { title: "Report", element: h("div", { class: "report" }, heading, card("", narrow.element), body), refresh };
}
