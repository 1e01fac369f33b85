// @ts-check
// The managers' cards. Apart from the names, the addresses and the evidence, they show claims.

import { createBadge, createElement, formatNumber, sanitizeText, setContent } from "./elements.js";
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
 * Returns the median of the peers' claims. Of three, a liar cannot move it outside the honest ones.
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
 * @param {Manager} manager
 * @param {number} evidenceCount
 * @param {number} accuserCount
 * @returns {[tone: string, verdict: string]}
 */
function classifyManager(manager, evidenceCount, accuserCount) {
  if (evidenceCount > 0) return ["bad", "Proven liar"];
  if (!manager.unverified) return ["bad", "Unreachable"];
  // Of two accusers, at least one is honest. A single one may be the liar.
  if (accuserCount > 1) return ["warning", `Suspected by ${accuserCount}`];
  return accuserCount === 1 ? ["muted", "One accuser"] : ["good", "Responding"];
}

/**
 * @param {StatusDocument} status
 * @param {number} index
 */
function createCard(status, index) {
  const manager = status.managers[index];
  const evidence = status.evidence.filter((item) => item.manager === manager.name && item.epoch === status.epoch);
  const suspicions = status.suspicions.filter((item) => item.suspect === manager.name && item.by !== manager.name);
  const [tone, verdict] = classifyManager(manager, evidence.length, suspicions.length);
  const card = createElement("article", "panel",
    createElement("h3", "", manager.name, createBadge(tone, verdict)), createElement("small", "", manager.address));
  card.dataset.tone = tone;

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
export function renderManagers(status) {
  setContent("identity", `cluster ${status.cluster_id.slice(0, 12)} · epoch ${status.epoch}`);
  setContent("managers", ...status.managers.map((_, index) => createCard(status, index)));
  // A newcomer may take the name of the manager that it replaces, so older evidence goes on no card.
  setContent("earlier-evidence", ...status.evidence.filter((item) => item.epoch !== status.epoch).map((item) =>
    createElement("p", "bad", `Verified evidence from before a replacement: ${item.manager} ${item.description} of epoch ${item.epoch}.`)));
}
