// @ts-check
// Polls the server, and says whether the page is current.

import { createElement, formatNumber, getElement, getInputValue, setContent } from "./elements.js";
import { renderEvents, renderServices, renderTasks, renderTotals, renderWorkers } from "./fleet.js";
import { listBackoffFactor, listIntervalMs, maxRows, maxTasks, staleAgeMs, statusIntervalMs } from "./limits.js";
import { renderManagers } from "./managers.js";
import { Plot } from "./plot.js";

/** @typedef {import("./schema.js").ClusterDocument} ClusterDocument */
/** @typedef {import("./schema.js").Scope} Scope */
/** @typedef {import("./schema.js").Service} Service */
/** @typedef {import("./schema.js").Worker} Worker */

const ratePlot = new Plot("rate", "");
const latencyPlot = new Plot("latency", " ms");

/**
 * The newest verified answer about the cluster.
 * @type {{timeMs: number, height: number, commandCount: number} | undefined}
 */
let verified;
/**
 * When the read of the cluster that is still running began.
 * @type {number | undefined}
 */
let readStartMs;
/**
 * The error of each poll whose last attempt failed, by name.
 * @type {Map<string, RequestError>}
 */
const failures = new Map();
/** @type {Service[]} */
let services = [];
/** @type {Worker[]} */
let workers = [];
/**
 * Set once the user selects one.
 * @type {Scope | undefined}
 */
let selectedScope;
/**
 * The first service listed.
 * @type {Scope | undefined}
 */
let defaultScope;

class RequestError extends Error {
  /**
   * @param {string} message
   * @param {number} status The HTTP status, or 0 without a response.
   */
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
async function fetchDocument(path) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token") ?? ""}` };
  const response = await fetch(path, { headers }).catch((error) => Promise.reject(new RequestError(error.message, 0)));
  const body = await response.json();
  if (!response.ok) throw new RequestError(body.error, response.status);
  return body;
}

/** @returns {[title: string, advice: string, detail: string] | undefined} */
function describeProblem() {
  const failure = failures.get("cluster");
  if (failure?.status === 401) return ["Token needed", "Open the address that quorate dashboard printed, or enter its token.", ""];
  if (failure?.status === 0) return ["Disconnected", "The quorate dashboard process does not answer.", ""];
  if (failure?.status === 503 || (readStartMs !== undefined && performance.now() - readStartMs > staleAgeMs)) {
    return ["No quorum", "Fewer than three managers give a verified answer. Commands and reads are refused; running tasks keep running.", failure?.message ?? ""];
  }
  const [name, other] = failures.entries().next().value ?? [];
  return other && ["Read failed", `The ${name} could not be read.`, other.message];
}

function renderConnection() {
  const problem = describeProblem();
  document.body.classList.toggle("stale", Boolean(problem));
  document.body.classList.toggle("disconnected", failures.has("managers"));
  getElement("banner").hidden = !problem;
  getElement("login").hidden = failures.get("cluster")?.status !== 401;
  if (problem) {
    const [title, advice, detail] = problem;
    const age = verified ? ` The grey data was last verified ${Math.round((performance.now() - verified.timeMs) / 1000)} s ago.` : "";
    setContent("banner", createElement("b", "", title), advice, age, createElement("span", "", detail));
    getElement("quorum").className = "badge bad";
    setContent("quorum", title);
  } else if (verified) {
    getElement("quorum").className = "badge good";
    setContent("quorum", `Quorum · certified at height ${formatNumber(verified.height)}`);
  }
}

async function updateCluster() {
  const startMs = (readStartMs = performance.now());
  /** @type {ClusterDocument} */
  const { height, cluster } = await fetchDocument("v1/cluster").finally(() => (readStartMs = undefined));
  const timeMs = performance.now();
  latencyPlot.addSample(timeMs, timeMs - startMs);
  if (verified) ratePlot.addSample(timeMs, Math.max(0, (1000 * (cluster.command_count - verified.commandCount)) / (timeMs - verified.timeMs)));
  verified = { timeMs, height, commandCount: cluster.command_count };
  renderTotals(cluster.fleet);
}

async function updateTasks() {
  const scope = selectedScope ?? defaultScope;
  let tasks = [];
  try {
    if (scope) ({ tasks } = await fetchDocument(`v1/tasks?${new URLSearchParams({ [scope.kind]: scope.name, limit: String(maxTasks) })}`));
  } catch (error) {
    const isRemoved = error instanceof RequestError && error.status === 404;
    if (!isRemoved) throw error;
  }
  if (scope === (selectedScope ?? defaultScope)) renderTasks(scope, tasks);
}

function showServices() {
  const name = renderServices(services)?.spec.name;
  if (name === defaultScope?.name) return;
  defaultScope = name === undefined ? undefined : { kind: "service", name };
  if (!selectedScope) runUpdate("tasks", updateTasks);
}

/**
 * @param {string} name
 * @param {() => Promise<void>} update
 */
async function runUpdate(name, update) {
  try {
    await update();
    failures.delete(name);
  } catch (error) {
    failures.set(name, error instanceof RequestError ? error : new RequestError(String(error), 500));
  }
  renderConnection();
}

/**
 * Runs update repeatedly while the page is visible, never twice at once.
 * @param {string} name
 * @param {number} intervalMs
 * @param {number} backoffFactor The least ratio of the pause to the duration of a successful update.
 * @param {() => Promise<void>} update
 */
async function runPoll(name, intervalMs, backoffFactor, update) {
  for (;;) {
    const startMs = performance.now();
    if (!document.hidden) await runUpdate(name, update);
    const backoffMs = failures.has(name) ? 0 : Math.min(backoffFactor * (performance.now() - startMs), staleAgeMs);
    await new Promise((resolve) => setTimeout(resolve, Math.max(intervalMs, backoffMs)));
  }
}

/** Moves a token from the fragment to the tab's storage, so that it stays out of bookmarks and screenshots. */
function takeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return;
  sessionStorage.setItem("token", encodeURI(token));
  history.replaceState(null, "", location.pathname);
}

takeToken();
addEventListener("hashchange", takeToken);
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  // A header cannot hold other characters, and no token does.
  sessionStorage.setItem("token", getInputValue("token").replace(/[^!-~]/g, "?"));
  location.reload();
});
getElement("service-filter").addEventListener("input", showServices);
getElement("worker-filter").addEventListener("input", () => renderWorkers(workers));
document.addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLElement) || !target.dataset.kind) return;
  selectedScope = /** @type {Scope} */ ({ ...target.dataset });
  runUpdate("tasks", updateTasks);
  getElement("tasks").scrollIntoView({ block: "nearest" });
});

setInterval(renderConnection, statusIntervalMs);
runPoll("cluster", statusIntervalMs, 0, updateCluster);
runPoll("managers", statusIntervalMs, 0, async () => renderManagers(await fetchDocument("v1/status")));
runPoll("events", listIntervalMs, listBackoffFactor, async () => renderEvents((await fetchDocument(`v1/events?limit=${maxRows}`)).events));
runPoll("tasks", listIntervalMs, listBackoffFactor, updateTasks);
runPoll("services", listIntervalMs, listBackoffFactor, async () => {
  ({ services } = await fetchDocument("v1/services"));
  showServices();
});
runPoll("workers", listIntervalMs, listBackoffFactor, async () => {
  ({ workers } = await fetchDocument("v1/workers"));
  renderWorkers(workers);
});
