// @ts-check
// The values that several tables show.

import { formatAddress } from "./address.js";
import { createBar, createElement, createLink, formatNumber, sanitizeText, setAttributes } from "./elements.js";
import { maxValueLength } from "./limits.js";

const clockFormat = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const dayFormat = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short" });
const fullFormat = new Intl.DateTimeFormat("en-GB", { dateStyle: "full", timeStyle: "long" });

/**
 * Returns the local time, with the day unless that is today, and the year unless that is this one.
 * @param {number} timeMs
 */
export function formatTime(timeMs) {
  const [date, now] = [new Date(timeMs), new Date()];
  const year = date.getFullYear() === now.getFullYear() ? "" : `${date.getFullYear()} `;
  return (date.toDateString() === now.toDateString() ? "" : `${dayFormat.format(date)} ${year}`) + clockFormat.format(date);
}

/** @param {number} timeMs 0 if unknown. */
export function createTime(timeMs) {
  if (!timeMs) return "";
  const date = new Date(timeMs);
  return setAttributes(createElement("time", "nowrap", formatTime(timeMs)), { datetime: date.toISOString(), title: fullFormat.format(date) });
}

/**
 * @param {"service" | "worker" | "volume"} kind
 * @param {string} name
 */
export function createDetailLink(kind, name) {
  return name ? createLink(formatAddress({ view: kind, name }), name) : "";
}

/**
 * Returns "" for no names.
 * @param {"service" | "worker"} kind
 * @param {string[]} names
 */
export function createDetailLinks(kind, names) {
  return createList(names.map((name) => createDetailLink(kind, name)));
}

/** @param {string[]} names Each is VOLUME/NUMBER or VOLUME/unnumbered. */
export function createInstanceLinks(names) {
  return createList(names.map((name) => createLink(formatAddress({ view: "volume", name: name.slice(0, name.lastIndexOf("/")) }), name)));
}

/** @param {import("./elements.js").Content[]} items */
function createList(items) {
  return items.length > 0 ? createElement("span", "", ...items.flatMap((item) => [", ", item]).slice(1)) : "";
}

/**
 * Shortens the repository at its start if the cell is narrow, and never the tag.
 * @param {import("./schema.js").Image} image
 */
export function createImage({ repository, tag, digest, is_stand_in: isStandIn }) {
  const version = tag ? `:${tag}` : digest.replace(/^(?:sha256:)?(.{1,12}).*/, "@$1");
  const element = createElement("span", "image",
    createElement("span", "repository", createElement("bdi", "", repository)), createElement("span", "tag", version),
    isStandIn ? createElement("small", "", "stand-in") : "");
  return setAttributes(element, { title: sanitizeText(`${repository}${tag && `:${tag}`}${digest && `@${digest}`}`) });
}

/** @param {import("./schema.js").ServiceRow} service */
export function createReplicaBar({ running, desired, state }) {
  return createBar(state.tone, running / desired, `${formatNumber(running)}/${formatNumber(desired)}`);
}

/**
 * @param {number} reserved
 * @param {number} capacity
 */
export function createReservationBar(reserved, capacity) {
  return createBar("accent", reserved / capacity, `${Math.round((100 * reserved) / capacity || 0)}%`);
}

/** @param {import("./schema.js").Change[]} changes */
export function createChanges(changes) {
  return createElement("span", "changes", ...changes.map((change) => createElement("span", "",
    createElement("span", "muted", change.field), " ", change.old_value ?? "", change.old_value ? " → " : "",
    createElement("b", "", change.new_value ?? "none"))));
}

/** @param {import("./schema.js").Field[]} fields */
export function createFields(fields) {
  return createElement("dl", "fields", ...fields.flatMap(({ path, value }) =>
    [createElement("dt", "", path), createElement("dd", "", new Text(sanitizeText(value, maxValueLength)))]));
}
