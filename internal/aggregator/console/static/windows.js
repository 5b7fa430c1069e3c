// @ts-check
// The list of windows, and one window's lines.
import { get, getAll, getLarge } from "./api.js";
import { saveCSV } from "./csv.js";
import { draw, h } from "./dom.js";
import { count, latency, magnitude, moment } from "./format.js";
import { stateTag } from "./line.js";
import { readSet } from "./sets.js";
import { lateCounts, overview, windowFigures } from "./timeline.js";
import { button, card, figure, filters, lineLink, link, pagedList, quiet, searchBox, select, table, tag, timeBox } from "./widgets.js";

/**
 * @param {Context} context
 * @returns {View}
 */
export function windowsView(context) {
  const top = overview();
  const list = pagedList(context, "windows", 30, (/** @type {Summary[]} */ items) => table(items, {
    "Start:main": (w) => [link("window", { number: w.window }, moment(w.start)), w.status === "deferred" && tag("deferred", "bad")],
    "Window:number:wide": (w) => quiet(String(w.window)),
    "Alerts:number": (w) => [count(w.alert_count), w.late_alerts !== undefined && tag(`${count(w.late_alerts)} late`, "bad")],
    "Blind:number": (w) => count(w.blind_lines),
    "Degraded:number:wide": (w) => count(w.degraded_lines),
    "Latency:number": (w) => latency(w.latency_ms),
  }, "No windows."));
  const time = timeBox("before"), fault = h("span", { class: "failure", role: "alert" });
  const narrow = filters(context, h("label", { class: "inline" }, "Before (UTC)", time), fault);
  return {
    title: "Windows",
    element: h("div", {}, top.element, card("", narrow.element, list.element)),
    refresh(status) {
      const before = time.validity.rangeOverflow ? "" : time.value;
      draw(fault, time.validity.rangeOverflow && "The year must have four digits.");
      return Promise.all([top.refresh(status), list.refresh({ to: before && `${before}:00Z`, late: true })]);
    },
  };
}

const mostPlaces = 50;

/** @param {PlaceAlert[]} alerts */
const placesCard = (alerts) => card("Ports and nodes",
  table(alerts.slice(0, mostPlaces), {
    "Place:main": (p) => link("network", { region: p.region || "-", node: p.node || "-", port: p.port, graph: true }, p.name),
    "Was": (p) => tag(p.trouble, p.trouble === "dead" ? "bad" : "warn"),
    "e-value:number": (p) => magnitude(p.e),
  }, ""),
  alerts.length > mostPlaces && h("p", { class: "empty" }, `These are ${mostPlaces} of ${alerts.length}: quorvet alerts --places lists them all.`));

/**
 * @param {Context} context
 * @returns {View}
 */
export function windowView(context) {
  const number = Number(context.params.get("number")), base = `windows/${number}`;
  const head = h("div", { class: "stack" }), places = h("div", { class: "stack" });
  const list = pagedList(context, `${base}/lines`, 50, (/** @type {WindowLine[]} */ items) => table(items, {
    "Line:main": (l) => lineLink(l.line, { window: number }),
    "Was": (l) => stateTag(l.state),
    "e-value:number": (l) => l.e !== undefined && magnitude(l.e),
  }, "No such line was alerting or blind in this window, or off."));
  let alertingShare = 0, lateAlerts = 0;
  async function saveAlerts() {
    /** @type {(Alert & {state?: string})[]} */
    const alerts = (await readSet(number, alertingShare)).concat(await getAll(`${base}/lines`, { list: "late" }));
    await saveCSV(`alerts-${number}.csv`, alerts, { line: (a) => a.line, e: (a) => a.e, late: (a) => a.state === "late" });
  }
  const saver = (/** @type {"blind" | "off"} */ list) => async () => saveCSV(`${list}-${number}.csv`, (await getLarge(`${base}/${list}`)).lines, { line: (line) => line });
  const narrow = filters(context, searchBox("Search the alerts and blind lines"),
    select("list", { "": "Alerts, blind and off lines", alerts: "Alerts", late: "Late alerts", undecided: "Undecided lines", blind: "Blind lines", off: "Lines that are off" }),
    button("Export alerts", saveAlerts), button("Export blind lines", saver("blind")), button("Export off lines", saver("off")));

  /** @param {Status} status */
  async function refresh(status) {
    const late = await lateCounts(number);
    await list.refreshFixed(narrow.values(), late.late_alerts !== lateAlerts);
    lateAlerts = late.late_alerts;
    /** @type {Summary} */
    const w = (await get("windows", { cursor: number + 1, limit: 1 })).items[0];
    alertingShare = w.alert_count / status.lines;
    draw(head,
      h("div", { class: "heading" }, h("h1", {}, `Window of ${moment(w.start)}`),
        h("div", { class: "actions" }, link("window", { number: number - 1 }, "Earlier"), link("window", { number: number + 1 }, "Later"))),
      h("div", { class: "figures" }, windowFigures(w, late), figure("Digest", h("code", { title: w.digest }, w.digest.slice(0, 8)), `epoch ${w.epoch}`)));
    if (w.place_alerts && !places.hasChildNodes()) draw(places, placesCard((await get(`${base}/places`)).places));
  }
  return { title: `Window ${number}`, element: h("div", {}, head, places, card("", narrow.element, list.element)), refresh };
}
