// @ts-check
// The token is in the tab's session storage, so it stays out of bookmarks and shared addresses.

import { changeAddress, getParameter } from "./address.js";

export function getToken() {
  return sessionStorage.getItem("token") ?? "";
}

/** @param {string} token */
export function setToken(token) {
  // A header cannot hold other characters, and no token does.
  sessionStorage.setItem("token", token.trim().replace(/[^!-~]/g, "?"));
}

export function moveTokenFromAddress() {
  if (!getParameter("token")) return;
  setToken(getParameter("token"));
  history.replaceState(null, "", changeAddress({ token: "" }));
}

/**
 * Lets a new tab get the token from an open one. The channel reaches only pages of this origin.
 * @param {() => boolean} isAccepted Whether the server accepts this tab's token.
 * @param {() => void} onReceive
 */
export function shareTokenAmongTabs(isAccepted, onReceive) {
  const channel = new BroadcastChannel("token");
  channel.addEventListener("message", ({ data }) => {
    if (data === "" && getToken() && isAccepted()) channel.postMessage(getToken());
    if (data !== "" && !getToken()) {
      setToken(String(data));
      onReceive();
    }
  });
  if (!getToken()) channel.postMessage("");
}
