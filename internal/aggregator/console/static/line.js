// @ts-check
// One line's graph, history and evidence.
import { encode, get, getLarge, refused, replica } from "./api.js";
import { draw, h, svg } from "./dom.js";
import { between, magnitude, moment, path, sentence } from "./format.js";
import { graphCard } from "./graph.js";
import { incidentTable } from "./incidents.js";
import { totals } from "./report.js";
import { lineSearch } from "./search.js";
import { card, filters, lineLink, paced, pagedList, quiet, searchBox, select, table, tag, when } from "./widgets.js";

/** @type {Record<string, string>} */
const verdicts = { outlier: "faulty", normal: "normal", off: "off", no_data: "no data", missing: "no report", quarantined: "quarantined" };

/** @param {WindowLine["state"] | Spell["state"]} state */
export const stateTag = (state) =>
  ({ alert: tag("alerting", "bad"), late: tag("late alert", "bad"), undecided: tag("undecided", "warn"), blind: tag("blind", "blind"),
    off: tag("off"), unwatched: tag("not watched"), unknown: tag("no record") })[state];

/** @param {Reason} of */
const reason = ({ why }) => why && h("div", { class: "reason" }, why);

/**
 * The majority's reason, one square for each collector, and the same in words.
 * @param {Evidence} evidence
 */
export function evidenceStrip(evidence) {
  const { testimonies } = evidence;
  const tally = Object.entries(verdicts)
    .map(([verdict, word]) => ({ word, n: testimonies.filter((t) => t.verdict === verdict).length }))
    .filter(({ n }) => n > 0);
  const unexplained = !evidence.why && testimonies.filter((t) => t.verdict === "outlier").length > testimonies.length / 2;
  return [reason(evidence), evidence.reason_window !== undefined && h("div", { class: "reason" }, quiet(`That was in window ${evidence.reason_window}.`)),
    unexplained && h("div", { class: "reason" }, quiet("No reason is known: its collectors disagree, or no longer have one.")), h("div", { class: "strip" },
    testimonies.length > 0 && h("span", { "aria-hidden": "true" }, testimonies.map((t) => h("i", { class: t.verdict, title: t.collector }))),
    quiet(tally.map(({ word, n }) => `${n} ${word}`).join(", ") || "Its collectors' reports are no longer held."))];
}

/**
 * @param {string} line
 * @param {string | undefined} window
 */
async function evidenceCard(line, window) {
  /** @type {Evidence} */
  let evidence;
  try {
    evidence = await get("evidence", { line, window });
  } catch (error) {
    if (!refused(error, 404, 410, 503)) throw error;
    return card("Evidence", h("p", { class: "empty" }, sentence(error)));
  }
  return card(window ? `Evidence in window ${window}` : "Evidence in the latest window", evidenceStrip(evidence), evidence.testimonies.length > 0 && table(evidence.testimonies, {
    "Collector:main": (t) => t.collector ?? quiet("shown to operators"),
    "Said": (t) => tag(verdicts[t.verdict], t.verdict === "outlier" ? "bad" : "plain"),
    "p:number": (t) => t.p !== undefined && magnitude(t.p),
  }, ""));
}

/**
 * What the line's own collectors said as its latest alert began.
 * @param {LineHistory} past
 */
async function lastAlertCard(past) {
  const spell = past.items.find((s) => s.state === "alert");
  if (!spell) return undefined;
  const title = `Why it alerted at ${moment(spell.start)}`;
  for (const window of new Set([spell.from_window, spell.through_window])) { // The start of a long one has expired.
    try {
      return card(title, evidenceStrip(await get("evidence", { line: past.place.line, window })));
    } catch (error) {
      if (!refused(error, 404, 410, 503)) throw error;
    }
  }
  return card(title, h("p", { class: "empty" }, "Its collectors' reports are no longer held."));
}

/**
 * @param {LineHistory} past
 * @param {Status} status
 * @param {string} period
 */
function historyCard(past, status, period) {
  const span = Math.max(1, past.through_window - past.from_window + 1);
  const start = moment(past.from_window * status.window_ms);
  return card("History",
    h("div", { class: "band" },
      svg("svg", { viewBox: "0 0 1000 1", preserveAspectRatio: "none", "aria-hidden": "true" }, past.items.filter((s) => s.through_window >= past.from_window).map((s) => {
        const width = Math.max(3, (1000 * (s.through_window - Math.max(s.from_window, past.from_window) + 1)) / span);
        return svg("rect", { class: s.state, x: Math.min(1000 - width, (1000 * Math.max(0, s.from_window - past.from_window)) / span), width, height: 1 });
      })),
      h("div", { class: "axis quiet" }, h("span", {}, start), h("span", {}, moment((past.through_window + 1) * status.window_ms)))),
    table(past.items, {
      "Was": (s) => stateTag(s.late ? "late" : s.undecided ? "undecided" : s.state),
      "From:main": (s) => lineLink(past.place.line, { window: s.from_window, span: period }, moment(s.start)),
      "For:number": (s) => between(s.start, s.end),
      "Peak e-value:number:wide": (s) => s.peak_e !== undefined && magnitude(s.peak_e),
    }, `Neither alerting nor blind nor off since ${start}.`),
    past.next && h("div", { class: "pager" }, lineLink(past.place.line, { cursor: past.next, span: period }, "Earlier")));
}

/**
 * A line's address and labels.
 * @param {InventoryLine} line
 */
const facts = ({ address, address_taken_by: owner, labels }) => h("dl", { class: "facts" },
  h("div", {}, h("dt", {}, "Address"), h("dd", {}, address ?? quiet("none"), owner && [quiet(", since given to "), lineLink(owner)])),
  Object.entries(labels ?? {}).map(([name, value]) => h("div", {}, h("dt", {}, name), h("dd", {}, value))));

/** @param {Move[]} moves */
const moveTable = (moves) => table(moves, {
  "When": (m) => when(m.at),
  "From:name": (m) => path(m.from) || quiet("no place"),
  "To:name": (m) => path(m.to) || quiet("no place"),
}, "No move is on record.");

/** How a line has spent its last hours. Counting that may wait its turn, so the rest of the page does not wait for it. */
function totalsRow() {
  const element = h("div");
  let shown = "", from = "";
  const read = paced(({ line }) => getLarge("report" + encode({ line, by: "line", from, stale: replica.behind || undefined })), 30000);
  /**
   * @param {string} line
   * @param {number} hours
   * @param {number} now
   */
  function show(line, hours, now) {
    const asked = `${hours} ${line}`;
    if (asked !== shown) draw(element);
    [shown, from] = [asked, new Date(now - hours * 3600000).toISOString()];
    if (!line) return;
    read({ line, hours }).then(
      (/** @type {ReportTop} */ report) => asked === shown && draw(element, totals(report.whole)),
      () => asked === shown && draw(element, card("", h("p", { class: "empty" }, "Its totals cannot be counted just now."))));
  }
  return { element, show };
}

/**
 * @param {Context} context
 * @returns {View}
 */
export function lineView(context) {
  const narrow = filters(context, searchBox("A line's name, address or label"), select("span", { "1h": "One hour", "24h": "One day", "168h": "One week", "840h": "35 days" }));
  const heading = h("div", { class: "stack" }), times = totalsRow(), graph = graphCard(), body = h("div", { class: "stack" });
  const search = lineSearch(context), moves = pagedList(context, "history/moves", 10, moveTable);
  const movesCard = card("Its moves", moves.element);
  /** @param {Child} what stands in place of a line */
  const instead = (what) => {
    draw(heading);
    times.show("", 0, 0);
    graph.show(undefined, 0);
    movesCard.hidden = true;
    draw(body, what);
  };

  /** @param {Status} status */
  async function refresh(status) {
    const { search: line, span } = narrow.values();
    const notice = (/** @type {string} */ text) => card("", h("p", { class: "empty" }, text));
    const listed = Boolean(line) && context.params.get("by") !== "name" && (await search.lists(line));
    search.element.hidden = !listed;
    if (listed || !line) return instead(!line && notice("Type a line's name, address or label to see when it alerted, and what its collectors said."));
    const cursor = context.params.get("cursor") ?? undefined;
    const end = cursor ? Number(cursor) * status.window_ms : Date.parse(status.time);
    /** @type {LineHistory} */
    let past;
    try {
      past = await get("history", { line, cursor, from: new Date(end - parseInt(span) * 3600000).toISOString(), limit: 30 });
    } catch (error) {
      if (!refused(error, 404)) throw error;
      return instead(notice(sentence(error)));
    }
    const name = past.place.line ?? line;
    times.show(name, parseInt(span), Date.parse(status.time));
    const [why, evidence, incidents, { items: [own] }] = await Promise.all([
      !context.params.has("window") && lastAlertCard(past), evidenceCard(line, context.params.get("window") ?? undefined),
      get("incidents", { line, limit: 10 }), get("inventory", { line: name, retired: true }), moves.refresh({ line: name })]);
    draw(heading, h("div", {}, h("h1", {}, name), h("p", {}, past.retired && tag("retired"), quiet(path({ ...past.place, line: "" }))), own && facts(own)));
    graph.show({ line: name }, parseInt(span));
    draw(body,
      h("div", { class: "columns" }, historyCard(past, status, span), h("div", { class: "stack" }, why, evidence)),
      card("Its latest incidents", incidentTable(incidents.items, status.time, "It has been in no incident.")));
    movesCard.hidden = false;
  }
  movesCard.hidden = true;
  return { title: "Lines", element: h("div", {}, card("", narrow.element), search.element, heading, times.element, graph.element, body, movesCard), refresh };
}
