// @ts-check
// The list of incidents, and one incident.
import { get, getAll, post } from "./api.js";
import { saveCSV } from "./csv.js";
import { draw, h } from "./dom.js";
import { between, count, moment, path } from "./format.js";
import { graphCard } from "./graph.js";
import { evidenceStrip } from "./line.js";
import { overview } from "./timeline.js";
import { address, ask, button, card, figure, filters, form, lineLink, link, pagedList, quiet, searchBox, select, table, tag, when } from "./widgets.js";

/** @param {Incident} i */
const severityTag = (i) => tag(i.severity, i.ended ? "plain" : i.severity === "critical" ? "bad" : "warn");

/** @param {Incident} i */
const marks = (i) => [
  i.state !== "open" && tag(i.state, i.state === "merged" || i.retired_lines ? "plain" : "good"),
  i.retired_lines !== undefined && tag(i.level === "line" ? "retired" : `${count(i.retired_lines)} retired`, "warn"),
  i.blind_lines > 0 && tag("no data", "blind"),
  i.flapping && tag("flapping", "warn"),
  Boolean(i.silenced_by) && tag("silenced"),
];

/** @param {Place} place */
const above = (place) => path({ ...place, line: "" });

/** @param {Incident} i */
const placeOf = (i) => i.kind !== "outage" && quiet(i.level === "network" ? "the whole network" : above(i.place));

/** @param {Incident} i */
const worst = ({ shared, where }) => [
  shared && h("div", { class: "reason" }, quiet("Shared: "), `${shared.label} ${shared.value} `,
    quiet(`(${shared.lines_percent}% of its lines, ${shared.neighbours_percent}% of their neighbours)`)),
  where && h("div", { class: "reason" }, quiet("Worst: ", where)),
];

/** @param {Incident} i whose reason is only one line's or one place's, which must not pass for another's */
const strongest = (i) => i.why && h("div", { class: "reason" }, i.level !== "line" && quiet(i.kind === "degraded" ? "Over its lines: " : "Strongest line: "), i.why);

/**
 * @param {Incident[]} incidents
 * @param {string} now
 * @param {string} empty
 */
export const incidentTable = (incidents, now, empty) => table(incidents, {
  "Severity": severityTag,
  "Incident:main": (i) => [link("incident", { id: i.id }, [quiet(`#${i.id} `), i.title]), marks(i),
    i.acknowledged && h("span", { class: "narrow" }, tag(`taken by ${i.acknowledged.by}`)),
    strongest(i), worst(i), i.place.line && h("div", { class: "narrow" }, placeOf(i))],
  "Place:wide:name": placeOf,
  "Lines:number:wide": (i) => count(i.lines),
  "Taken by:wide:name": (i) => i.acknowledged?.by ?? quiet("–"),
  "Opened:wide": (i) => when(i.opened),
  "For:number": (i) => between(i.opened, i.ended ?? now),
}, empty);

/**
 * @param {Context} context
 * @returns {View}
 */
export function incidentsView(context) {
  let now = "";
  const top = overview(), counts = h("p", { class: "counts" });
  const countLive = async () => {
    /** @type {Page<Incident>} */
    const { items, next } = await get("incidents", { state: "open", limit: 1000 });
    const critical = items.filter((i) => i.severity === "critical"), more = next ? "over " : "";
    const untaken = critical.filter((i) => !i.acknowledged), silenced = untaken.filter((i) => i.silenced_by).length;
    draw(counts, h("strong", {}, `${more}${count(items.length)} open`),
      `, ${count(critical.length)} of them critical, and ${count(untaken.length - silenced)} of those not taken`, silenced > 0 && `, apart from ${count(silenced)} silenced`);
  };
  const list = pagedList(context, "incidents", 50, (/** @type {Incident[]} */ items) => incidentTable(items, now, "No incident matches."));
  const within = Object.fromEntries([...context.params].filter(([name, value]) => value && ["region", "node", "port"].includes(name)));
  const only = Object.keys(within).length > 0 && h("p", {},
    `Only ${path(Object.fromEntries(Object.entries(within).filter(([, name]) => name !== "-"))) || "lines with no place"}. `, link("incidents", {}, "Show every place"));
  const query = () => ({ ...within, ...narrow.values(), state: narrow.values().state.replace("all", "") });
  const save = async () => saveCSV("incidents.csv", /** @type {Incident[]} */ (await getAll("incidents", query())), {
    id: (i) => i.id, opened: (i) => i.opened, ended: (i) => i.ended, severity: (i) => i.severity, state: (i) => i.state,
    lines: (i) => i.lines, peak_lines: (i) => i.peak_lines, acknowledged: (i) => i.acknowledged?.by, place: (i) => path(i.place), title: (i) => i.title,
    why: (i) => i.why,
  });
  /** @type {ReturnType<typeof filters>} */
  const narrow = filters(context,
    searchBox("Search a line, place, metric, note or id"),
    select("state", { live: "Live", resolved: "Resolved", all: "All" }),
    select("severity", { "": "Severity", critical: "Critical", warning: "Warning" }),
    select("kind", { "": "Kind", fault: "Faults", blind: "No data", power: "Power cuts", degraded: "Degraded places", outage: "Cluster outages" }),
    select("order", { worst: "Worst first", newest: "Newest first" }),
    button("Export CSV", save, { class: "wide" }));
  return {
    title: "Incidents",
    element: h("div", { class: "list-first" }, top.element, card("", counts, narrow.element, only, list.element)),
    async refresh(status) {
      now = status.time;
      await Promise.all([top.refresh(status), countLive(), list.refresh(query())]);
    },
  };
}

/** @param {Place} place of an incident. In a silence, a wider level that it lacks would stand for any, and "-" stands for none. */
function ownPlace(place) {
  if (place.line || !(place.node || place.port)) return { ...place };
  return { region: "-", node: "-", ...place };
}

/**
 * @param {Context} context
 * @param {Incident} i
 * @param {string} now
 */
function heading(context, i, now) {
  // It gets one try. A second would carry a position that the page has never shown.
  const acknowledge = () => {
    const sent = post(`incidents/${i.id}/acknowledge`, {}, "", 1).then((/** @type {Incident} */ { acknowledged }) => {
      if (acknowledged && acknowledged.by !== context.me.name) ask(`${acknowledged.by} had already taken this incident.`);
      return context.refresh();
    });
    const note = drafts.get(i.id)?.text; // Whoever has typed one means it to go with this.
    if (note?.value.trim()) note.form?.requestSubmit();
    return sent;
  };
  return [
    h("div", { class: "heading" },
      h("div", {}, h("h1", {}, quiet(`#${i.id} `), i.title), i.place.line && h("p", {}, placeOf(i)), strongest(i), worst(i),
        h("p", {}, severityTag(i), i.state === "open" && tag("open"), marks(i),
          i.merged_into !== undefined && link("incident", { id: i.merged_into }, `part of #${i.merged_into}`))),
      context.me.role !== "reader" && i.state !== "merged" && h("div", { class: "actions" },
        i.acknowledged ? h("button", { disabled: true }, "Taken") : button("Acknowledge", acknowledge, { class: "primary" }),
        i.kind !== "outage" && h("a", { class: "button", href: address("silences", ownPlace(i.place)) }, "Silence…"))),
    h("div", { class: "figures" },
      figure("Lines affected", count(i.lines), `${(i.total_lines ?? 0) > 1 ? `of ${count(i.total_lines ?? 0)} in its place; ` : ""}${count(i.peak_lines)} at most, ${count(i.blind_lines)} without data`),
      figure(i.ended ? "Lasted" : "Open for", between(i.opened, i.ended ?? now), link("window", { number: i.window }, `since ${moment(i.opened)}`)),
      figure("Taken by", i.acknowledged?.by ?? "no one", i.acknowledged && moment(i.acknowledged.at)),
      figure("Relapses", count(i.flaps), i.flapping && (i.flaps >= 2 ? "flapping" : "most of its lines come and go"))),
  ];
}

/** @param {IncidentEvent[]} events */
const eventTable = (events) => table(events, {
  "When": (e) => when(e.at),
  "What:main": (e) => [tag(e.type), e.by && h("strong", {}, e.by, " "), h("span", { class: "prose" }, e.text)],
}, "Nothing is kept.");

/**
 * By incident, the box with its unsent note, and the keys of notes whose outcome is not known, by their text.
 * They outlast a visit to another page, and the text outlasts a reload.
 * @type {Map<number, {text: HTMLInputElement, keys: Map<string, string>}>}
 */
const drafts = new Map();

/**
 * @param {Context} context
 * @param {number} id
 */
function noteForm(context, id) {
  const { text, keys } = drafts.get(id) ?? {
    text: h("input", { name: "text", required: true, maxlength: 4096, placeholder: "Add a note", "aria-label": "Note", autocomplete: "off" }),
    keys: new Map(),
  };
  const keep = () => sessionStorage.setItem(`quorvet-note-${id}`, text.value);
  if (!drafts.has(id)) {
    text.value = sessionStorage.getItem(`quorvet-note-${id}`) ?? "";
    text.addEventListener("input", keep);
  }
  drafts.set(id, { text, keys });
  return form("controls", `The note on incident ${id}`, (note) => {
    const key = keys.get(note.text) ?? crypto.randomUUID();
    keys.delete(note.text);
    text.value = "";
    return () => post(`incidents/${id}/notes`, note, key).then(() => (keep(), context.refresh()), (error) => {
      keys.set(note.text, key);
      text.value = `${note.text} ${text.value}`.trim();
      keep();
      throw error;
    });
  }, text, h("button", {}, "Add"));
}

/**
 * A degraded place's lines each look well, so only their mean shows the trouble. Collectors keep a day of it.
 * @param {{show: (subject: Place | undefined, hours: number, spells?: Spell[]) => void}} charts
 * @param {Incident} i
 * @param {string} now
 */
function showPlace(charts, i, now) {
  const hoursSince = (/** @type {string} */ time) => (Date.parse(now) - Date.parse(time)) / 3600000, end = i.ended ?? now;
  if (i.kind !== "degraded" || !["port", "node"].includes(i.level) || hoursSince(end) > 24) return charts.show(undefined, 0);
  charts.show(ownPlace(i.place), hoursSince(i.opened) < 0.75 ? 1 : 24, [/** @type {Spell} */ ({ state: "alert", start: i.opened, end })]);
}

/**
 * @param {Context} context
 * @returns {View}
 */
export function incidentView(context) {
  const id = Number(context.params.get("id")), base = `incidents/${id}`;
  const head = h("div", { class: "stack" }), graph = graphCard();
  const events = pagedList(context, `${base}/events`, 15, eventTable);
  const lines = pagedList(context, `${base}/lines`, 15, (/** @type {IncidentLine[]} */ items) => table(items, {
    "Line:main": (l) => [lineLink(l.line), h("div", {}, quiet(above(l.place)))],
    "Now": (l) => (l.affected ? tag("affected", "bad") : tag(l.retired ? "retired" : "no longer")),
  }, "There are none."));
  const places = pagedList(context, `${base}/places`, 10, (/** @type {IncidentPlace[]} */ items) => table(items, {
    "Place:main": (p) => path(p.place) || quiet("no place"),
    "Now:number": (p) => count(p.lines),
    "Ever:number:wide": (p) => count(p.ever_lines),
    "Of:number": (p) => count(p.total_lines),
    "Onset": (p) => p.onset && link("window", { number: p.window }, when(p.onset)),
  }, "It has no lines."));
  const by = filters(context, select("by", { "": "By node, or by port within a node", region: "By region", node: "By node", port: "By port" }));
  const which = filters(context, select("affected", { "": "All that it has affected", true: "Affected now" }));
  const evidence = pagedList(context, `${base}/evidence`, 15, (/** @type {Evidence[]} */ items) => table(items, {
    "Line": (e) => lineLink(e.line, { window: e.window }),
    "What its collectors said:main": evidenceStrip,
  }, "No evidence is kept."));
  return {
    title: `Incident ${id}`,
    element: h("div", {}, head, graph.element, h("div", { class: "columns" },
      h("div", { class: "stack" }, card("Where", by.element, places.element), card("History", context.me.role !== "reader" && noteForm(context, id), events.element), card("Evidence as it opened or escalated", evidence.element)),
      card("Lines", which.element, lines.element))),
    async refresh(status) {
      const [incident] = await Promise.all([get(base), events.refresh(), lines.refresh(which.values()), places.refresh(by.values()), evidence.refresh()]);
      draw(head, heading(context, incident, status.time));
      showPlace(graph, incident, status.time);
    },
  };
}
