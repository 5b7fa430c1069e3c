// @ts-check
// Signing in through the company's identity provider. Package signon explains the steps.
import { get, post, refused, session } from "./api.js";
import { h } from "./dom.js";
import { sentence } from "./format.js";
import { button, card, form, labelled, quiet } from "./widgets.js";

/** The sign-in that this tab has begun, kept while it is away at the provider. */
const pendingKey = "quorvet-signing-in";

/** A provider remembers its last person, and would sign the next one at this desk in under that name. While this is set, it must ask. */
const askAgainKey = "quorvet-ask-who";
export const forgetPerson = () => localStorage.setItem(askAgainKey, "yes");

/** @param {Uint8Array} bytes */
const base64 = (bytes) => btoa(String.fromCharCode(...bytes)).replace(/\+/g, "-").replace(/\//g, "_").replace(/=/g, "");

/** @param {string} here this console's address, as the provider knows it */
async function begin(here) {
  const verifier = base64(crypto.getRandomValues(new Uint8Array(32)));
  const challenge = base64(new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(verifier))));
  const { url } = await get("sign-on", { console: here, challenge });
  const link = new URL(url);
  sessionStorage.setItem(pendingKey, JSON.stringify({ here, verifier, state: link.searchParams.get("state"), view: location.hash }));
  // The link may have a prompt already. A provider refuses a second one, or heeds only the first.
  if (localStorage.getItem(askAgainKey)) link.searchParams.set("prompt", `${link.searchParams.get("prompt") ?? ""} login`.trim());
  location.assign(link);
}

/** Returns the way to sign on, or "" if that is not set up. */
export async function signOnOffer() {
  /** @type {{consoles: string[]}} */
  const { consoles } = await get("sign-on").catch(() => ({ consoles: [] }));
  if (consoles.length === 0) return "";
  const here = consoles.find((address) => new URL(address).origin === location.origin);
  if (!here) return h("p", {}, "For single sign-on, open ", h("a", { href: consoles[0] + location.hash }, consoles[0]));
  return form("stack", "Signing in", () => () => begin(here), h("button", { class: "primary" }, "Use single sign-on"));
}

/** Returns what the provider added to the page's address, if anything, and takes it out of the history. */
export function takeAnswer() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("code") && !answer.has("error")) return null;
  const pending = JSON.parse(sessionStorage.getItem(pendingKey) ?? "{}");
  sessionStorage.removeItem(pendingKey);
  history.replaceState(null, "", location.pathname + (pending.view ?? ""));
  const proof = { code: answer.get("code") ?? "", state: answer.get("state") ?? "" };
  return { proof, refusal: answer.get("error_description") ?? answer.get("error"), pending: pending.state === proof.state ? pending : null };
}

/**
 * Opens a session with the provider's answer. One that this tab did not ask for is only shown, for `quorvet login`.
 * @param {NonNullable<ReturnType<typeof takeAnswer>>} answer
 * @param {{enter: (token: string) => Promise<void>, refuse: (reason: string) => void, show: (page: Element) => void}} next
 */
export async function finish({ proof, refusal, pending }, next) {
  try {
    // Anybody can make a link with any words in it, so only an answer to this tab is quoted.
    if (refusal !== null) throw new Error(pending ? `the provider refused: ${refusal}` : "the provider refused the sign-in");
    if (!pending) {
      addEventListener("hashchange", () => location.reload()); // A link to a view was opened in this tab.
      return next.show(codeCard(String(new URLSearchParams(proof))));
    }
    next.show(h("p", { class: "empty", role: "status" }, "Signing in…"));
    await next.enter(await redeem({ ...proof, console: pending.here, verifier: pending.verifier }));
    localStorage.removeItem(askAgainKey);
  } catch (error) {
    if (refused(error, 403)) forgetPerson(); // They may have another account.
    next.refuse(sentence(error));
  }
}

/**
 * Returns a session's token. It waits out an election, in which the code is left unused.
 * @param {object} proof
 * @returns {Promise<string>}
 */
const redeem = (proof, tries = 3) => post("sign-on", proof).then(({ token }) => token,
  (error) => (refused(error, 503) && tries > 1 ? redeem(proof, tries - 1) : Promise.reject(error)));

/** @param {string} code */
const codeCard = (code) => card("", h("div", { class: "stack" }, h("h1", {}, "Finish in your terminal"),
  h("p", {}, quiet("This tab did not begin the sign-in. If you ran quorvet login yourself, paste this code there. Give it to nobody else: they could act as you.")),
  labelled("Code", h("input", { name: "code", readonly: true, value: code })),
  button("Copy", () => navigator.clipboard.writeText(code), { class: "primary" }), h("a", { href: "./" }, "Sign in to the console instead")));

// A browser keeps each aggregator's storage apart. So a console that opens another hands its session over, in a
// message that only that address can read. That needs no provider, and leaves nothing in the history.
const wanted = "quorvet-session-wanted";

/**
 * Follows a link to another aggregator's console.
 * @param {Event} event
 */
export function handOver(event) {
  if (!session.isSignOn()) return;
  event.preventDefault();
  const { href, origin } = /** @type {HTMLAnchorElement} */ (event.currentTarget), other = open(href);
  addEventListener("message", ({ source, data }) => {
    if (source === other && data === wanted && session.isSignOn()) other?.postMessage(session.token(), origin);
  });
}

/** @param {(token: string) => void} enter is called if the console that opened this tab hands its session over */
export function askOpener(enter) {
  addEventListener("message", ({ source, data }) => source === window.opener && typeof data === "string" && !session.token() && enter(data), { once: true });
  window.opener?.postMessage(wanted, "*");
}
