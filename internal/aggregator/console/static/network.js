// @ts-check
// The network at a glance: its regions, then a region's nodes, then a node's ports.
import { get, refused } from "./api.js";
import { draw, h, svg } from "./dom.js";
import { count, moment, percent, plural } from "./format.js";
import { graphCard } from "./graph.js";
import { address, card, figure, link, pagedList, quiet, table, tag } from "./widgets.js";

const levels = /** @type {const} */ (["region", "node", "port"]);

/**
 * @param {Place} place
 * @param {typeof levels[number]} level
 */
const nameOf = (place, level) => (place[level] === "-" ? `(no ${level})` : place[level]);

/** @param {Place} place */
const incidentsIn = (place) => address("incidents", { ...place });

/**
 * @param {number} lines
 * @param {"bad" | "blind" | "plain"} tone
 */
const cell = (lines, tone) => (lines ? tag(count(lines), tone) : quiet("0"));

/** @param {Area} area whose faulty and blind lines are drawn as shares of it. A few among millions still show. */
function shares({ faulty_lines, blind_lines, total_lines }) {
  const [faulty, blind] = [faulty_lines, blind_lines].map((lines) => lines && Math.max(0.5, (100 * lines) / total_lines));
  return svg("svg", { class: "shares", viewBox: "0 0 100 1", preserveAspectRatio: "none", "aria-hidden": "true" },
    svg("rect", { class: "alert", width: faulty, height: 1 }), svg("rect", { class: "blind", x: faulty, width: blind, height: 1 }));
}

/** A degraded place's lines each look well, so no count shows it. This keeps those of the latest window. */
function degradedPlaces() {
  /** @type {{window?: number, places: PlaceAlert[]}} */
  let held = { places: [] };
  return {
    async refresh(/** @type {number} */ window) {
      if (window === held.window) return;
      try {
        /** @type {PlaceAlert[]} */
        const places = (await get(`windows/${window}/places`)).places;
        held = { window, places: places.filter((p) => p.trouble === "degraded") };
      } catch (error) {
        if (!refused(error, 404, 410, 503)) throw error;
      }
    },
    /** Tags a place that is degraded, lies in one, or has some. */
    mark(/** @type {Place} */ place) {
      const found = held.places.filter((p) => levels.every((level) => !place[level] || level === "port" && !p.port || (p[level] || "-") === place[level]));
      return found.length > 0 && tag(place.port ? "degraded" : `${count(found.length)} degraded`, "warn");
    },
  };
}

/**
 * @param {Context} context
 * @param {Glance} glance
 */
function heading(context, { whole, window, end }) {
  const { place } = whole, share = (/** @type {number} */ lines) => `${percent(lines / whole.total_lines)} of its lines`;
  return [
    h("div", { class: "heading" },
      h("h1", {}, place.region ? link("network", {}, "Network") : "Network",
        place.region && [quiet(" / "), place.node ? link("network", { region: place.region }, nameOf(place, "region")) : nameOf(place, "region")],
        place.node && [quiet(" / "), nameOf(place, "node")]),
      place.region && h("div", { class: "actions" }, h("a", { class: "button", href: incidentsIn(place) }, "Its incidents"),
        context.me.role !== "reader" && h("a", { class: "button", href: address("silences", { ...place }) }, "Silence…"))),
    h("div", { class: "figures" },
      figure("Faulty", count(whole.faulty_lines), share(whole.faulty_lines), whole.faulty_lines > 0 && "bad"),
      figure("Blind", count(whole.blind_lines), share(whole.blind_lines), whole.blind_lines > 0 && "blind"),
      figure("Off", count(whole.off_lines), share(whole.off_lines)),
      figure("Silenced", count(whole.silenced_lines), share(whole.silenced_lines)),
      figure("Lines", count(whole.total_lines), link("window", { number: window }, `at ${moment(end)}`))),
  ];
}

/**
 * @param {Context} context
 * @returns {View}
 */
export function networkView(context) {
  // A graph has a whole committee read its disks, so it is shown only when asked for.
  const graph = graphCard(), graphed = context.params.get("graph"), port = context.params.get("port") ?? "";
  const within = { region: context.params.get("region") ?? "", node: context.params.get("node") ?? "" };
  const depth = within.node ? 2 : within.region ? 1 : 0, level = levels[depth], head = h("div", { class: "stack" });
  const degraded = degradedPlaces(), hours = context.params.get("hours") === "1" ? 1 : 24;
  const otherSpan = Boolean(graphed) && h("p", {}, link("network", { ...within, port, graph: true, hours: hours > 1 ? 1 : 24 }, `Show the last ${hours > 1 ? "hour" : "day"}`));
  const list = pagedList(context, "network", 100, (/** @type {Area[]} */ items, page) => {
    draw(head, heading(context, /** @type {Glance} */ (page)));
    return table(items, {
      [`${["Region", "Node", "Port"][depth]}:main`]: (/** @type {Area} */ a) =>
        [h("a", { href: level === "port" ? incidentsIn(a.place) : address("network", { ...a.place }) }, nameOf(a.place, level)), " ", degraded.mark(a.place),
          h("div", { class: "narrow" }, quiet(plural(a.total_lines, "line") + (a.off_lines ? `, ${count(a.off_lines)} off` : "")))],
      "Share in trouble:wide": shares,
      "Faulty:number": (a) => cell(a.faulty_lines, "bad"),
      "Blind:number": (a) => cell(a.blind_lines, "blind"),
      "Silenced:number": (a) => cell(a.silenced_lines, "plain"),
      "Off:number:wide": (a) => cell(a.off_lines, "plain"),
      "Lines:number:wide": (a) => count(a.total_lines),
      ...(level !== "region" && { "Metrics:wide": (/** @type {Area} */ a) => a.place[level] !== "-" && link("network", { ...a.place, graph: true }, "graph") }),
    }, "There are none.");
  }, { frozen: true });
  const refresh = async (/** @type {Status} */ status) => {
    graph.show(graphed ? { ...within, port } : undefined, hours);
    await degraded.refresh(status.last_window);
    return list.refresh(within);
  };
  return { title: "Network", element: h("div", { class: "network" }, head, graph.element, otherSpan, card("", list.element)), refresh };
}
