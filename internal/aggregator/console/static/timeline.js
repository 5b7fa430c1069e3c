// @ts-check
// The latest window in figures, and the recent ones as a chart.
import { deadlineMS, get } from "./api.js";
import { draw, h, svg } from "./dom.js";
import { clock, count, latency, plural } from "./format.js";
import { address, card, figure, link, quiet } from "./widgets.js";

const shown = 90;
const laneHeight = 30, laneGap = 6;

/** @type {{name: string, tone: string, value: (w: Summary) => number, text: (n: number) => string, full: (s: Status) => number}[]} */
const lanes = [
  { name: "Alerts", tone: "alerts", value: (w) => w.alert_count, text: count, full: (s) => s.lines / 200 },
  { name: "Blind lines", tone: "blind", value: (w) => w.blind_lines, text: count, full: (s) => s.lines / 10 },
  { name: "Latency", tone: "latency", value: (w) => w.latency_ms, text: latency, full: () => deadlineMS },
];

/**
 * @param {number} window
 * @returns {Promise<LateCounts>}
 */
export const lateCounts = (window) => get(`windows/${window}/lines`, { list: "late", limit: 1 });

/** @param {LateCounts} late */
const lateNote = (late) =>
  `and ${plural(late.late_alerts, "late alert")}${!late.late_final ? "; more may come" : late.late_complete ? "" : "; some reports were lost"}`;

/**
 * @param {Summary} w
 * @param {LateCounts} late
 */
export const windowFigures = (w, late) => [
  figure("Alerting", count(w.alert_count), late.undecided_lines > 0 ? lateNote(late) : `lines, at ${clock(w.end)}`),
  figure("Blind", count(w.blind_lines),
    link("window", { number: w.window, list: "blind" },
      late.undecided_lines > 0 ? `${count(late.undecided_lines)} undecided` : `${count(w.degraded_lines)} short of verdicts`),
    w.blind_lines > 0 && "blind"),
  ...(w.off_lines ? [figure("Off", count(w.off_lines), link("window", { number: w.window, list: "off" }, "without power"))] : []),
  figure(w.status === "published" ? "Published in" : "Deferred", latency(w.latency_ms), "after the close", w.status === "deferred" && "bad"),
];

/**
 * Each lane has a square-root scale, so that a storm does not flatten the rest.
 * It reaches at least the lane's full value, so that an ordinary day looks low.
 * @param {Summary[]} windows newest first
 * @param {Status} status
 */
function chart(windows, status) {
  const peaks = lanes.map((lane) => Math.max(0, ...windows.map(lane.value)));
  const height = lanes.length * (laneHeight + laneGap);
  const columns = windows.map((w, age) => {
    const x = shown - 1 - age;
    return svg("a", { href: address("window", { number: w.window }), tabindex: -1 },
      svg("title", {}, `${clock(w.start)} ${w.status} in ${latency(w.latency_ms)}: ${plural(w.alert_count, "alert")}, ${count(w.blind_lines)} blind`),
      svg("rect", { class: `column ${w.status}`, x, width: 1, height }),
      lanes.map((lane, i) => {
        const tall = lane.value(w) && Math.max(1.5, laneHeight * Math.sqrt(lane.value(w) / Math.max(peaks[i], lane.full(status))));
        return tall > 0 && svg("rect", { class: lane.tone, x: x + 0.14, width: 0.72, y: (i + 1) * (laneHeight + laneGap) - tall, height: tall });
      }));
  });
  const deferred = windows.filter((w) => w.status === "deferred").length;
  const floors = lanes.map((_, i) => svg("rect", { class: "floor", width: shown, y: (i + 1) * (laneHeight + laneGap) - 0.5, height: 0.5 }));
  return h("div", { class: "timeline" },
    h("div", { class: "lanes" }, lanes.map((lane, i) => h("div", {}, lane.name, quiet(`peak ${lane.text(peaks[i])}`)))),
    svg("svg", { viewBox: `0 0 ${shown} ${height}`, preserveAspectRatio: "none", role: "img", "aria-label": "Recent windows" }, floors, columns),
    h("div", { class: "axis quiet" },
      h("span", {}, `${plural(windows.length, "window")} since ${clock(windows[windows.length - 1].start)}`),
      h("span", { class: deferred > 0 && "failure" }, `${deferred || "none"} deferred`)));
}

export function overview() {
  const element = h("div", { class: "overview" });
  /** @param {Status} status */
  async function refresh(status) {
    /** @type {Page<Summary>} */
    const { items } = await get("windows", { limit: shown });
    draw(element, !items.length ? card("", h("p", { class: "empty" }, "No window is decided yet.")) : [
      h("div", { class: "figures" }, windowFigures(items[0], await lateCounts(items[0].window)), collectorsFigure(status)),
      card("", chart(items, status)),
    ]);
  }
  return { element, refresh };
}

/** @param {Status} s */
export const collectorsFigure = (s) => figure("Collectors heard", count(s.collectors_heard), `of ${count(s.collectors)}`);
