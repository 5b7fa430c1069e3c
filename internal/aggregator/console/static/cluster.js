// @ts-check
import { get, refused } from "./api.js";
import { draw, h } from "./dom.js";
import { count, moment, percent, plural } from "./format.js";
import { covered } from "./silences.js";
import { handOver } from "./signon.js";
import { collectorsFigure } from "./timeline.js";
import { card, figure, link, pagedList, quiet, table, tag, when } from "./widgets.js";

/** @param {Aggregator} a */
export const consoleOf = (a) => h("a", { href: `https://${a.address}/${location.hash}`, onclick: handOver }, a.address);

/** @param {Aggregator} a */
const health = (a) => [
  a.reachable ? tag(a.phase, a.serving ? "good" : "warn") : tag("unreachable", "bad"),
  a.waiting_for && quiet(`waiting for ${a.waiting_for.join(", ")}`),
];

/** @param {Status} s */
function render(s) {
  const voters = s.aggregators.filter((a) => a.voter), serving = voters.filter((a) => a.reachable && a.serving);
  return [
    h("div", {}, h("h1", {}, "Cluster"), h("p", {}, quiet(`${s.cluster}, as aggregator ${s.self} sees it`))),
    h("div", { class: "figures" },
      figure("Voters serving", `${serving.length} of ${voters.length}`, s.leader < 0 ? "no leader" : `aggregator ${s.leader} leads`, serving.length < voters.length && "bad"),
      figure("Lines", count(s.lines), `${plural(s.committees, "committee")} of ${s.per_line}, epoch ${s.epoch}`),
      collectorsFigure(s),
      figure("Chance of capture", percent(s.capture_probability), `if ${percent(s.compromised)} lie; ${count(s.quarantined)} quarantined`)),
    card("Aggregators", table(s.aggregators, {
      "No.": (a) => String(a.index),
      "Address:main": (a) => [a.merger ? a.address : consoleOf(a), a.site && tag(a.site), a.index === s.leader && tag("leader"), !a.voter && tag(a.merger ? "merger" : "non-voter")],
      "State": health,
      "Safe to stop:wide": (a) => a.safe_to_stop ? "yes" : [tag("no", "warn"), quiet(a.unsafe_because ?? "")],
      "Last window:number:wide": (a) => a.reachable && String(a.last_window),
      "Collectors linked:number:wide": (a) => a.reachable && count(a.links),
      "Clock:number:wide": (a) => a.reachable && `${count(a.clock_offset_ms)} ms`,
    }, "None is known yet.")),
  ];
}

/** @param {Silence | undefined} s */
const extent = (s) => s && quiet(` (${covered(s.place)}, from ${moment(s.from)} to ${moment(s.until)})`);

/**
 * @param {IncidentEvent[]} events
 * @param {Silence[]} silences
 */
const activityTable = (events, silences) => table(events, {
  "When": (e) => when(e.at),
  "Who and what:main": (e) => h("div", {}, h("strong", {}, e.by), " ",
    !["changed", "downloaded"].includes(e.type) && [e.type, " "],
    e.incident ? [link("incident", { id: e.incident }, `incident ${e.incident}`), " "] : "", e.text, extent(silences.find((s) => s.id === e.silence))),
}, "Nobody has changed anything yet.");

/**
 * @param {Context} context
 * @returns {View}
 */
export function clusterView(context) {
  /** @type {Silence[]} */
  let silences = [];
  const state = h("div", { class: "stack" }), expires = context.me.expires;
  const activity = pagedList(context, "activity", 20, (/** @type {IncidentEvent[]} */ events) => activityTable(events, silences));
  const refreshActivity = async () => {
    silences = (await get("silences", { all: true, limit: 1000 })).items;
    await activity.refresh();
  };
  return {
    title: "Cluster",
    element: h("div", {}, state, card("Activity", activity.element), expires && h("p", {}, quiet("Your token expires at ", when(expires)))),
    refresh(status) {
      draw(state, render(status));
      // The aggregators' state matters most when this one can serve nothing else.
      return refreshActivity().catch((error) => { if (!refused(error, 503)) throw error; });
    },
  };
}
