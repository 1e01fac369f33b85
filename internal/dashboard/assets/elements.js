// @ts-check
// Builds elements. Every string becomes a text node here; no other module creates one.

import { maxRows, maxTextLength } from "./limits.js";

/** @typedef {Node | string | number} Content */

const numberFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

/** @param {number} value */
export function formatNumber(value) {
  return numberFormat.format(value);
}

/**
 * Bounds text, and spells out the control and format characters that could hide or reorder it.
 * @param {string} text
 * @param {number} maxLength
 */
export function sanitizeText(text, maxLength = maxTextLength) {
  const bounded = text.length > maxLength ? `${text.slice(0, maxLength)}…` : text;
  return bounded.replace(/[\p{Cc}\p{Cf}]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);
}

/** @param {Content} content */
function convertContent(content) {
  if (content instanceof Node) return content;
  return typeof content === "number" ? formatNumber(content) : sanitizeText(content);
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {...Content} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children.map(convertContent));
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getInputValue(id) {
  return /** @type {HTMLInputElement} */ (getElement(id)).value.trim();
}

/**
 * Replaces the children of an element, unless they are unchanged: that would drop the selection and the focus.
 * @param {string} id
 * @param {...Content} children
 */
export function setContent(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode();
  /** @type {HTMLElement} */ (replacement).append(...children.map(convertContent));
  if (!element.isEqualNode(replacement)) element.replaceChildren(...Array.from(replacement.childNodes));
}

/**
 * @param {string} tone A color class.
 * @param {string} text
 */
export function createBadge(tone, text) {
  return createElement("span", `badge ${tone}`, text);
}

/**
 * @param {string} tone A color class.
 * @param {number} fraction
 * @param {string} label
 */
export function createBar(tone, fraction, label) {
  const fill = createElement("span", tone);
  fill.style.width = `${Math.round(100 * Math.min(fraction || 0, 1))}%`;
  return createElement("span", "", createElement("span", "bar", fill), label);
}

/**
 * Shows the first maxRows items.
 * @template Item
 * @param {string} id
 * @param {string[]} headings
 * @param {Item[]} items
 * @param {(item: Item) => Content[]} listCells
 */
export function setTable(id, headings, items, listCells) {
  /** @type {(tag: string, cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const rows = items.slice(0, maxRows).map((item) => createRow("td", listCells(item)));
  const table = createElement("table", "", createElement("thead", "", createRow("th", headings)), createElement("tbody", "", ...rows));
  if (items.length === 0) {
    setContent(id, createElement("p", "muted", "None."));
  } else if (items.length > maxRows) {
    setContent(id, table, createElement("p", "muted", "The first ", maxRows, " of ", items.length, "."));
  } else {
    setContent(id, table);
  }
}
