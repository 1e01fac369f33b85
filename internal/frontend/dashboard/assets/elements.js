// @ts-check
// Builds elements. Every string becomes a text node here; no other module creates one.

import { maxTextLength } from "./limits.js";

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

/**
 * Sets attributes. "data-key" identifies an element among its siblings, so that an update keeps it.
 * @param {HTMLElement} element
 * @param {Record<string, string>} attributes
 */
export function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

/**
 * @param {string} address
 * @param {...Content} children
 */
export function createLink(address, ...children) {
  return setAttributes(createElement("a", "", ...children), { href: address });
}

/** @param {import("./schema.js").State} state */
export function createBadge({ tone, name }) {
  return createElement("span", `badge ${tone}`, name);
}

/**
 * @param {string} tone A color class.
 * @param {number} fraction
 * @param {string} label
 */
export function createBar(tone, fraction, label) {
  const bar = setAttributes(createElement("progress", tone), { value: String(Math.min(fraction || 0, 1)), "aria-hidden": "true" });
  return createElement("span", "nowrap", bar, label);
}
