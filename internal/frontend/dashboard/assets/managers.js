// @ts-check
// The managers' cards. Apart from the names, the addresses and the evidence, they show claims.

import { createBadge, createElement, formatNumber, sanitizeText } from "./elements.js";
import { maxClaimLength } from "./limits.js";

/** @typedef {import("./schema.js").Manager} Manager */
/** @typedef {import("./schema.js").StatusDocument} StatusDocument */

/** @param {string | number} value */
function createClaim(value) {
  const element = createElement("span", "claim", value);
  element.title = "A claim that cannot be verified";
  return element;
}

/**
 * Returns the median of the peers' claims. Of three, a faulty one cannot move it outside the honest ones.
 * @param {Manager[]} managers
 * @param {number} index
 */
function formatTurnaround(managers, index) {
  const claimsUs = managers
    .filter((_, observerIndex) => observerIndex !== index)
    .map((observer) => observer.unverified?.peers.find((peer) => peer.index === index)?.turnaround_us ?? 0)
    .filter((turnaroundUs) => turnaroundUs > 0)
    .sort((first, second) => first - second);
  return claimsUs.length === 0 ? "–" : `${formatNumber(claimsUs[claimsUs.length >> 1] / 1000)} ms`;
}

/**
 * @param {StatusDocument} status
 * @param {Manager} manager
 */
function listAccusations(status, manager) {
  return {
    evidence: status.evidence.filter((item) => item.manager === manager.name && item.epoch === status.epoch),
    suspicions: status.suspicions.filter((item) => item.suspect === manager.name && item.by !== manager.name),
  };
}

/**
 * @param {StatusDocument} status
 * @param {Manager} manager
 * @returns {import("./schema.js").State}
 */
export function classifyManager(status, manager) {
  const { evidence, suspicions } = listAccusations(status, manager);
  if (evidence.length > 0) return { tone: "bad", name: "Proven faulty" };
  if (!manager.unverified) return { tone: "bad", name: "Unreachable" };
  // Of two accusers, at least one is honest. A single one may be the faulty one.
  if (suspicions.length > 1) return { tone: "warning", name: `Suspected by ${suspicions.length}` };
  if (manager.unverified.phase !== "voting") return { tone: "warning", name: "Not voting" };
  return suspicions.length === 1 ? { tone: "muted", name: "One accuser" } : { tone: "good", name: "Responding" };
}

/**
 * @param {StatusDocument} status
 * @param {number} index
 */
function createCard(status, index) {
  const manager = status.managers[index];
  const { evidence, suspicions } = listAccusations(status, manager);
  const state = classifyManager(status, manager);
  const card = createElement("article", "panel",
    createElement("h3", "", manager.name, createBadge(state)), createElement("small", "", manager.address));
  card.dataset.tone = state.tone;

  const claims = manager.unverified;
  if (claims) {
    const fields = Object.entries({
      Phase: sanitizeText(claims.phase, maxClaimLength), Height: claims.height, View: claims.view,
      Turnaround: formatTurnaround(status.managers, index), Workers: claims.connected_workers,
      Version: sanitizeText(claims.version, maxClaimLength),
    }).map(([label, value]) => createElement("div", "", createElement("dt", "", label), createElement("dd", "", createClaim(value))));
    card.append(createElement("dl", "", ...fields));
  }
  const error = claims?.error || manager.error;
  if (error) card.append(createElement("p", "bad", createClaim(error)));
  for (const item of evidence) {
    card.append(createElement("p", "bad", createElement("b", "", "Verified evidence: "), `${item.description} of epoch ${item.epoch}`));
  }
  // Accusers who give one reason share a line.
  for (const reason of new Set(suspicions.map((item) => item.reason))) {
    const accusers = suspicions.filter((item) => item.reason === reason).map((item) => item.by);
    card.append(createElement("p", "", `Suspected by ${accusers.join(", ")}: `, createClaim(reason)));
  }
  return card;
}

/** @param {StatusDocument} status */
export function createManagerCards(status) {
  return createElement("div", "",
    createElement("div", "cards", ...status.managers.map((_, index) => createCard(status, index))),
    // A new manager may take the name of the one that it replaces, so older evidence goes on no card.
    ...status.evidence.filter((item) => item.epoch !== status.epoch).map((item) =>
      createElement("p", "bad", `Verified evidence from before a replacement: ${item.manager} ${item.description} of epoch ${item.epoch}.`)));
}
