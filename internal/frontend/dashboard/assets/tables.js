// @ts-check
// The tables of certified data. The server has sorted and paged their rows.

import { changeAddress, formatAddress, getParameter } from "./address.js";
import {
  createChanges, createDetailLink, createDetailLinks, createFields, createImage, createInstanceLinks, createReplicaBar, createReservationBar, createTime,
} from "./cells.js";
import { createBadge, createElement, createLink, formatNumber, setAttributes } from "./elements.js";

/** @typedef {import("./elements.js").Content} Content */
/** @typedef {import("./schema.js").TaskRow} TaskRow */

/**
 * A heading, a class that places the cell on a narrow screen, and the cell's content.
 * @template Row
 * @typedef {[heading: string, className: "name" | "state" | "cause" | "line" | "labeled", createCell: (row: Row) => Content]} Column
 */

/**
 * @template Row
 * @param {Row[]} rows
 * @param {(row: Row) => string | number} getKey
 * @param {Column<Row>[]} columns
 * @param {string} emptyText
 */
export function createTable(rows, getKey, columns, emptyText) {
  const bodyRows = rows.map((row) => setAttributes(createElement("tr", "", ...columns.map(([heading, className, createCell]) => {
    const content = createCell(row);
    return setAttributes(createElement("td", className, ...(content === "" ? [] : [content])), { "data-heading": heading });
  })), { "data-key": String(getKey(row)) }));
  const headings = createElement("tr", "", ...columns.map(([heading, className]) => createElement("th", className, heading)));
  // The table stays while it is empty, since an outdated row in it may hold the focus.
  return createElement("div", "table",
    createElement("table", "", createElement("thead", "", headings), createElement("tbody", "", ...bodyRows)),
    rows.length === 0 ? createElement("p", "muted", getParameter("search") ? "Nothing matches the search." : emptyText) : "");
}

/**
 * A link that leads nowhere stays focusable, so that paging to the end keeps the focus.
 * @param {string} label
 * @param {boolean} isEnabled
 * @param {Record<string, string>} changes
 */
function createPageLink(label, isEnabled, changes) {
  return setAttributes(createLink(changeAddress(isEnabled ? changes : {}), label), { "aria-disabled": String(!isEnabled) });
}

/**
 * @template Row
 * @param {import("./schema.js").Table<Row>} table
 * @param {string} pageParameter
 * @param {(row: Row) => string | number} getKey
 * @param {Column<Row>[]} columns
 * @param {string} emptyText
 */
export function createPagedTable({ rows, offset, total, page }, pageParameter, getKey, columns, emptyText) {
  const element = createTable(rows, getKey, columns, emptyText);
  if (rows.length < total) {
    element.append(setAttributes(createElement("nav", "pager",
      createElement("span", "muted", `${formatNumber(offset + 1)}–${formatNumber(offset + rows.length)} of ${formatNumber(total)}`),
      createPageLink("Previous", page > 1, { [pageParameter]: page > 2 ? String(page - 1) : "" }),
      createPageLink("Next", offset + rows.length < total, { [pageParameter]: String(page + 1) })), { "data-key": "pager" }));
  }
  return element;
}

/** @param {import("./schema.js").Table<import("./schema.js").ServiceRow>} table */
export function createServiceTable(table) {
  return createPagedTable(table, "page", (service) => service.name, [
    ["Service", "name", (service) => createDetailLink("service", service.name)],
    ["State", "state", (service) => createBadge(service.state)],
    ["Running", "labeled", createReplicaBar],
    ["Image", "line", (service) => createImage(service.image)],
    ["Details", "cause", (service) => service.cause],
  ], "The cluster has no services.");
}

/** @type {Column<import("./schema.js").Usage>[]} */
const usageColumns = [
  ["Tasks", "labeled", (usage) => usage.task_count],
  ["Reserved CPU", "labeled", (usage) => createReservationBar(usage.reserved_cpu_millis, usage.cpu_millis)],
  ["Reserved memory", "labeled", (usage) => createReservationBar(usage.reserved_memory_mib, usage.memory_mib)],
];

/** @param {import("./schema.js").Table<import("./schema.js").WorkerRow>} table */
export function createWorkerTable(table) {
  return createPagedTable(table, "page", (worker) => worker.name, [
    ["Worker", "name", (worker) => createDetailLink("worker", worker.name)],
    ["State", "state", (worker) => createBadge(worker.state)],
    ["Region", "labeled", (worker) => worker.region],
    ...usageColumns,
    ["Details", "cause", (worker) => worker.cause],
  ], "The cluster has no workers.");
}

/** @param {import("./schema.js").RegionRow[]} regions */
export function createRegionTable(regions) {
  return createTable(regions, (region) => region.name, [
    ["Region", "name", (region) => createLink(formatAddress({ view: "workers", search: region.name }), region.name || "(none)")],
    ["Workers", "labeled", (region) => createElement("span", "nowrap", region.worker_count,
      region.down_count > 0 ? createElement("b", "bad", " (", region.down_count, " down)") : "")],
    ...usageColumns,
  ], "The cluster has no workers.");
}

/**
 * @param {import("./schema.js").Table<import("./schema.js").VolumeRow>} table
 * @param {string} pageParameter
 */
export function createVolumeTable(table, pageParameter) {
  return createPagedTable(table, pageParameter, (volume) => volume.name, [
    ["Volume", "name", (volume) => createDetailLink("volume", volume.name)],
    ["State", "state", (volume) => createBadge(volume.state)],
    ["Kind", "labeled", (volume) => volume.kind],
    ["Instances", "labeled", (volume) => volume.instance_count],
    ["Workers", "labeled", (volume) => createDetailLinks("worker", volume.workers)],
    ["Services", "cause", (volume) => createDetailLinks("service", volume.services)],
  ], "The cluster has no volumes.");
}

/**
 * @param {import("./schema.js").Table<import("./schema.js").InstanceRow>} table
 * @param {string} pageParameter
 */
export function createInstanceTable(table, pageParameter) {
  return createPagedTable(table, pageParameter, (instance) => `${instance.volume}/${instance.number || instance.copy}`, [
    ["Instance", "name", (instance) => createInstanceLinks([`${instance.volume}/${instance.number || "unnumbered"}`])],
    ["State", "state", (instance) => createBadge(instance.state)],
    ["Worker", "labeled", (instance) => createDetailLink("worker", instance.worker)],
    ["Copy", "labeled", (instance) => instance.copy],
    ["Tasks", "labeled", (instance) => instance.tasks.join(", ")],
    ["Details", "cause", ({ cause, other_copies: others }) => [cause, others.length > 0 && `other copies: ${others.join(", ")}`].filter(Boolean).join("; ")],
  ], "This volume has no instances.");
}

/**
 * @param {string} service
 * @param {string} id It is empty for a pending replica.
 */
export function createTaskLink(service, id) {
  return id && setAttributes(createLink(formatAddress({ view: "live", name: service, task: id }), id), { title: "Show the task's output" });
}

/** @param {TaskRow} task */
function getTaskKey(task) {
  return task.id || `pending ${task.slot}`;
}

/**
 * @param {string} kind The kind of the view, to which the rows need no link.
 * @returns {Column<TaskRow>[]}
 */
function listTaskColumns(kind) {
  /** @type {Column<TaskRow>[]} */
  const workerColumns = kind === "service" ? [["Worker", "labeled", (task) => createDetailLink("worker", task.worker)]] : [];
  return [
    ["Task", "name", (task) => (kind === "service"
      ? createElement("span", "", task.slot ? `Replica ${task.slot}` : "Replica")
      : createElement("span", "", createDetailLink("service", task.service), task.slot ? `.${task.slot}` : ""))],
    ["State", "state", (task) => createBadge(task.state)],
    ["ID", "labeled", (task) => createTaskLink(task.service, task.id)],
    ...workerColumns,
    ["Image", "line", (task) => createImage(task.image)],
  ];
}

/**
 * @param {import("./schema.js").Table<TaskRow>} table
 * @param {string} kind
 */
export function createTaskTable(table, kind) {
  /** @type {Column<TaskRow>[]} */
  const volumeColumns = table.rows.some((task) => task.volume_instances)
    ? [["Volumes", "labeled", (task) => createInstanceLinks(task.volume_instances ?? [])]] : [];
  return createPagedTable(table, "page", getTaskKey, [
    ...listTaskColumns(kind),
    ...volumeColumns,
    ["Since", "labeled", (task) => createTime(task.updated_at_ms)],
    ["Cause", "cause", (task) => task.cause],
  ], `This ${kind} has no tasks now.`);
}

/**
 * @param {import("./schema.js").Table<TaskRow>} table
 * @param {string} kind
 */
export function createPastTaskTable(table, kind) {
  return createPagedTable(table, "past_page", getTaskKey, [
    ...listTaskColumns(kind),
    ["Started", "labeled", (task) => createTime(task.started_at_ms)],
    ["Ended", "labeled", (task) => createTime(task.updated_at_ms)],
    ["Replaced on", "labeled", (task) => task.replacement_id &&
      setAttributes(createElement("span", "", createDetailLink("worker", task.replacement_worker)), { title: `Task ${task.replacement_id}` })],
    ["Cause", "cause", (task) => task.cause],
  ], `The cluster remembers no past task of this ${kind}.`);
}

/** @param {import("./schema.js").RevisionRow[]} revisions */
export function createRevisionTable(revisions) {
  return createTable(revisions, (row) => row.revision, [
    ["Revision", "name", (row) => `#${row.revision}`],
    ["Outcome", "state", (row) => createBadge(row.state)],
    ["Created", "labeled", (row) => createTime(row.created_at_ms)],
    ["Changes", "cause", (row) => (row.changes.length > 0 ? createChanges(row.changes) : createImage(row.image))],
  ], "");
}

/** @param {import("./schema.js").EventRow} event */
function createTarget({ action, target, is_rejected: isRejected }) {
  const [subject] = action.split(".");
  if (isRejected) return target;
  if (subject === "worker") return createDetailLink("worker", target);
  return ["service", "rollout", "task", "job", "grant"].includes(subject) ? createDetailLink("service", target) : target;
}

/** @param {import("./schema.js").EventRow} event */
function createEventDetails({ signer, message, changes }) {
  // The message of an applied command only repeats one of its changes.
  return createElement("span", "", signer && changes.length > 0 ? "" : message, createChanges(changes));
}

/** @param {import("./schema.js").EventPage} page */
export function createEventTable({ rows, has_older: hasOlder }) {
  /** @type {Column<import("./schema.js").EventRow>[]} */
  const targetColumns = rows.some((event) => event.target !== getParameter("name")) ? [["Target", "name", createTarget]] : [];
  const element = createTable(rows, (event) => event.number, [
    ["Time", "labeled", (event) => createTime(event.time_ms)],
    ["Signer", "labeled", (event) => (event.signer
      ? createLink(formatAddress({ view: "events", signer: event.signer }), event.signer) : createElement("span", "muted", "cluster"))],
    ["Action", "state", (event) => createElement("span", event.is_rejected ? "bad" : "", event.action, event.is_rejected ? " (rejected)" : "")],
    ...targetColumns,
    ["Details", "cause", createEventDetails],
  ], "No events.");
  const isNewest = !getParameter("before");
  if (hasOlder || !isNewest) {
    element.append(setAttributes(createElement("nav", "pager",
      createPageLink("Newest", !isNewest, { before: "" }), createPageLink("Older", hasOlder, { before: String(rows.at(-1)?.number) })), { "data-key": "pager" }));
  }
  return element;
}

/** @param {import("./schema.js").ProposalRow[]} proposals */
export function createProposalTable(proposals) {
  return createTable(proposals, (proposal) => proposal.id, [
    ["Proposal", "name", (proposal) => createElement("span", "", proposal.id)],
    ["Approved by", "labeled", (proposal) => proposal.approvers.join(", ")],
    ["Expires", "labeled", (proposal) => createTime(proposal.expires_at_ms)],
    ["Changes", "cause", (proposal) => createFields(proposal.fields)],
  ], "");
}
