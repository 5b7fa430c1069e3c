// @ts-check
// The fleet, with the troubled collectors first.
import { encode, getBytes, replica } from "./api.js";
import { saveParts } from "./csv.js";
import { draw, h } from "./dom.js";
import { between, count, latency, moment } from "./format.js";
import { button, card, filters, link, pagedList, quiet, searchBox, select, table, tag } from "./widgets.js";

/** @type {Record<string, "bad" | "warn" | "good" | "blind" | "plain">} by state, worst first */
const tones = {
  silent: "bad", unseen: "bad", unknown: "warn", revoked: "warn", quarantined: "warn", late: "warn",
  blind: "blind", expiring: "warn", outdated: "warn", learning: "plain", spare: "plain", ok: "good",
};

/**
 * The counts, each of which leads to its collectors.
 * @param {Fleet} fleet
 * @param {Query} query
 */
function summary({ total, states, versions, unasked }, query) {
  const missing = unasked.map((a) => `${a.merger ? "merger" : "aggregator"} ${a.index} (${a.address})`).join(", ");
  return [
    missing && h("p", { class: "failure", role: "status" }, `Could not ask ${missing}. The list lacks what was seen only there.`),
    total > 0 && [
      h("p", { class: "strip" }, quiet(`${count(total)} by state`), Object.entries(tones).map(([state, tone]) =>
        state in states && link("collectors", { ...query, state }, tag(`${state} ${count(states[state])}`, tone)))),
      h("p", { class: "strip" }, quiet("By version"), Object.entries(versions).sort((a, b) => b[1] - a[1]).map(([version, n]) =>
        link("collectors", { ...query, version }, [h("bdi", {}, version), ` (${count(n)})`]))),
    ],
  ];
}

/**
 * @param {Collector[]} items
 * @param {string} now
 */
function rows(items, now) {
  const reported = (/** @type {Collector} */ c) => (c.last_report ? `${between(c.last_report, now)} ago` : "none");
  const expires = (/** @type {Collector} */ c) => c.certificate_expires && moment(c.certificate_expires).slice(0, 10);
  return table(items, {
    "Collector:main": (c) => [
      c.name, c.states.map((state) => tag(state, tones[state])),
      h("div", { class: "narrow" }, quiet(c.region && `${c.region} · `, "version ", h("bdi", {}, c.version), c.config && [" · config ", h("bdi", {}, c.config)])),
      c.last_report && h("div", { class: "narrow" }, quiet(`reported ${reported(c)} · lag ${latency(c.lag_ms)}`)),
      expires(c) && h("div", { class: "narrow" }, quiet(`certificate until ${expires(c)}`)),
      c.config_error && h("div", { class: "said" }, quiet(h("bdi", {}, c.config_error))),
      (c.why_blind ?? []).map(({ lines, why }) => h("div", { class: "said" }, quiet(`${count(lines)} blind: `, h("bdi", {}, why)))),
    ],
    "Region:wide:said": (c) => c.region,
    "Version:wide:said": (c) => h("bdi", { title: c.version }, c.version),
    "Config:wide:said": (c) => h("bdi", { title: c.config }, c.config),
    "Certificate until:wide": expires,
    "Last report:number:wide": reported,
    "Lag:number:wide": (c) => c.last_report && latency(c.lag_ms),
    "Blind:number": (c) => c.last_report && [count(c.blind_lines), quiet(h("span", { class: "whole" }, ` of ${count(c.lines)}`))],
  }, "No collector matches.");
}

/**
 * @param {Context} context
 * @returns {View}
 */
export function collectorsView(context) {
  const title = "Collectors";
  if (context.me.role !== "operator") {
    return { title, element: card("", h("p", { class: "empty" }, "Only operators see collectors' names.")), refresh: async () => {} };
  }
  const exactly = (/** @type {string} */ label) => h("input", { name: label.toLowerCase(), placeholder: label, "aria-label": label, autocomplete: "off" });
  const narrowing = filters(context, searchBox("Search names"),
    select("state", { "": "Any state", ...Object.fromEntries(Object.keys(tones).map((state) => [state, state])) }),
    ["Region", "Version", "Config"].map(exactly));
  const counts = h("div", { class: "said" });
  const list = pagedList(context, "collectors", 50, (/** @type {Collector[]} */ items, page) => {
    const fleet = /** @type {Fleet} */ (page);
    draw(counts, summary(fleet, narrowing.values()));
    return rows(items, fleet.at);
  });
  const save = async () =>
    saveParts("collectors.csv", [await getBytes("collectors" + encode({ ...narrowing.values(), stale: replica.behind || undefined }), "text/csv")]);
  return {
    title,
    element: h("div", { class: "fleet" },
      h("div", { class: "heading" }, h("h1", {}, title), h("div", { class: "actions" }, button("Export CSV", save))),
      counts, card("", narrowing.element, list.element)),
    refresh: () => list.refresh(narrowing.values()),
  };
}
