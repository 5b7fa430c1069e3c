// @ts-check
// The list of incidents, and one incident.
import { get, getAll, post } from "./api.js";
import { saveCSV } from "./csv.js";
import { draw, h } from "./dom.js";
import { between, count, moment, path } from "./format.js";
import { evidenceStrip, reason } from "./line.js";
import { overview } from "./timeline.js";
import { address, button, card, figure, filters, form, link, pagedList, quiet, searchBox, select, table, tag, when } from "./widgets.js";

/** @param {Incident} i */
const severityTag = (i) => tag(i.severity, i.ended ? "plain" : i.severity === "critical" ? "bad" : "warn");

/** @param {Incident} i */
const marks = (i) => [
  i.state !== "open" && tag(i.state, i.state === "merged" ? "plain" : "good"),
  i.blind_lines > 0 && tag("no data", "blind"),
  i.flapping && tag("flapping", "warn"),
  Boolean(i.silenced_by) && tag("silenced"),
];

/** @param {Incident} i whose title names its place, unless it is one line */
const placeOfLine = (i) => i.place.line && quiet(path({ ...i.place, line: "" }));

/**
 * @param {Incident[]} incidents
 * @param {string} now
 * @param {string} empty
 */
export const incidentTable = (incidents, now, empty) => table(incidents, {
  "Severity": severityTag,
  "Incident:main": (i) => [link("incident", { id: i.id }, [quiet(`#${i.id} `), i.title]), marks(i),
    i.acknowledged && h("span", { class: "narrow" }, tag(`taken by ${i.acknowledged.by}`)),
    reason(i), h("div", { class: "narrow" }, placeOfLine(i))],
  "Place:wide": placeOfLine,
  "Lines:number:wide": (i) => count(i.lines),
  "Taken by:wide": (i) => i.acknowledged?.by ?? quiet("–"),
  "Opened:wide": (i) => when(i.opened),
  "For:number": (i) => between(i.opened, i.ended ?? now),
}, empty);

/**
 * @param {Context} context
 * @returns {View}
 */
export function incidentsView(context) {
  let now = "";
  const top = overview();
  const list = pagedList(context, "incidents", 50, (/** @type {Incident[]} */ items) => incidentTable(items, now, "No incident matches."));
  const query = () => ({ ...narrow.values(), state: narrow.values().state.replace("all", "") });
  const save = async () => saveCSV("incidents.csv", /** @type {Incident[]} */ (await getAll("incidents", query())), {
    id: (i) => i.id, opened: (i) => i.opened, ended: (i) => i.ended, severity: (i) => i.severity, state: (i) => i.state,
    lines: (i) => i.lines, peak_lines: (i) => i.peak_lines, acknowledged: (i) => i.acknowledged?.by, place: (i) => path(i.place), title: (i) => i.title,
    why: (i) => i.why,
  });
  /** @type {ReturnType<typeof filters>} */
  const narrow = filters(context,
    searchBox("Search a line, place, note or id"),
    select("state", { live: "Live", resolved: "Resolved", all: "All" }),
    select("severity", { "": "Severity", critical: "Critical", warning: "Warning" }),
    select("kind", { "": "Kind", fault: "Faults", blind: "No data", outage: "Cluster outages" }),
    select("order", { worst: "Worst first", newest: "Newest first" }),
    button("Export CSV", save, { class: "wide" }));
  return {
    title: "Incidents",
    element: h("div", { class: "list-first" }, top.element, card("", narrow.element, list.element)),
    async refresh(status) {
      now = status.time;
      await Promise.all([top.refresh(status), list.refresh(query())]);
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
  const acknowledge = () => post(`incidents/${i.id}/acknowledge`, {}, "", 1).then(context.refresh);
  return [
    h("div", { class: "heading" },
      h("div", {}, h("h1", {}, quiet(`#${i.id} `), i.title), reason(i),
        h("p", {}, severityTag(i), i.state === "open" && tag("open"), marks(i),
          i.merged_into !== undefined && link("incident", { id: i.merged_into }, `part of #${i.merged_into}`))),
      context.me.role !== "reader" && i.state !== "merged" && h("div", { class: "actions" },
        i.acknowledged ? h("button", { disabled: true }, "Taken") : button("Acknowledge", acknowledge, { class: "primary" }),
        i.kind !== "outage" && h("a", { class: "button", href: address("silences", ownPlace(i.place)) }, "Silence…"))),
    h("div", { class: "figures" },
      figure("Lines affected", count(i.lines), `${count(i.peak_lines)} at most, ${count(i.blind_lines)} without data`),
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
 * They outlast a visit to another page.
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
  drafts.set(id, { text, keys });
  return form("controls", `The note on incident ${id}`, (note) => {
    const key = keys.get(note.text) ?? crypto.randomUUID();
    keys.delete(note.text);
    text.value = "";
    return () => post(`incidents/${id}/notes`, note, key).then(context.refresh, (error) => {
      keys.set(note.text, key);
      text.value = `${note.text} ${text.value}`.trim();
      throw error;
    });
  }, text, h("button", {}, "Add"));
}

/**
 * @param {Context} context
 * @returns {View}
 */
export function incidentView(context) {
  const id = Number(context.params.get("id")), base = `incidents/${id}`;
  const head = h("div", { class: "stack" });
  const events = pagedList(context, `${base}/events`, 15, eventTable);
  const lines = pagedList(context, `${base}/lines`, 15, (/** @type {IncidentLine[]} */ items) => table(items, {
    "Line:main": (l) => link("line", { search: l.line }, l.line),
    "Now": (l) => (l.affected ? tag("affected", "bad") : tag("no longer")),
  }, "There are none."));
  const which = filters(context, select("affected", { "": "All that it has affected", true: "Affected now" }));
  const evidence = pagedList(context, `${base}/evidence`, 15, (/** @type {Evidence[]} */ items) => table(items, {
    "Line": (e) => link("line", { search: e.line, window: e.window }, e.line),
    "What its collectors said:main": evidenceStrip,
  }, "No evidence is kept."));
  return {
    title: `Incident ${id}`,
    element: h("div", {}, head, h("div", { class: "columns" },
      h("div", { class: "stack" }, card("History", context.me.role !== "reader" && noteForm(context, id), events.element), card("Evidence as it opened", evidence.element)),
      card("Lines", which.element, lines.element))),
    async refresh(status) {
      const [incident] = await Promise.all([get(base), events.refresh(), lines.refresh(which.values()), evidence.refresh()]);
      draw(head, heading(context, incident, status.time));
    },
  };
}
