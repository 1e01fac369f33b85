// @ts-check
// Arranges the sections of each view.

import { formatAddress, getParameter, getViewKind } from "./address.js";
import { createDetailLink, createDetailLinks, createFields, createImage, createReplicaBar, createReservationBar, createTime } from "./cells.js";
import { createBadge, createElement, createLink, formatNumber, setAttributes } from "./elements.js";
import { createNextRun, createRunTable, createScheduleTable } from "./jobs.js";
import { maxSearchLength } from "./limits.js";
import { createLogLines, createStatsTable } from "./live.js";
import { createManagerCards } from "./managers.js";
import {
  createEventTable, createInstanceTable, createPastTaskTable, createProposalTable, createRegionTable, createRevisionTable, createServiceTable,
  createTaskTable, createVolumeTable, createWorkerTable,
} from "./tables.js";

/** @typedef {import("./elements.js").Content} Content */
/** @typedef {import("./plot.js").Plot} Plot */
/** @typedef {import("./schema.js").Notice} Notice */
/** @typedef {import("./schema.js").Sections} Sections */
/** @typedef {{rate: Plot, latency: Plot}} Plots */

/**
 * @template {object} Section
 * @param {Section | Notice | undefined} section
 * @param {(section: Section) => HTMLElement} createContent
 */
function createSection(section, createContent) {
  if (!section) return createElement("p", "muted loading", "Loading…");
  return "notice" in section ? createElement("p", "muted", section.notice) : createContent(section);
}

/**
 * @param {string} id
 * @param {string} className
 * @param {Content[]} heading
 * @param {HTMLElement} content
 */
function createPanel(id, className, heading, content) {
  return setAttributes(createElement("section", `panel certified ${className}`, createElement("h2", "", ...heading), content), { id });
}

/**
 * Returns an input for the parameter of the address with that name. main.js keeps the two equal.
 * @param {string} name
 * @param {string} label
 */
function createInput(name, label) {
  return setAttributes(createElement("input", ""), {
    type: "search", name, placeholder: label, "aria-label": label, maxlength: String(maxSearchLength), autocomplete: "off", spellcheck: "false",
  });
}

/** @param {Sections} sections */
function createTotals({ totals, warnings = [] }) {
  const fleet = totals?.fleet ?? {};
  const problemCount = warnings.reduce((sum, warning) => sum + (warning.kind === "service" ? warning.count : 0), 0);
  const hasDownService = warnings.some((warning) => warning.kind === "service" && warning.state.tone === "bad");
  /** @type {[label: string, count: number | undefined, tone: string, remark: string][]} */
  const counts = [
    ["Services", fleet.services, hasDownService ? "bad" : "warning", problemCount > 0 ? `${formatNumber(problemCount)} with a problem` : ""],
    ["Running tasks", fleet.running_tasks, "muted", fleet.desired_tasks ? `of ${formatNumber(fleet.desired_tasks)}` : ""],
    ["Starting or stopping", (fleet.starting_tasks ?? 0) + (fleet.stopping_tasks ?? 0), "", ""],
    ["Pending tasks", fleet.pending_tasks, "warning", fleet.pending_tasks ? "wait for a worker or a volume" : ""],
    ["Crashed tasks", (fleet.restarting_tasks ?? 0) + (fleet.failed_tasks ?? 0), "bad",
      fleet.failed_tasks ? `${formatNumber(fleet.failed_tasks)} not restarted` : fleet.restarting_tasks ? "await a restart" : ""],
    ["Workers", fleet.workers, "bad", fleet.down_workers ? `${formatNumber(fleet.down_workers)} down` : ""],
  ];
  return setAttributes(createElement("section", "certified", ...counts.map(([label, count, tone, remark]) => createElement("div", "panel",
    createElement("small", "", label), createElement("b", "", totals ? count ?? 0 : "–"), createElement("span", tone, remark)))),
  { id: "totals", "aria-label": "Totals" });
}

/**
 * @param {Sections} sections
 * @param {Plots} plots
 */
function createOverview(sections, { rate, latency }) {
  const legend = createElement("small", "", createElement("span", "claim", "Dotted values"),
    " are a manager's own claims. Everything else is certified by three managers, or checked on this machine.");
  return [
    createTotals(sections),
    ...(sections.proposals?.length ? [createPanel("proposals", "", ["Awaiting approval", createElement("small", "", "Another administrator runs: quorate proposal approve ID")], createProposalTable(sections.proposals))] : []),
    setAttributes(createElement("section", "", createElement("h2", "", "Managers", legend), createSection(sections.managers, createManagerCards)), { id: "managers" }),
    createPanel("services", "", ["Services", createLink(formatAddress({ view: "services" }), "Search all")], createSection(sections.services, createServiceTable)),
    ...createSchedulePanels(sections),
    createPanel("rate", "quarter", ["Commands per second", createElement("b", "", rate.formatValue())], rate.createImage()),
    createPanel("latency", "quarter", ["Verified read latency", createElement("b", "", latency.formatValue())], latency.createImage()),
    createPanel("regions", "half", ["Regions"], createSection(sections.regions, createRegionTable)),
    createPanel("events", "", ["Events", createLink(formatAddress({ view: "events" }), "Filter all")], createSection(sections.events, createEventTable)),
  ];
}

/** @param {Record<string, Content>} properties Empty ones are omitted. */
function createProperties(properties) {
  return Object.entries(properties).filter(([, value]) => value !== "").map(([label, value]) =>
    createElement("span", "", createElement("small", "", label), value));
}

/**
 * @param {import("./schema.js").State} state
 * @param {string} cause
 * @param {Record<string, Content>} properties
 */
function createSummary(state, cause, properties) {
  return createElement("div", "",
    createElement("div", "properties", createBadge(state), ...createProperties(properties)),
    cause && createElement("p", state.tone === "good" ? "muted" : state.tone, cause));
}

/** @param {import("./schema.js").ServiceRow} service */
function createServiceSummary(service) {
  return createSummary(service.state, service.cause, {
    Running: createReplicaBar(service), Image: createImage(service.image), Stack: service.stack, Priority: service.priority ?? "",
  });
}

/** @param {import("./schema.js").WorkerRow} worker */
function createWorkerSummary(worker) {
  return createSummary(worker.state, worker.cause, {
    Region: worker.region, Tasks: worker.task_count, "Reserved CPU": createReservationBar(worker.reserved_cpu_millis, worker.cpu_millis),
    "Reserved memory": createReservationBar(worker.reserved_memory_mib, worker.memory_mib),
    "Reserved GPUs": worker.gpus ? `${worker.reserved_gpus ?? 0} of ${worker.gpus}` : "",
  });
}

/** @param {import("./schema.js").VolumeRow} volume */
function createVolumeSummary(volume) {
  return createSummary(volume.state, "", { Kind: volume.kind, Source: volume.source, Services: createDetailLinks("service", volume.services) });
}

/**
 * Returns no panel in a cluster without schedules.
 * @param {Sections} sections
 */
function createSchedulePanels({ schedules }) {
  return schedules && "rows" in schedules && schedules.total > 0 ? [createPanel("schedules", "", ["Schedules"], createScheduleTable(schedules))] : [];
}

/**
 * Returns no panel for a service that has neither a schedule nor runs.
 * @param {Sections} sections
 */
function createRunPanels({ job }) {
  if (!job || "notice" in job || (!job.schedule && job.runs.length === 0)) return [];
  const properties = createProperties({
    Schedule: job.schedule, "Next run": createNextRun(job), "Last success": createTime(job.last_success_at_ms), Skipped: job.skipped_count || "",
  });
  return [createPanel("runs", "", ["Runs"], createElement("div", "", createElement("div", "properties", ...properties), createRunTable(job.runs)))];
}

/**
 * Returns no panel for a service or a worker without volumes.
 * @param {Sections} sections
 * @param {"service" | "worker"} kind
 */
function createVolumePanels({ volumes, instances }, kind) {
  if (kind === "service" && volumes && "rows" in volumes && volumes.total > 0) {
    return [createPanel("volumes", "", ["Volumes"], createVolumeTable(volumes, "volume_page"))];
  }
  if (kind === "worker" && instances && "rows" in instances && instances.total > 0) {
    return [createPanel("instances", "", ["Volume instances with a copy here"], createInstanceTable(instances, "volume_page"))];
  }
  return [];
}

/**
 * @param {Sections} sections
 * @param {"service" | "worker"} kind
 */
function createDetails(sections, kind) {
  const isService = kind === "service";
  return [
    createPanel("summary", "", [createElement("small", "", isService ? "Service" : "Worker"), getParameter("name"),
      isService ? createLink(formatAddress({ view: "live", name: getParameter("name") }), "Resource use and logs") : ""],
      isService ? createSection(sections.service, createServiceSummary) : createSection(sections.worker, createWorkerSummary)),
    ...createRunPanels(sections),
    createPanel("tasks", "", ["Tasks", createInput("search", "Name, ID, worker or state")],
      createSection(sections.tasks, (table) => createTaskTable(table, kind))),
    ...createVolumePanels(sections, kind),
    createPanel("past-tasks", "", ["Past tasks"], createSection(sections.past_tasks, (table) => createPastTaskTable(table, kind))),
    createPanel("events", "", ["Events", createLink(formatAddress({ view: "events", [kind]: getParameter("name") }), "With rejections")],
      createSection(sections.events, createEventTable)),
    ...(isService ? [createPanel("revisions", "half", ["Revisions"], createSection(sections.revisions, createRevisionTable))] : []),
    createPanel("spec", isService ? "half" : "", ["Spec"], createSection(sections.spec, createFields)),
  ];
}

/**
 * @param {Sections} sections
 * @param {Plots} plots
 * @returns {HTMLElement[]}
 */
export function createView(sections, plots) {
  const kind = getViewKind();
  switch (kind) {
    case "overview":
      return createOverview(sections, plots);
    case "services":
      return [createPanel("services", "", ["Services", createInput("search", "Name, stack, image or state")], createSection(sections.services, createServiceTable))];
    case "workers":
      return [createPanel("workers", "", ["Workers", createInput("search", "Name, region, label or state")], createSection(sections.workers, createWorkerTable))];
    case "volumes":
      return [createPanel("volumes", "", ["Volumes", createInput("search", "Name, service, worker or state")],
        createSection(sections.volumes, (table) => createVolumeTable(table, "page")))];
    case "volume":
      return [
        createPanel("summary", "", [createElement("small", "", "Volume"), getParameter("name")], createSection(sections.volume, createVolumeSummary)),
        createPanel("instances", "", ["Instances", createInput("search", "Worker, copy, task or state")],
          createSection(sections.instances, (table) => createInstanceTable(table, "page"))),
      ];
    case "live":
      return [
        createPanel("stats", "", [createElement("small", "", "Resource use of"), createDetailLink("service", getParameter("name"))], createSection(sections.stats, createStatsTable)),
        getParameter("task")
          ? createPanel("logs", "", [createElement("small", "", "Output of task"), getParameter("task")], createSection(sections.logs, createLogLines))
          : createPanel("logs", "", ["Output"], createElement("p", "muted", "Select the ID of a task.")),
      ];
    case "events": {
      const filters = createElement("span", "filters", createInput("service", "Service"), createInput("worker", "Worker"), createInput("signer", "Signer"));
      return [createPanel("events", "", ["Events", createElement("small", "", "Enter applies a full name."), filters], createSection(sections.events, createEventTable))];
    }
    case "service":
    case "worker":
      return createDetails(sections, kind);
    default:
      return [];
  }
}
