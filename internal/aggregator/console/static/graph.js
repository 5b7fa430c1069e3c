// @ts-check
// A line's metrics, each with its healthy band and the line's alerts. For a port or a node, the means of its lines'.
import { get } from "./api.js";
import { draw, h, svg } from "./dom.js";
import { clock, moment, sentence } from "./format.js";
import { card, quiet } from "./widgets.js";

// Each fetch has every collector of the line read its disk, and there is a new point only once a minute.
const freshMS = 30000;
const lineMarks = { median: "median", healthy: "healthy", alert: "alerting", blind: "blind", unwatched: "off, not watched, or no record" };
const width = 1000, height = 100, margin = 10;

/** @param {number} n */
const figure = (n) => (n !== 0 && (Math.abs(n) >= 1e6 || Math.abs(n) < 1e-4) ? n.toExponential(2).replace("e+", "e") : String(Number(n.toPrecision(4))));

/** @param {Between} range */
const words = ({ min, max }) => (figure(min) === figure(max) ? figure(min) : `${figure(min)} to ${figure(max)}`);

/** @param {GraphPoint} p */
const describe = (p) =>
  [`${words(p.value)} at ${clock(p.start).slice(0, 5)}`, p.healthy_from && `faulty under ${words(p.healthy_from)}`, p.healthy_to && `faulty over ${words(p.healthy_to)}`].filter(Boolean).join(", ");

/** @param {GraphPoint} p */
const endOf = (p) => Date.parse(p.start) + 1000 * p.seconds;

/**
 * Splits points wherever time is missing between them.
 * @param {GraphPoint[]} points
 */
function runs(points) {
  /** @type {GraphPoint[][]} */
  const found = [];
  points.forEach((p, i) => (i > 0 && endOf(points[i - 1]) === Date.parse(p.start) ? found[found.length - 1].push(p) : found.push([p])));
  return found;
}

/**
 * The least scale that touches every range. Liars may choose a range's far end, which must not flatten the rest.
 * @param {GraphPoint[]} points
 */
function scale(points) {
  const ranges = points.flatMap((p) => [p.value, p.healthy_from ?? [], p.healthy_to ?? []].flat());
  return [Math.min(...ranges.map((r) => r.max)), Math.max(...ranges.map((r) => r.min))].sort((a, b) => a - b);
}

/**
 * @param {GraphSeries} series
 * @param {Spell[]} spells
 * @param {number} from
 * @param {number} to
 */
function chart({ metric, points }, spells, from, to) {
  const [bottom, top] = scale(points);
  /** @param {number} time */
  const x = (time) => Math.max(0, (width * (time - from)) / (to - from));
  /** @param {number} value */
  const y = (value) => {
    const share = value === bottom && value === top ? 0.5 : (value - bottom) / (top - bottom);
    return Math.min(height + margin, Math.max(-margin, height - margin - share * (height - 2 * margin)));
  };
  /**
   * Fills what lies between two edges, in steps.
   * @param {string} mark
   * @param {GraphPoint[]} over
   * @param {((p: GraphPoint) => number)[]} edges
   */
  const area = (mark, over, ...edges) => svg("path", { class: `mark-${mark}`, d: runs(over).map((run) => {
    const [lower, upper] = edges.map((edge) => run.flatMap((p) => [Date.parse(p.start), endOf(p)].map((time) => `${x(time).toFixed(1)},${y(edge(p)).toFixed(1)}`)));
    return `M${[...lower, ...upper.reverse()].join(" ")}Z`;
  }).join("") });
  const bounded = points.filter((p) => p.healthy_from || p.healthy_to), latest = describe(points[points.length - 1]);
  return h("figure", { class: "graph" },
    h("figcaption", {}, metric, quiet(latest)),
    h("div", { class: "scale quiet" }, (top > bottom ? [figure(top), figure(bottom)] : ["", figure(top), ""]).map((text) => h("span", {}, text))),
    svg("svg", { viewBox: `0 0 ${width} ${height}`, preserveAspectRatio: "none", role: "img", "aria-label": `${metric}: ${latest}` },
      // What may be healthy is shaded once, and what surely is twice.
      area("healthy", bounded, (p) => p.healthy_from?.min ?? -Infinity, (p) => p.healthy_to?.max ?? Infinity),
      area("healthy", bounded, (p) => p.healthy_from?.max ?? -Infinity, (p) => Math.max(p.healthy_to?.min ?? Infinity, p.healthy_from?.max ?? -Infinity)),
      ["unwatched", "blind", "alert"].map((state) => svg("path", { class: `mark-${state}`, d: spells.filter((s) => s.state.replace(/unknown|off/, "unwatched") === state && Date.parse(s.end) > from).map((s) => {
        const end = x(Date.parse(s.end));
        return `M${Math.min(x(Date.parse(s.start)), end - 3).toFixed(1)},${height}V0H${end.toFixed(1)}V${height}Z`;
      }).join("") })),
      area("median", points, (p) => p.value.min, (p) => p.value.max),
      points.map((p) => svg("rect", { class: "column", x: x(Date.parse(p.start)), width: x(endOf(p)) - x(Date.parse(p.start)), height },
        svg("title", {}, `${describe(p)} (${p.collectors} collectors)`)))),
    h("div", { class: "axis quiet" }, [moment(from).slice(5, 16), clock((from + to) / 2).slice(0, 5), clock(to).slice(0, 5)].map((text) => h("span", {}, text))));
}

/** @param {Graph} graph */
function charts(graph) {
  const { series } = graph, from = Date.parse(graph.from);
  const to = Math.max(Date.parse(graph.to), Date.parse(graph.spells[0]?.end ?? graph.to)); // An alert may be newer than the last point.
  const answered = `${graph.answered} of its ${graph.seats} collectors had a graph.`;
  if (!series.length) return h("p", { class: "empty" }, `No majority measured anything in that time, or too few are within reach. ${answered}`);
  return [h("div", { class: "graphs" }, series.map((s) => chart(s, graph.spells, from, to))),
    h("div", { class: "graph-notes quiet" },
      Object.entries(graph.place ? { median: "mean of its lines", ...(graph.spells.length > 0 && { alert: "this incident" }) } : lineMarks).map(([mark, word]) => h("span", {}, h("i", { class: `mark-${mark}` }), word)),
      h("p", {}, answered,
        series.some((s) => s.points.some((p) => p.value.min < p.value.max)) && " Where the median is a band, it lies in there whatever the silent ones would say.",
        graph.more && " It has more metrics than are shown: see quorvet graph --metric."))];
}

/** The rest of the page does not wait for it, since a slow collector may take seconds. */
export function graphCard() {
  const element = h("div", { class: "stack" });
  /** @type {{key: string, hours: number, at: number, graph?: Graph, failure?: string}} */
  let held = { key: "", hours: 0, at: 0 };
  /** @type {Spell[]} */
  let marked = [];

  function redraw() {
    const graph = held.graph?.place ? { ...held.graph, spells: marked } : held.graph;
    const of = graph?.place ? ` of ${graph.place.port ? `port ${graph.place.port}` : `node ${graph.place.node}`}` : "";
    draw(element, held.key && card(`Metrics${of} in the last ${held.hours > 1 ? "day" : "hour"}`,
      graph ? charts(graph) : h("p", { class: "empty" }, held.failure ?? "Asking its collectors…")));
  }

  /**
   * @param {Place | undefined} subject is a line, a port, a node or nothing
   * @param {number} hours
   * @param {Spell[]} spells are shaded on a place's graph, which has none of its own
   */
  function show(subject, hours, spells = []) {
    const key = subject ? JSON.stringify(subject) : "";
    marked = spells;
    if (key !== held.key || hours !== held.hours) held = { key, hours, at: -Infinity };
    if (key && performance.now() - held.at > freshMS) {
      const asked = Object.assign(held, { at: performance.now() });
      get("graph", { ...subject, minutes: 60 * hours }).then((graph) => { asked.graph = graph; }, (error) => Object.assign(asked, { at: -Infinity, graph: undefined, failure: sentence(error) })).then(redraw);
    }
    redraw();
  }
  return { element, show };
}
