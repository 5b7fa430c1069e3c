// @ts-check
// Says whether what is on the page can be trusted to be current.
import { deadlineMS, replica } from "./api.js";
import { consoleOf } from "./cluster.js";
import { draw, find, h } from "./dom.js";
import { clock, duration } from "./format.js";
import { tag } from "./widgets.js";

/** An aggregator that has said nothing for this long counts as unreachable. */
const silenceMS = 7000;

export const notAnswering = "This aggregator is not answering.";

/** @type {Status | undefined} */
let status;
let heardAt = Date.now();
let trouble = "", pending = false;

/** @param {boolean} is whether the page has yet to show what the reader last asked for */
export function loading(is) {
  pending = is;
  showFreshness();
}

/** @param {Status} latest the status that came with a refresh that succeeded */
export function heard(latest) {
  [status, heardAt, trouble] = [latest, Date.now(), ""];
  showFreshness();
}

/** @param {string} reason */
export function missed(reason) {
  trouble = reason;
  showFreshness();
}

/** @returns {Child} why the page is stale, if it is */
function staleness() {
  if (trouble || Date.now() - heardAt > silenceMS) {
    return [trouble || notAnswering, status && ` What you see is from ${clock(status.time)}.`, others()];
  }
  if (replica.behind) return ["This aggregator cannot reach a majority, so newer windows and incidents may be missing.", others()];
  if (!status?.last_window) return undefined;
  const lastClose = (status.last_window + 1) * status.window_ms + status.lag_ms, age = Date.parse(status.time) - lastClose;
  return age > status.window_ms + deadlineMS && `No window has been published since ${clock(lastClose)}, ${duration(age)} ago. Faults since then are not shown.`;
}

/** @type {Map<string, {answers: boolean, askedAt: number}>} the other aggregators, by address, since this one went stale */
const probes = new Map();

/**
 * What the status said of them may be as old as the trouble, so they are asked.
 * @param {Aggregator} a
 */
function prospects(a) {
  const probe = probes.get(a.address) ?? { answers: false, askedAt: -Infinity };
  probes.set(a.address, probe);
  if (Date.now() - probe.askedAt > silenceMS) {
    probe.askedAt = Infinity; // One at a time.
    void fetch(`https://${a.address}/healthz`, { mode: "no-cors", cache: "no-store" })
      .then(() => true, () => false).then((answers) => Object.assign(probe, { answers, askedAt: Date.now() }));
  }
  return 2 * Number(probe.answers) + Number(a.reachable && a.serving);
}

function others() {
  const rest = (status?.aggregators.filter((a) => a.index !== status?.self && !a.merger) ?? []).sort((a, b) => prospects(b) - prospects(a));
  return rest.length > 0 && [" Try another: ", rest.map((a) => [consoleOf(a), " "])];
}

export function showFreshness() {
  const reason = staleness();
  document.body.classList.toggle("stale", Boolean(reason));
  document.body.classList.toggle("loading", pending);
  draw(find("#pulse"), reason ? tag("stale", "bad") : pending ? tag("loading") : status && tag("live", "good"));
  draw(find("#stale"), reason && h("p", {}, h("strong", {}, "Stale. "), reason),
    status?.warnings?.map((warning) => h("p", { class: "warning" }, h("strong", {}, "Warning: "), warning)));
}
