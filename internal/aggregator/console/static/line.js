// @ts-check
// One line's graph, history and evidence.
import { get, refused } from "./api.js";
import { draw, h, svg } from "./dom.js";
import { between, magnitude, moment, path, sentence } from "./format.js";
import { graphCard } from "./graph.js";
import { incidentTable } from "./incidents.js";
import { card, filters, link, quiet, searchBox, select, table, tag } from "./widgets.js";

/** @type {Record<string, string>} */
const verdicts = { outlier: "faulty", normal: "normal", no_data: "no data", missing: "no report", quarantined: "quarantined" };

/** @param {WindowLine["state"] | Spell["state"]} state */
export const stateTag = (state) =>
  ({ alert: tag("alerting", "bad"), late: tag("late alert", "bad"), undecided: tag("undecided", "warn"), blind: tag("blind", "blind"),
    unwatched: tag("not watched"), unknown: tag("no record") })[state];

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
      "From:main": (s) => link("line", { search: past.place.line, window: s.from_window, span: period }, moment(s.start)),
      "For:number": (s) => between(s.start, s.end),
      "Peak e-value:number:wide": (s) => s.peak_e !== undefined && magnitude(s.peak_e),
    }, `Neither alerting nor blind since ${start}.`),
    past.next && h("div", { class: "pager" }, link("line", { search: past.place.line, cursor: past.next, span: period }, "Earlier")));
}

/**
 * The first few lines whose facts have some text. A page may be empty before the last.
 * @param {string} search
 * @param {string} [cursor]
 * @returns {Promise<Page<InventoryLine>>}
 */
async function matching(search, cursor) {
  const { items, next } = await get("inventory", { search, cursor, limit: 20 });
  return items.length || !next ? { items, next } : matching(search, next);
}

/** @param {Page<InventoryLine>} page */
const matchesCard = ({ items, next }) => card("These lines match", table(items, {
  "Line:main": (l) => [link("line", { search: l.line }, l.line), h("div", {}, quiet(Object.values(l.labels ?? {}).join(", ")))],
  "Place:wide": (l) => path({ region: l.region, node: l.node, port: l.port }),
  "Address": (l) => l.address,
}, ""), next && h("p", { class: "empty" }, "These are only the first. quorvet inventory list --search gives all."));

/**
 * @param {Context} context
 * @returns {View}
 */
export function lineView(context) {
  const narrow = filters(context, searchBox("A line's name, address or label"), select("span", { "1h": "One hour", "24h": "One day", "168h": "One week", "840h": "35 days" }));
  const heading = h("div", { class: "stack" }), graph = graphCard(), body = h("div", { class: "stack" });
  /** @type {{text: string, lines: Page<InventoryLine>}} A search may read every line, so it is not repeated at each refresh. */
  let searched = { text: "", lines: { items: [] } };
  /** @param {string} text */
  const notice = (text) => {
    draw(heading);
    graph.show("", 0);
    draw(body, card("", h("p", { class: "empty" }, text)));
  };

  /** @param {Status} status */
  async function refresh(status) {
    const { search: line, span } = narrow.values();
    if (!line) return notice("Type a line's name to see when it alerted, and what its collectors said.");
    const cursor = context.params.get("cursor") ?? undefined;
    const end = cursor ? Number(cursor) * status.window_ms : Date.parse(status.time);
    /** @type {LineHistory} */
    let past;
    try {
      past = await get("history", { line, cursor, from: new Date(end - parseInt(span) * 3600000).toISOString(), limit: 30 });
    } catch (error) {
      if (!refused(error, 404)) throw error;
      if (searched.text !== line) searched = { text: line, lines: await matching(line) };
      notice(sentence(error));
      return searched.lines.items.length > 0 && draw(body, matchesCard(searched.lines));
    }
    const [why, evidence, incidents] = await Promise.all([
      !context.params.has("window") && lastAlertCard(past),
      evidenceCard(line, context.params.get("window") ?? undefined), get("incidents", { line, limit: 10 })]);
    draw(heading, h("div", {}, h("h1", {}, past.place.line), h("p", {}, past.retired && tag("retired"), quiet(path({ ...past.place, line: "" })))));
    graph.show(past.place.line ?? line, parseInt(span));
    draw(body,
      h("div", { class: "columns" }, historyCard(past, status, span), h("div", { class: "stack" }, why, evidence)),
      card("Its latest incidents", incidentTable(incidents.items, status.time, "It has been in no incident.")));
  }
  return { title: "Lines", element: h("div", {}, card("", narrow.element), heading, graph.element, body), refresh };
}
