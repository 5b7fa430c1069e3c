// @ts-check
import { post } from "./api.js";
import { h } from "./dom.js";
import { duration, moment, path, plural } from "./format.js";
import { ask, button, card, form, labelled, pagedList, quiet, select, table, tag, timeBox, when } from "./widgets.js";

/** @param {Place} place whose levels are named if it leaves out a wider one */
export function covered(place) {
  const levels = Object.entries({ region: place.region, node: place.node, port: place.port, line: place.line }), named = levels.filter(([, name]) => name);
  if (levels.slice(0, named.length).every(([, name]) => name)) return path(place) || "The whole network";
  return named.map((pair) => pair.join(" ")).join(", ");
}

/** @param {Silence} s */
const planned = (s) => [(path(s.place) || !(s.label || s.listed_lines)) && covered(s.place), s.label, s.listed_lines && plural(s.listed_lines, "listed line"),
  s.every && `every ${s.every}`, s.up_to_seconds && `up to ${duration(1000 * s.up_to_seconds)}`].filter(Boolean).join(", ");

/** @param {Context} context */
function silenceForm(context) {
  /** @param {Record<string, string>} values */
  async function add({ seconds, from, reason, ...place }) {
    const everything = !path(place);
    if (everything && !(await ask("No place is named. Keep every incident on the network from paging?", "Silence everything"))) {
      throw new Error("nothing was silenced");
    }
    await post("silences", { place, everything, seconds: Number(seconds), from: from ? `${from}:00Z` : undefined, reason });
    context.refresh();
  }
  return form("fields", "The silence", (values) => () => add(values),
    ["Region", "Node", "Port", "Line"].map((label) => {
      const name = label.toLowerCase();
      return labelled(label, h("input", { name, value: context.params.get(name) ?? "", placeholder: "any" }));
    }),
    labelled("Starts (UTC), if not now", timeBox("from")),
    labelled("Lasts", select("seconds", { 3600: "1 hour", 14400: "4 hours", 28800: "8 hours", 86400: "1 day", 604800: "1 week" })),
    labelled("Reason", h("input", { name: "reason", required: true })),
    h("button", { class: "primary" }, "Silence"));
}

/**
 * @param {Context} context
 * @returns {View}
 */
export function silencesView(context) {
  const responds = context.me.role !== "reader";
  /** @type {Record<string, (s: Silence) => Child>} */
  const columns = {
    "State": (s) => tag(s.state, s.state === "active" ? "warn" : "plain"),
    "Place:main": (s) => [h("div", {}, planned(s)), quiet(`${s.reason} (${s.created.by})`, s.lifted && `, lifted by ${s.lifted.by}`),
      s.state === "pending" && h("div", { class: "narrow" }, quiet(`from ${moment(s.from)}`))],
    "From:wide": (s) => when(s.from),
    "Until": (s) => (s.lifted && Date.parse(s.lifted.at) < Date.parse(s.from) ? quiet("never began") : when(s.lifted?.at ?? s.until)),
  };
  /** @param {Silence} s */
  const lift = (s) => responds && button("Lift", () => post(`silences/${s.id}/lift`).then(context.refresh), { "aria-label": `Lift silence ${s.id}` });
  const list = pagedList(context, "silences", 50, (/** @type {Silence[]} */ items) => table(items, { ...columns, "": lift }, "None."));
  const past = pagedList(context, "silences", 50, (/** @type {Silence[]} */ items) => table(items, columns, "None."));
  return {
    title: "Silences",
    element: h("div", {},
      h("div", {}, h("h1", {}, "Silences"), h("p", {}, quiet("Incidents within a silenced place do not page. They are still recorded."))),
      responds && card("", silenceForm(context)), card("In force and scheduled", list.element), card("Past", past.element)),
    refresh: () => Promise.all([list.refresh(), past.refresh({ past: true })]),
  };
}
