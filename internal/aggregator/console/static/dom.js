// @ts-check
// Building the page. A string only ever becomes a text node, never markup.
import { notingMoves } from "./clicks.js";

/**
 * @template {Element} E
 * @param {E} element
 * @param {Attributes} attributes a function is a listener, such as onclick
 * @param {Child[]} children
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.slice(2), value);
    else if (value !== false && value !== undefined) element.setAttribute(name, value === true ? "" : String(value));
  }
  element.append(...flatten(children));
  return element;
}

/**
 * @param {Child} child
 * @returns {(Node | string)[]}
 */
function flatten(child) {
  return Array.isArray(child) ? child.flatMap(flatten) : child ? [child] : [];
}

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function h(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

/**
 * @param {string} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** @param {string} selector of something that index.html has */
export function find(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/**
 * Makes an element hold the given children. What is unchanged is left alone,
 * so that a redraw costs no one their focus, selection or click. An element
 * with a listener must say in its attributes what the listener acts on.
 *
 * @param {Element} element
 * @param {Child[]} children
 */
export function draw(element, ...children) {
  const focused = element.contains(document.activeElement) ? document.activeElement : null;
  notingMoves(() => patch(element, flatten(children).map((child) => (typeof child === "string" ? new Text(child) : child))));
  if (focused && !focused.isConnected) {
    [...element.querySelectorAll("a, button")].map((e) => /** @type {HTMLElement} */ (e))
      .find((e) => e.isEqualNode(focused))?.focus({ preventScroll: true });
  }
}

/**
 * @param {Node} parent
 * @param {Node[]} wanted
 */
function patch(parent, wanted) {
  wanted.forEach((node, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.appendChild(node);
    else if (old instanceof Element && old.cloneNode().isEqualNode(node.cloneNode())) patch(old, [...node.childNodes]);
    else if (!old.isEqualNode(node)) old.replaceWith(node);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild?.remove();
}
