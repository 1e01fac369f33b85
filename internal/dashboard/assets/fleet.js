// @ts-check
// The certified totals and lists. Each list shows first what needs attention.

import { createBadge, createBar, createElement, formatNumber, getInputValue, setContent, setTable } from "./elements.js";
import { maxTasks } from "./limits.js";

/** @typedef {import("./schema.js").AuditEvent} AuditEvent */
/** @typedef {import("./schema.js").FleetSummary} FleetSummary */
/** @typedef {import("./schema.js").Scope} Scope */
/** @typedef {import("./schema.js").Service} Service */
/** @typedef {import("./schema.js").Task} Task */
/** @typedef {import("./schema.js").Worker} Worker */

const timeFormat = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });

/** @type {Record<string, string>} */
const rolloutTones = { updating: "accent", rolling_back: "warning", paused: "bad", rollback_paused: "bad", rolled_back: "warning" };

/** The states of a task, in the order of display. @type {Record<string, string>} */
/** @type {Record<string, string>} */
const taskTones = {
  pending: "warning", lost: "bad", failed: "bad", assigned: "accent", starting: "accent", stopping: "muted",
  running: "good", complete: "muted", shutdown: "muted",
};

/**
 * @param {Scope["kind"]} kind
 * @param {string} name
 */
function createScopeButton(kind, name) {
  if (!name) return "";
  const button = createElement("button", "", name);
  Object.assign(button.dataset, { kind, name });
  return button;
}

/**
 * @param {string} inputID
 * @returns {(...texts: string[]) => boolean}
 */
function createFilter(inputID) {
  const pattern = getInputValue(inputID).toLowerCase();
  return (...texts) => texts.some((text) => text.toLowerCase().includes(pattern));
}

/** @param {FleetSummary} fleet */
export function renderTotals(fleet) {
  /** @type {[label: string, count: number, tone: string][]} */
  const totals = [
    ["Services", fleet.services, ""], ["Running tasks", fleet.running_tasks, ""],
    ["Starting or stopping", fleet.starting_tasks + fleet.stopping_tasks, "accent"], ["Pending tasks", fleet.pending_tasks, "warning"],
    ["Workers", fleet.workers, ""], ["Workers down", fleet.down_workers, "bad"],
  ];
  setContent("totals", ...totals.map(([label, count, tone]) =>
    createElement("div", "panel", createElement("small", "", label), createElement("b", count > 0 ? tone : "", count))));
}

/** @param {Service} service */
function rankService(service) {
  if (service.pending_tasks > 0 || rolloutTones[service.rollout_state] === "bad") return 0;
  return service.rollout_state in rolloutTones || service.running_tasks !== service.desired_tasks ? 1 : 2;
}

/** @param {{image: string, runtime?: string} | undefined} task */
function createImageCell(task) {
  const image = task?.image.replace(/@sha256:(.{12}).*/, "@$1") ?? "";
  return createElement("span", "", image, task?.runtime === "container" ? "" : createElement("span", "muted", " (stand-in)"));
}

/**
 * @param {Service[]} services
 * @returns {Service | undefined} The service in the first row.
 */
export function renderServices(services) {
  const matches = createFilter("service-filter");
  const listed = services.filter((service) => matches(service.spec.name)).sort((first, second) => rankService(first) - rankService(second));
  setTable("services", ["Name", "Image", "Running", "Rollout or problem"], listed, (service) => {
    const { desired_tasks: desired, running_tasks: running, rollout_state: rollout } = service;
    const tone = rolloutTones[rollout];
    return [
      createScopeButton("service", service.spec.name),
      createImageCell(service.spec.task),
      createBar(running < desired ? "warning" : "good", running / desired, `${formatNumber(running)}/${formatNumber(desired)}`),
      createElement("span", "",
        tone ? createBar(tone, service.updated_tasks / desired, `${rollout.replace("_", " ")} ${service.updated_tasks}/${desired} `) : "",
        createElement("span", "muted", service.pending_reason || (tone && service.rollout_message) || service.last_failure)),
    ];
  });
  return listed[0];
}

/**
 * @param {Scope | undefined} scope
 * @param {Task[]} tasks
 */
export function renderTasks(scope, tasks) {
  const bound = tasks.length >= maxTasks ? `, the first ${formatNumber(tasks.length)}` : "";
  setContent("task-scope", scope ? `of ${scope.kind} ${scope.name}${bound}. Select a service or a worker for others.` : "");
  const states = Object.keys(taskTones);
  tasks.sort((first, second) => states.indexOf(first.state) - states.indexOf(second.state));
  setTable("tasks", ["Task", "ID", "Worker", "Image", "State", "Reason"], tasks, (task) => [
    createElement("span", "", createScopeButton("service", task.service), task.slot ? `.${task.slot}` : ""), task.id ? String(task.id) : "",
    createScopeButton("worker", task.worker), createImageCell(task), createBadge(taskTones[task.state] ?? "", task.state),
    createElement("span", "muted", task.message),
  ]);
}

/** @param {Worker[]} workers */
function createReservationBar(workers) {
  const fraction = sumBy(workers, (worker) => worker.reserved_cpu_millis) / sumBy(workers, (worker) => worker.spec.cpu_millis) || 0;
  return createBar("accent", fraction, `${Math.round(100 * fraction)}%`);
}

/**
 * @param {Worker[]} workers
 * @param {(worker: Worker) => number} getValue
 */
function sumBy(workers, getValue) {
  return workers.reduce((sum, worker) => sum + getValue(worker), 0);
}

/** @param {Worker} worker */
function rankWorker(worker) {
  if (worker.down) return 0;
  return worker.availability === "active" ? 2 : 1;
}

/** @param {Worker[]} workers */
export function renderWorkers(workers) {
  /** @type {Map<string, Worker[]>} */
  const workersByRegion = new Map(workers.map((worker) => [worker.spec.region, []]));
  for (const worker of workers) workersByRegion.get(worker.spec.region)?.push(worker);
  const regions = [...workersByRegion].sort(([first], [second]) => first.localeCompare(second));
  setTable("regions", ["Region", "Workers", "Down", "Tasks", "CPU reserved"], regions, ([region, members]) => {
    const downCount = sumBy(members, (worker) => Number(worker.down));
    return [region, members.length, createElement("span", downCount > 0 ? "bad" : "muted", downCount),
      sumBy(members, (worker) => worker.task_count), createReservationBar(members)];
  });

  const matches = createFilter("worker-filter");
  const listed = workers.filter(({ spec }) => matches(spec.name, spec.region)).sort((first, second) => rankWorker(first) - rankWorker(second));
  setTable("workers", ["Name", "Region", "Tasks", "CPU reserved", "State"], listed, (worker) => [
    createScopeButton("worker", worker.spec.name), worker.spec.region, worker.task_count, createReservationBar([worker]),
    createElement("span", "muted",
      createBadge(["bad", "warning", "good"][rankWorker(worker)], worker.down ? "down" : worker.availability), " ", worker.message),
  ]);
}

/** @param {AuditEvent[]} events Oldest first. */
export function renderEvents(events) {
  setTable("events", ["Time", "Signer", "Action", "Target"], events.slice().reverse(), (event) => [
    timeFormat.format(event.time_ms),
    event.signer || createElement("span", "muted", "cluster"),
    createElement("span", ["applied", "unspecified"].includes(event.code) ? "" : "bad", event.action),
    createElement("span", "", event.target, " ", createElement("span", "muted", event.message)),
  ]);
}
