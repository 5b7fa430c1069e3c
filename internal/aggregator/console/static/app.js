// @ts-check
// Signing in, choosing the view, and keeping it current.
import { get, post, Refusal, refused, replica, session } from "./api.js";
import { watchClicks } from "./clicks.js";
import { clusterView } from "./cluster.js";
import { collectorsView } from "./collectors.js";
import { draw, find, h } from "./dom.js";
import { sentence } from "./format.js";
import { heard, loading, missed, notAnswering, showFreshness } from "./freshness.js";
import { incidentsView, incidentView } from "./incidents.js";
import { onKey } from "./keys.js";
import { lineView } from "./line.js";
import { networkView } from "./network.js";
import { reportView } from "./report.js";
import { askOpener, finish, forgetPerson, signOnOffer, takeAnswer } from "./signon.js";
import { silencesView } from "./silences.js";
import { suspectsView } from "./suspects.js";
import { address, ask, card, form, labelled, quiet } from "./widgets.js";
import { windowsView, windowView } from "./windows.js";

const refreshMS = 2000;
/** Why the last session ended, kept across the reload that ends it. */
const farewellKey = "quorvet-signed-out";
const sections = { incidents: "Incidents", windows: "Windows", line: "Lines", silences: "Silences", suspects: "Suspects", cluster: "Cluster", network: "Network", report: "Report", collectors: "Collectors" };

/** @type {Map<string, (context: Context) => View>} */
const views = new Map(Object.entries({
  incidents: incidentsView, incident: incidentView, windows: windowsView, window: windowView,
  line: lineView, silences: silencesView, suspects: suspectsView, cluster: clusterView, network: networkView, report: reportView, collectors: collectorsView,
}));

/**
 * Keeps a view current until another is shown. Each view has a loop of its own, so a slow one holds up no other.
 * @param {(context: Context) => View} make
 * @param {Me} me
 * @param {URLSearchParams} params
 */
function show(make, me, params) {
  const failure = h("p", { class: "card empty", role: "status" }), waiting = h("p", { id: "waiting", class: "empty", role: "status" }, "Loading…");
  const view = make({ me, params, refresh });
  let timer = 0, running = false, asked = false;

  /** Reads what the reader has asked for, now or as soon as the read that is running ends. */
  function refresh() {
    asked = true;
    if (failure.isConnected) loading(true);
    if (!running) void run();
  }
  async function run() {
    clearTimeout(timer);
    if (!failure.isConnected) return;
    [running, asked] = [true, false];
    await load(view, failure);
    running = false;
    waiting.remove();
    if (failure.isConnected) loading(asked);
    timer = setTimeout(run, asked ? 0 : refreshMS);
  }
  document.title = `${view.title} · Quorvet`;
  find("main").replaceChildren(failure, view.element, waiting);
  refresh();
}

/** Asks for something that only a replica in touch with a majority can answer. */
async function isBehind() {
  try {
    await get("windows", { limit: 1, stale: false });
    return false;
  } catch (error) {
    if (!refused(error, 503)) throw error;
    return true;
  }
}

/**
 * @param {View} view
 * @param {HTMLElement} failure
 */
async function load(view, failure) {
  /** @type {Status | undefined} */
  let status;
  try {
    [status, replica.behind] = await Promise.all([get("status"), isBehind()]);
    await view.refresh(/** @type {Status} */ (status));
    draw(failure);
  } catch (error) {
    if (refused(error, 401)) return leaving || signOut(sentence(error));
    if (!failure.isConnected) return;
    if (error instanceof RangeError) draw(failure, "The address is not valid.");
    else if (refused(error, 400, 403, 404, 410)) draw(failure, sentence(error));
    else return missed(error instanceof Refusal ? sentence(error) : notAnswering);
  }
  view.element.hidden = failure.hasChildNodes();
  if (status) heard(status);
}

/** @param {Me} me */
function route(me) {
  const [place, query] = location.hash.slice(2).split("?");
  const name = views.has(place) ? place : "incidents";
  draw(find("nav"), Object.entries(sections).map(([section, label]) =>
    h("a", { href: address(section), "aria-current": section.startsWith(name) && "page" }, label)));
  show(views.get(name) ?? incidentsView, me, new URLSearchParams(query));
  find("main").focus({ preventScroll: true });
  scrollTo(0, 0);
}

/** Each tab has a session of its own, so one that signs out tells the others. */
const tabs = new BroadcastChannel("quorvet-sign-out");
tabs.onmessage = () => session.isSignOn() && !leaving && leave();
/** While a tab signs out, a refusal of its session is no news. */
let leaving = false;

/** @param {string} [reason] */
function signOut(reason) {
  session.end();
  if (!reason) sessionStorage.clear(); // Unsent notes are not for the next person.
  sessionStorage.setItem(farewellKey, reason ?? "");
  location.reload();
}

/** Ends a session on every aggregator, and those of this console's other tabs. */
async function leave() {
  if (!session.isSignOn()) return signOut();
  leaving = true;
  try {
    await post("sign-out");
  } catch (error) {
    leaving = refused(error, 401) || await ask(`${sentence(error)} Any copy of your session works until it expires.`, "Sign out of this tab");
    if (!leaving) return;
  }
  forgetPerson();
  tabs.postMessage("");
  signOut();
}

/** @param {string} token */
async function signIn(token) {
  if (!/^[!-~]+$/.test(token.trim())) throw new Error("that is not a token");
  session.begin(token);
  /** @type {Me} */
  const me = await get("me");
  draw(find("#who"), me.name, me.name !== me.role && quiet(me.role), h("button", { onclick: leave }, "Sign out"));
  addEventListener("hashchange", () => (linkedToken() ? location.reload() : route(me)));
  addEventListener("keydown", onKey);
  watchClicks();
  document.body.classList.add("signed-in");
  route(me);
  setInterval(showFreshness, 1000);
}

/** @param {string} reason */
function askForToken(reason) {
  session.end();
  const input = h("input", { name: "token", type: "password", required: true, autocomplete: "current-password" });
  const entry = form("stack", "Signing in", ({ token }) => () => signIn(token),
    h("p", {}, quiet("Paste your token. It carries your name, and is kept until this tab closes.")),
    labelled("Token", input), h("button", { class: "primary" }, "Sign in"));
  draw(/** @type {Element} */ (entry.lastChild), reason);
  showAlone(card("", h("div", { class: "stack" }, h("h1", {}, "Sign in"), entry)));
  input.focus();
  void signOnOffer().then((offer) => entry.before(offer));
}

/** @param {Element} page */
const showAlone = (page) => find("main").replaceChildren(h("div", { class: "sign-in" }, page));

/** A link may carry a token after the "#", which browsers do not send. */
const linkedToken = () => new URLSearchParams(location.hash.slice(1)).get("token");

/** @param {string} token */
const resume = (token) => signIn(token).catch((error) => {
  askForToken(sentence(error));
  if (refused(error, 503)) session.begin(token); // A reload tries it again.
});

const answer = takeAnswer(), token = linkedToken() ?? session.token();
if (linkedToken()) history.replaceState(null, "", address("incidents"));
if (answer) void finish(answer, { enter: signIn, refuse: askForToken, show: showAlone });
else if (token) void resume(token);
else {
  askForToken(sessionStorage.getItem(farewellKey) ?? "");
  askOpener(resume);
}
