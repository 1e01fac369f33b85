// @ts-check
// Keeps one stream open for the view in the address, and renders its messages.

import { changeAddress, getParameter, getParameters, getViewKind } from "./address.js";
import { getElement } from "./elements.js";
import { renderHeader } from "./header.js";
import { searchDelayMs } from "./limits.js";
import { patchChildren } from "./patch.js";
import { Plot } from "./plot.js";
import { streamView } from "./stream.js";
import { moveTokenFromAddress, setToken, shareTokenAmongTabs } from "./token.js";
import { createView } from "./views.js";

const plots = { rate: new Plot(""), latency: new Plot(" ms") };
const main = getElement("main");

/** @type {import("./schema.js").Sections} */
let sections = {};
/** @type {import("./schema.js").Connection} */
let connection = { state: "connecting", detail: "" };
/** @type {Date | undefined} */
let verifiedAt;
/** The kind and the name of the view on display. */
let displayedView = "";
let streamController = new AbortController();
let searchTimer = 0;

function render() {
  renderHeader(sections, connection, verifiedAt);
  patchChildren(main, createView(sections, plots));
}

/** @param {import("./schema.js").Message} message */
function applyMessage({ connection: nextConnection, ...changedSections }) {
  const [previous, next] = [sections.totals, changedSections.totals];
  if (next && next.time_ms > (previous?.time_ms ?? 0)) {
    verifiedAt = new Date();
    plots.latency.addSample(next.time_ms, next.latency_ms);
    if (previous) plots.rate.addSample(next.time_ms, (1000 * Math.max(0, next.command_count - previous.command_count)) / (next.time_ms - previous.time_ms));
  }
  connection = nextConnection;
  Object.assign(sections, changedSections);
  render();
}

/** A hidden tab has no stream: it would load the managers, and a browser opens only six connections to one server. */
function restartStream() {
  streamController.abort();
  streamController = new AbortController();
  if (document.hidden) applyMessage({ connection: { state: "connecting", detail: "" } });
  else streamView(getParameters(), streamController.signal, applyMessage);
}

function showAddress() {
  clearTimeout(searchTimer);
  moveTokenFromAddress();
  const view = `${getViewKind()} ${getParameter("name")} ${getParameter("task")}`;
  if (view !== displayedView) {
    const { totals, managers, warnings, proposals } = sections;
    sections = { totals, managers, warnings, proposals };
    if (main.contains(document.activeElement)) main.focus();
    main.replaceChildren();
    displayedView = view;
  }
  render();
  for (const input of main.querySelectorAll("input")) input.value = getParameter(input.name);
  restartStream();
}

addEventListener("hashchange", showAddress);
document.addEventListener("visibilitychange", restartStream);
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  setToken(input.value);
  input.value = "";
  restartStream();
});
// A search replaces the entry of the history, so that going back does not undo it letter by letter.
main.addEventListener("input", ({ target }) => {
  if (!(target instanceof HTMLInputElement) || target.name !== "search") return;
  history.replaceState(null, "", changeAddress({ search: target.value.trim(), page: "", past_page: "" }));
  render(); // The links to other pages include the search.
  clearTimeout(searchTimer);
  searchTimer = setTimeout(restartStream, searchDelayMs);
});
// Each value of an event filter is a new query, so it applies only when it is complete.
main.addEventListener("change", ({ target }) => {
  if (target instanceof HTMLInputElement && target.name !== "search") location.hash = changeAddress({ [target.name]: target.value.trim(), before: "" });
});
document.addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target instanceof HTMLInputElement) return;
  event.preventDefault();
  main.querySelector("input")?.focus();
});
showAddress();
shareTokenAmongTabs(() => connection.state !== "wrong_token", restartStream);
