// @ts-check
// Calls to the aggregator that served the page.

/** A window must be published within this long of its close. */
export const deadlineMS = 15000;

const tokenKey = "quorvet-token";
const timeoutMS = 8000;

/** A change names the position in the log that the page was read at, so that it undoes nothing if it is held up. */
const positionHeader = "Quorvet-Position";
let position = "";

/** The token lasts as long as the tab. It is no cookie, so no other site can make the browser send it. */
export const session = {
  token: () => sessionStorage.getItem(tokenKey),
  /** @param {string} token */
  begin: (token) => sessionStorage.setItem(tokenKey, token.trim()),
  /** Says whether the token came from single sign-on. */
  isSignOn: () => Boolean(sessionStorage.getItem(tokenKey)?.startsWith("qvs")),
  end: () => sessionStorage.removeItem(tokenKey),
};

/** A Refusal is an answer that is not 2xx. */
export class Refusal extends Error {
  /**
   * @param {number} code
   * @param {{error: string, blind_lines?: number}} body
   */
  constructor(code, body) {
    super(body.error);
    this.code = code;
    this.blindLines = body.blind_lines ?? 0;
  }
}

/**
 * @param {unknown} error
 * @param {number[]} codes
 * @returns {error is Refusal}
 */
export function refused(error, ...codes) {
  return error instanceof Refusal && codes.includes(error.code);
}

/** @param {Query} query */
export function encode(query) {
  const given = Object.entries(query).filter(([, value]) => value !== undefined && value !== "");
  return given.length ? "?" + new URLSearchParams(given.map(([name, value]) => [name, String(value)])) : "";
}

/**
 * @param {string} path
 * @param {RequestInit} options
 * @param {string} [type] the form in which to ask for the answer
 */
async function request(path, options, type = "application/json") {
  const patience = new AbortController();
  setTimeout(() => patience.abort(), timeoutMS);
  const response = await fetch("v1/" + path, {
    signal: patience.signal,
    ...options,
    headers: { Authorization: "Bearer " + session.token(), Accept: type, [positionHeader]: position, ...options.headers },
  });
  position = response.headers.get(positionHeader) ?? position;
  if (!response.ok) throw new Refusal(response.status, await response.json());
  return response;
}

/** @type {(path: string, options: RequestInit) => Promise<any>} */
const call = async (path, options) => (await request(path, options)).json();

/** While behind is set, reads accept what this aggregator has, though it cannot confirm that it is current. */
export const replica = { behind: false };

/**
 * @param {string} path
 * @param {Query} query
 */
export function get(path, query = {}) {
  return call(path + encode({ stale: replica.behind || undefined, ...query }), {});
}

/**
 * Reads something that may be as large as a storm, without the usual time limit.
 * @param {string} path
 */
export function getLarge(path) {
  return call(path, { signal: null });
}

/**
 * @param {string} path
 * @param {string} type
 */
export async function getBytes(path, type) {
  return new Uint8Array(await (await request(path, { signal: null }, type)).arrayBuffer());
}

/**
 * Reads every page of a list.
 * @param {string} path
 * @param {Query} query
 * @returns {Promise<any[]>}
 */
export async function getAll(path, query = {}) {
  const items = [];
  let cursor;
  do {
    /** @type {Page<unknown>} */
    const page = await get(path, { ...query, limit: 10000, cursor });
    items.push(...page.items);
    cursor = page.next;
  } while (cursor);
  return items;
}

/**
 * @param {string} path
 * @param {object} change
 * @param {string} key is the same only for another attempt at the same note
 * @param {number} tries
 * @returns {Promise<any>}
 */
export function post(path, change = {}, key = "", tries = 5) {
  return call(path, { method: "POST", body: JSON.stringify(change), headers: { "Idempotency-Key": key } }).catch((error) => {
    if (refused(error, 412) && tries > 1) return post(path, change, key, tries - 1); // Another change came first.
    throw error instanceof Refusal ? error : new Error("no answer came, so the change may or may not have been made");
  });
}
