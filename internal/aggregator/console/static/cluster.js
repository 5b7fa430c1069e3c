// @ts-check
import { draw, h } from "./dom.js";
import { count, percent, plural } from "./format.js";
import { collectorsFigure } from "./timeline.js";
import { card, figure, quiet, table, tag } from "./widgets.js";

/** @param {Aggregator} a */
export const consoleOf = (a) => h("a", { href: `https://${a.address}/` }, a.address);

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
      "Address:main": (a) => [consoleOf(a), a.index === s.leader && tag("leader"), !a.voter && tag("non-voter")],
      "State": health,
      "Last window:number:wide": (a) => a.reachable && String(a.last_window),
      "Collectors linked:number:wide": (a) => a.reachable && count(a.links),
      "Clock:number:wide": (a) => a.reachable && `${count(a.clock_offset_ms)} ms`,
    }, "None is known yet.")),
  ];
}

/** @returns {View} */
export function clusterView() {
  const element = h("div");
  return { title: "Cluster", element, refresh: async (status) => draw(element, render(status)) };
}
