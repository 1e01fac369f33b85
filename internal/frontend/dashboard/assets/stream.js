// @ts-check
// The connection to the dashboard's process.

import { reconnectDelayMs, stallTimeoutMs } from "./limits.js";
import { getToken } from "./token.js";

/** @typedef {import("./schema.js").Message} Message */

/** @type {Record<number, string>} */
const statesByStatus = { 400: "bad_address", 401: "wrong_token" };

/**
 * Runs one request, and returns why it has ended.
 * @param {URLSearchParams} parameters
 * @param {AbortSignal} signal
 * @param {(message: Message) => void} onMessage
 * @returns {Promise<import("./schema.js").Connection>}
 */
async function readStream(parameters, signal, onMessage) {
  const stall = new AbortController();
  let stallTimer = setTimeout(() => stall.abort(), stallTimeoutMs);
  try {
    const token = getToken();
    // @ts-ignore The types of TypeScript 4.8 lack AbortSignal.any.
    const response = await fetch(`v1/view?${parameters}`, { headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.any([signal, stall.signal]) });
    if (response.status === 401 && !token) return { state: "token_needed", detail: "" };
    if (!response.ok || !response.body) {
      const detail = response.status === 401 ? "" : (await response.json()).error;
      return { state: statesByStatus[response.status] ?? "read_failed", detail };
    }
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let partialLine = "", chunk = await reader.read(); !chunk.done && !signal.aborted; chunk = await reader.read()) {
      clearTimeout(stallTimer);
      stallTimer = setTimeout(() => stall.abort(), stallTimeoutMs);
      const lines = (partialLine + chunk.value).split("\n");
      partialLine = lines.pop() ?? "";
      try {
        for (const line of lines) onMessage(JSON.parse(line));
      } catch (error) {
        stall.abort();
        return { state: "read_failed", detail: String(error) };
      }
    }
  } catch {
    // The request has failed, and the two signals give the cause.
  } finally {
    clearTimeout(stallTimer);
  }
  return { state: stall.signal.aborted ? "stalled" : "stopped", detail: "" };
}

/**
 * Streams a view until signal aborts. The end of a request arrives as a message with only a connection.
 * @param {URLSearchParams} parameters
 * @param {AbortSignal} signal
 * @param {(message: Message) => void} onMessage
 */
export async function streamView(parameters, signal, onMessage) {
  while (!signal.aborted) {
    const connection = await readStream(parameters, signal, onMessage);
    if (signal.aborted) return;
    onMessage({ connection });
    await new Promise((resolve) => setTimeout(resolve, reconnectDelayMs));
  }
}
