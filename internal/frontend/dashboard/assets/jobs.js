// @ts-check
// The schedules of jobs, and their runs.

import { createDetailLink, createTime, formatTime } from "./cells.js";
import { createBadge, createElement, setAttributes } from "./elements.js";
import { createPagedTable, createTable } from "./tables.js";

/** @typedef {import("./schema.js").RunRow} RunRow */
/** @typedef {import("./schema.js").ScheduleRow} ScheduleRow */

/**
 * Shows the outcome of each run as a symbol, so that it does not depend on the color.
 * @param {RunRow[]} runs
 */
function createRunSymbols(runs) {
  /** @type {Record<string, string>} */
  const symbols = { good: "✓", bad: "✗" };
  return runs.length === 0 ? "" : createElement("span", "nowrap", ...[...runs].reverse().map((run) => {
    const label = `Run ${run.number}: ${run.state.name}${run.started_at_ms ? `, started ${formatTime(run.started_at_ms)}` : ""}`;
    return setAttributes(createElement("b", run.state.tone, `${symbols[run.state.tone] ?? "…"} `), { title: label, role: "img", "aria-label": label });
  }));
}

/** @param {ScheduleRow} job */
export function createNextRun(job) {
  return job.schedule && (createTime(job.next_run_at_ms) || "suspended");
}

/** @param {import("./schema.js").Table<ScheduleRow>} table */
export function createScheduleTable(table) {
  return createPagedTable(table, "schedule_page", (job) => job.name, [
    ["Job", "name", (job) => createDetailLink("service", job.name)],
    ["State", "state", (job) => createBadge(job.state)],
    ["Schedule", "labeled", (job) => createElement("span", "nowrap", job.schedule)],
    ["Next run", "labeled", createNextRun],
    ["Last runs", "labeled", (job) => createRunSymbols(job.runs)],
    ["Last success", "labeled", (job) => createTime(job.last_success_at_ms)],
    ["Details", "cause", (job) => job.cause],
  ], "");
}

/** @param {RunRow[]} runs */
export function createRunTable(runs) {
  return createTable(runs, (run) => run.number, [
    ["Run", "name", (run) => `#${run.number}`],
    ["Outcome", "state", (run) => createBadge(run.state)],
    ["Due", "labeled", (run) => createTime(run.scheduled_at_ms) || "by command"],
    ["Started", "labeled", (run) => createTime(run.started_at_ms)],
    ["Ended", "labeled", (run) => createTime(run.ended_at_ms)],
    ["Revision", "labeled", (run) => run.revision || ""],
    ["Details", "cause", (run) => run.cause],
  ], "This job has not run yet.");
}
