// @ts-check
// The parts that views share.
import { encode, get } from "./api.js";
import { acting, mayHaveSlipped } from "./clicks.js";
import { draw, h } from "./dom.js";
import { moment, sentence } from "./format.js";

/**
 * @param {string} view
 * @param {Query} query
 */
export const address = (view, query = {}) => `#/${view}${encode(query)}`;

/**
 * @param {string} view
 * @param {Query} query
 * @param {Child} text
 */
export const link = (view, query, text) => h("a", { href: address(view, query) }, text);

/**
 * A link to one line. A search for its name could find others, of which that is the customer number, say.
 * @param {string | undefined} name
 * @param {Query} query
 * @param {Child} text
 */
export const lineLink = (name, query = {}, text = name) => link("line", { search: name, ...query, by: "name" }, text);

/**
 * Paces a read that goes through every line. It is repeated once its query changes, or after ten times as long as it took.
 * @template T
 * @param {(query: Query) => Promise<T>} read
 * @param {number} leastMS the shortest time between two
 * @returns {(query: Query) => Promise<T>}
 */
export function paced(read, leastMS = 0) {
  /** @type {{asked: string, answer: Promise<T>, until: number} | undefined} */
  let last;
  return (query) => {
    const began = performance.now();
    if (last?.asked === encode(query) && began < last.until) return last.answer;
    const now = (last = { asked: encode(query), answer: read(query), until: Infinity });
    const ended = () => (now.until = began + Math.max(leastMS, 11 * (performance.now() - began)));
    now.answer.then(ended, ended);
    return now.answer;
  };
}

/**
 * @param {string} text
 * @param {"bad" | "warn" | "good" | "blind" | "plain"} tone
 */
export const tag = (text, tone = "plain") => h("span", { class: `tag ${tone}` }, text);

/** @param {Child[]} children */
export const quiet = (...children) => h("span", { class: "quiet" }, children);

/** @param {string} time which may wrap only between its date and its clock */
export const when = (time) => quiet(moment(time).split(" ").map((part) => [h("span", { class: "whole" }, part), " "]));

/**
 * @param {string} title
 * @param {Child[]} children
 */
export const card = (title, ...children) => h("section", { class: "card" }, title && h("h2", {}, title), children);

/**
 * @param {string} name
 * @param {Child} value
 * @param {Child} note
 * @param {string | false} [tone]
 */
export const figure = (name, value, note, tone) =>
  h("div", { class: `figure ${tone || ""}` }, h("span", {}, name), h("strong", {}, value), quiet(note));

/**
 * A column's name may end in ":number", which aligns it, ":wide", which hides it on a phone, or ":name", which lets long text wrap.
 * @template T
 * @param {T[]} items
 * @param {Record<string, (item: T) => Child>} columns
 * @param {string} empty
 */
export function table(items, columns, empty) {
  if (!items.length) return h("p", { class: "empty" }, empty);
  const heads = Object.keys(columns).map((key) => key.split(":"));
  const classes = heads.map((head) => head.slice(1).join(" ") || undefined);
  return h("table", {},
    h("thead", {}, h("tr", {}, heads.map((head, i) => h("th", { class: classes[i], scope: "col" }, head[0])))),
    h("tbody", {}, items.map((item) => h("tr", {}, Object.values(columns).map((cell, i) => h("td", { class: classes[i] }, cell(item)))))));
}

/**
 * A list that shows one page at a time, so that the page stays small in a storm.
 * @template T
 * @param {Context} context
 * @param {string} path
 * @param {number} limit
 * @param {(items: T[], page: Page<T>) => Child} render
 * @param {{frozen?: boolean, read?: (query: Query) => Promise<Page<T>>}} options frozen says that a cursor keeps to the moment of its first page, so each refresh needs new ones
 */
export function pagedList(context, path, limit, render, { frozen, read = (query) => get(path, query) } = {}) {
  const element = h("div");
  /** @type {{asked: string, trail: string[]}} the query, and the cursors that led to this page. Back and a reload return to it. */
  let { asked, trail } = history.state?.[path] ?? { asked: "", trail: [] };
  let next = "", drawn = "none";
  /**
   * @param {string} text
   * @param {boolean} possible
   * @param {() => void} move
   */
  const turn = (text, possible, move) => h("button", { disabled: !possible, onclick() {
    move();
    history.replaceState({ ...history.state, [path]: { asked, trail } }, "");
    context.refresh();
  } }, text);

  /** @param {Query} query */
  async function refresh(query = {}) {
    if (encode(query) !== asked) [asked, trail] = [encode(query), []];
    const cursor = trail.at(-1);
    /** @type {Page<T>} */
    let page = await read({ ...query, limit, cursor: frozen ? undefined : cursor });
    for (let turns = frozen ? trail.length : 0; turns > 0 && page.next; turns--) page = await read({ ...query, limit, cursor: page.next });
    if (encode(query) !== asked || cursor !== trail.at(-1)) return; // The reader has moved on.
    [next, drawn] = [page.next ?? "", encode({ ...query, cursor })];
    draw(element, render(page.items, page), Boolean(next || cursor) && h("div", { class: "pager" },
      turn("Previous", Boolean(cursor), () => trail.pop()),
      turn("Next", Boolean(next), () => next !== trail.at(-1) && trail.push(next))));
  }
  /**
   * For a list that is costly to read, and so is read again only when the reader asks for another part.
   * @param {Query} query
   * @param {boolean} changed
   */
  const refreshFixed = async (query, changed) => (!changed && encode({ ...query, cursor: trail.at(-1) }) === drawn) || refresh(query);
  return { element, refresh, refreshFixed };
}

/**
 * Controls that narrow a list. Their values are kept in the address, so that a view can be shared.
 * @param {Context} context
 * @param {Child[]} controls
 */
export function filters(context, ...controls) {
  const element = h("form", { class: "controls", role: "search", onsubmit: (event) => event.preventDefault() }, controls);
  for (const control of element.elements) {
    if (!(control instanceof HTMLInputElement || control instanceof HTMLSelectElement)) continue;
    control.value = context.params.get(control.name) ?? control.value;
    if (control instanceof HTMLSelectElement && control.selectedIndex < 0) control.selectedIndex = 0;
  }
  let pause = 0;
  element.addEventListener("input", ({ target }) => {
    // A place in one line's past means nothing for another.
    context.params.delete("cursor");
    if (target instanceof HTMLInputElement) context.params.delete("window");
    if (target instanceof HTMLInputElement && context.params.get("by") === "name") context.params.delete("by");
    history.replaceState(null, "", location.hash.split("?")[0] + encode({ ...Object.fromEntries(context.params), ...values(element) }));
    clearTimeout(pause);
    pause = setTimeout(context.refresh, 150);
  });
  return { element, values: () => values(element) };
}

/** @param {HTMLFormElement} form */
const values = (form) => Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()]));

/** @param {string} name */
export const timeBox = (name) => h("input", { type: "datetime-local", name, max: "9999-12-31T23:59" });

/** @param {string} hint */
export const searchBox = (hint) => h("input", { type: "search", name: "search", placeholder: hint, "aria-label": hint, autocomplete: "off" });

/**
 * @param {string} name
 * @param {Record<string, string>} options labels by value
 */
export const select = (name, options) =>
  h("select", { name, "aria-label": name }, Object.entries(options).map(([value, label]) => h("option", { value }, label)));

/**
 * @param {string} label
 * @param {HTMLElement} control
 */
export const labelled = (label, control) => h("label", {}, h("span", {}, label), control);

/**
 * A form that runs its actions in turn, and shows why one failed. What is typed meanwhile stays.
 * @param {string} className
 * @param {string} what names the action, for a failure that comes after the form's page was left
 * @param {(values: Record<string, string>) => () => Promise<unknown>} prepare is called at once, and returns the action
 * @param {Child[]} children
 */
export function form(className, what, prepare, ...children) {
  const failure = h("p", { class: "failure", role: "alert" });
  const element = h("form", { class: className }, children, failure);
  let running = "", turn = Promise.resolve();
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    const sent = values(element), mark = encode(sent);
    if (element.ariaBusy && mark === running) return;
    [element.ariaBusy, running] = ["true", mark];
    acting();
    const run = prepare(sent);
    const own = (turn = turn.then(async () => {
      try {
        await run();
        if (encode(values(element)) === mark) element.reset();
        draw(failure);
      } catch (error) {
        if (element.isConnected) draw(failure, sentence(error));
        else ask(`${what} was not confirmed. ${sentence(error)}`);
      }
      if (turn === own) element.ariaBusy = null;
    }));
  });
  return element;
}

/**
 * A button that runs one action at a time, and says so if it fails.
 * @param {string} text
 * @param {() => Promise<unknown>} action
 * @param {Attributes} attributes
 */
export function button(text, action, attributes = {}) {
  let busy = false;
  /** @param {Event} event */
  async function onclick(event) {
    if (busy) return;
    busy = true;
    acting();
    const label = String(attributes["aria-label"]);
    if (!mayHaveSlipped(event, label) || (await ask(`The rows have just moved. ${label}?`, text))) await action().catch((error) => ask(sentence(error)));
    busy = false;
  }
  return h("button", { type: "button", onclick, ...attributes }, text);
}

/**
 * Shows a message, and with yes a choice. Escape and Enter both decline.
 * @param {string} message
 * @param {string} [yes]
 * @returns {Promise<boolean>}
 */
export function ask(message, yes) {
  const dialog = h("dialog", {}, h("p", {}, message), h("form", { method: "dialog", class: "pager" },
    h("button", { autofocus: true }, yes ? "Cancel" : "Close"), yes && h("button", { value: "yes", class: "danger" }, yes)));
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", () => {
    acting();
    dialog.remove();
    resolve(dialog.returnValue === "yes");
  }));
}
