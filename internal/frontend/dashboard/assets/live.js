// @ts-check
// The resource use and the output of tasks, which their workers have signed.

import { getParameter } from "./address.js";
import { createDetailLink, createTime } from "./cells.js";
import { createElement, sanitizeText, setAttributes } from "./elements.js";
import { maxValueLength } from "./limits.js";
import { createPagedTable, createTaskLink } from "./tables.js";

/** @param {import("./schema.js").Table<import("./schema.js").StatsRow>} table */
export function createStatsTable(table) {
  return createPagedTable(table, "page", (task) => task.id, [
    ["Task", "name", (task) => (task.slot ? `Replica ${task.slot}` : "Replica")],
    ["ID", "labeled", (task) => createTaskLink(getParameter("name"), task.id)],
    ["Worker", "labeled", (task) => createDetailLink("worker", task.worker)],
    ["CPU", "labeled", (task) => task.cpu],
    ["Memory / limit", "labeled", (task) => task.memory],
    ["Received / sent", "labeled", (task) => task.traffic],
    ["Details", "cause", (task) => task.cause],
  ], "This service has no running tasks.");
}

/** @param {import("./schema.js").LogRow[]} rows */
export function createLogLines(rows) {
  const createLine = (/** @type {import("./schema.js").LogRow} */ row) => setAttributes(createElement("div", row.is_gap ? "warning" : "",
    createTime(row.time_ms), document.createTextNode(sanitizeText(row.text.replaceAll("\t", "    "), maxValueLength))), { "data-key": String(row.number) });
  return rows.length === 0 ? createElement("p", "muted", "No output so far.") : createElement("div", "log", createElement("div", "", ...rows.map(createLine)));
}
