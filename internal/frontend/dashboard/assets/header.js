// @ts-check
// What every view shows at the top: whether the page is current, and the cluster's problems.

import { formatAddress, getParameter, getViewKind } from "./address.js";
import { formatTime } from "./cells.js";
import { createBadge, createElement, createLink, formatNumber, getElement, sanitizeText, setAttributes } from "./elements.js";
import { expiryWarningMs } from "./limits.js";
import { classifyManager } from "./managers.js";
import { patchChildren } from "./patch.js";

/** @typedef {import("./schema.js").Sections} Sections */
/** @typedef {{key: string, tone: string, count: number, text: string, address: string}} Problem */

/**
 * The title and the advice for each state of the connection in which the page is not current.
 * @type {Record<string, string[]>}
 */
const failures = {
  token_needed: ["Token needed", "Open the address that quorate dashboard printed, or enter its token."],
  wrong_token: ["Wrong token", "The dashboard refuses this token. Without --token-file, each start prints a new one."],
  stopped: ["Dashboard stopped", "The quorate dashboard process, or the tunnel to it, has ended. This says nothing about the cluster."],
  stalled: ["Connection stalled", "The quorate dashboard process, or the tunnel to it, sends nothing. This says nothing about the cluster."],
  key_refused: ["Operator key refused", "The operator that quorate dashboard runs as was removed, is suspended or has expired. Start it with another --config."],
  no_quorum: ["No quorum", "Fewer than three managers give this machine a verified response. Commands and reads are refused; running tasks keep running."],
  read_failed: ["Read failed", "A part of this page could not be read."],
  bad_address: ["Invalid address", "Select a view above."],
};

/**
 * Returns the most severe problem first.
 * @param {Sections} sections
 * @returns {Problem[]}
 */
function listProblems({ managers: status, totals, warnings = [], proposals = [] }) {
  const problems = warnings.map(({ kind, state, count, names }) => ({
    key: `${kind} ${state.name}`, tone: state.tone, count,
    text: count === 1 ? `${kind} ${names[0]}: ${state.name}`
      : `${formatNumber(count)} ${kind}s ${state.name}: ${names.join(", ")}${count > names.length ? ", …" : ""}`,
    address: formatAddress(count === 1 ? { view: kind, name: names[0] } : { view: `${kind}s`, search: state.name }),
  }));
  if (status) {
    problems.unshift(...status.managers.map((manager) => {
      const { tone, name } = classifyManager(status, manager);
      return { key: `manager ${manager.name}`, tone, count: 1, text: `${manager.name}: ${name.toLowerCase()}`, address: "#" };
    }));
  }
  const lostCount = totals?.fleet?.lost_volume_instances;
  if (lostCount) {
    const text = `${formatNumber(lostCount)} volume ${lostCount === 1 ? "instance" : "instances"} lost`;
    problems.push({ key: "volumes", tone: "bad", count: lostCount, text, address: formatAddress({ view: "volumes", search: "lost" }) });
  }
  if (totals?.paused_by) {
    const text = `orchestration paused by ${totals.paused_by}: no task starts or stops until quorate orchestration resume`;
    problems.push({ key: "pause", tone: "bad", count: 1, text, address: "#" });
  }
  if (totals?.is_restoring) {
    const text = "restored: no task with volumes starts until quorate restore finish";
    problems.push({ key: "restore", tone: "bad", count: 1, text, address: formatAddress({ view: "volumes" }) });
  }
  if (proposals.length > 0) {
    const count = proposals.length;
    problems.push({ key: "proposals", tone: "warning", count, text: `${count} access ${count === 1 ? "change awaits" : "changes await"} approval`, address: "#" });
  }
  if (totals?.operator_expires_at_ms && totals.operator_expires_at_ms - totals.time_ms < expiryWarningMs) {
    const text = `the key of ${totals.operator_name}, which this dashboard uses, expires ${formatTime(totals.operator_expires_at_ms)}`;
    problems.push({ key: "expiry", tone: "warning", count: 1, text, address: "#" });
  }
  return ["bad", "warning"].flatMap((tone) => problems.filter((problem) => problem.tone === tone));
}

function createNavigation() {
  return ["Overview", "Services", "Workers", "Volumes", "Events"].map((label) => {
    const view = label.toLowerCase();
    const isCurrent = [getViewKind(), `${getViewKind()}s`].includes(view);
    return setAttributes(createLink(formatAddress({ view: view === "overview" ? "" : view }), label), { "aria-current": String(isCurrent) });
  });
}

/**
 * @param {Sections} sections
 * @param {import("./schema.js").Connection} connection
 * @param {Date | undefined} verifiedAt The arrival of the newest verified totals.
 */
export function renderHeader(sections, { state, detail }, verifiedAt) {
  const failure = failures[state];
  document.body.classList.toggle("stale", Boolean(failure) || (state === "connecting" && Boolean(verifiedAt)));
  // Only without a quorum are the managers' claims current while the certified data is not.
  document.body.classList.toggle("disconnected", Boolean(failure) && state !== "no_quorum");
  getElement("banner").hidden = !failure;
  const needsToken = state === "token_needed" || state === "wrong_token";
  if (getElement("login").hidden === needsToken) {
    getElement("login").hidden = !needsToken;
    if (needsToken) getElement("token").focus();
  }
  getElement("main").hidden = getElement("warnings").hidden = Boolean(failure) && !sections.totals && state !== "no_quorum";
  if (failure) {
    // A time, unlike an age, does not make a screen reader repeat the alert each second.
    const age = verifiedAt ? ` The grey data was last verified at ${formatTime(verifiedAt.getTime())}.` : "";
    patchChildren(getElement("banner"), [createElement("p", "", createElement("b", "", `${failure[0]}.`), " ", failure[1], age), createElement("small", "", detail)]);
  }

  // Managers that refuse the key give no status, and are not therefore down.
  const problems = listProblems(state === "key_refused" ? { ...sections, managers: undefined } : sections);
  const problemCount = problems.reduce((sum, problem) => sum + problem.count, 0);
  const isComplete = state === "verified" && sections.warnings && sections.managers;
  let health = isComplete ? { tone: "good", name: "Healthy" } : { tone: "muted", name: "Connecting" };
  if (problemCount > 0) health = { tone: problems[0].tone, name: `${formatNumber(problemCount)} ${problemCount === 1 ? "warning" : "warnings"}` };
  if (failure) health = { tone: "bad", name: failure[0] };
  patchChildren(getElement("health"), [createBadge(health)]);
  const items = problems.map(({ key, tone, text, address }) => setAttributes(createElement("li", tone, createLink(address, text)), { "data-key": key }));
  // This line keeps the page from shifting when a warning comes or goes.
  const services = sections.totals?.operator_prefix ? `service with the prefix ${sections.totals.operator_prefix}` : "service";
  const placeholder = createElement("li", "muted", isComplete ? `No manager, worker or ${services} has a problem.` : failure ? "The state of the cluster is unknown." : "Checking…");
  patchChildren(getElement("warnings"), items.length > 0 ? items : [placeholder]);

  patchChildren(getElement("navigation"), createNavigation());
  const { managers, totals } = sections;
  const identity = [
    totals?.operator_name, managers && `cluster ${managers.cluster_id.slice(0, 12)} · epoch ${managers.epoch}`,
    totals && `certified at height ${formatNumber(totals.height)}`,
  ];
  patchChildren(getElement("identity"), [new Text(sanitizeText(identity.filter(Boolean).join(" · ")))]);
  const title = [(failure || (isComplete && problemCount > 0)) && health.name, getParameter("name") || getParameter("view"), "Quorate"];
  document.title = sanitizeText(title.filter(Boolean).join(" · "));
}
