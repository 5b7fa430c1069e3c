// @ts-check
import { post, refused } from "./api.js";
import { h } from "./dom.js";
import { percent, plural } from "./format.js";
import { ask, button, card, pagedList, quiet, table, tag, when } from "./widgets.js";

/** @param {Suspect} suspect */
async function quarantine({ collector, behaviour }) {
  const request = { collectors: [collector], reason: behaviour };
  try {
    await post("quarantine", request);
  } catch (error) {
    if (!refused(error, 409) || !error.blindLines) throw error;
    const question = `Without ${collector}, ${plural(error.blindLines, "line")} will be blind: they cannot alert until a collector is released.`;
    if (await ask(question, "Quarantine anyway")) await post("quarantine", { ...request, accept_blind_lines: error.blindLines });
  }
}

/**
 * @param {Context} context
 * @returns {View}
 */
export function suspectsView(context) {
  const title = "Suspects";
  if (context.me.role !== "operator") {
    return { title, element: card("", h("p", { class: "empty" }, "Only operators see collectors' names.")), refresh: async () => {} };
  }
  const suspects = pagedList(context, "suspects", 50, (/** @type {Suspect[]} */ items) => table(items, {
    "Collector:main": (s) => [s.collector, s.near_half && tag("committee near half", "bad")],
    "Behaviour": (s) => tag(s.behaviour, s.stance === "silent" ? "plain" : "warn"),
    "Stance:wide": (s) => s.stance,
    "Share of windows:number:wide": (s) => percent(s.score),
    "Committee:number:wide": (s) => String(s.committee),
    "Its suspects:number:wide": (s) => `${s.committee_suspects} of ${s.committee_seats}`,
    ":number": (s) => (s.quarantined ? quiet("quarantined") :
      button("Quarantine", () => quarantine(s).then(context.refresh), { "aria-label": `Quarantine ${s.collector}` })),
  }, "No collector departs from its committee."));
  const held = pagedList(context, "quarantine", 50, (/** @type {Quarantined[]} */ items) => table(items, {
    "Collector:main": (q) => q.collector,
    "Reason": (q) => q.reason,
    "By:wide": (q) => q.by,
    "Since:wide": (q) => when(q.at),
    ":number": (q) => button("Release", () => post("release", { collectors: [q.collector] }).then(context.refresh), { "aria-label": `Release ${q.collector}` }),
  }, "No collector is in quarantine."));
  return {
    title,
    element: h("div", {},
      h("div", {}, h("h1", {}, title), h("p", {}, quiet("A silent collector may only be down. A contradicting one says what its committee does not."))),
      card("", suspects.element), card("In quarantine", held.element)),
    refresh: () => Promise.all([suspects.refresh(), held.refresh()]),
  };
}
