// @ts-check
// The fragment of the address holds all that selects a view, so a reload, the history and a shared link show the same.

export function getParameters() {
  return new URLSearchParams(location.hash.slice(1));
}

/** @param {string} name */
export function getParameter(name) {
  return getParameters().get(name) ?? "";
}

export function getViewKind() {
  return getParameter("view") || "overview";
}

/** @param {Record<string, string>} parameters Empty ones are omitted. */
export function formatAddress(parameters) {
  return `#${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== ""))}`;
}

/**
 * Returns the current address with other values for some parameters.
 * @param {Record<string, string>} changes
 */
export function changeAddress(changes) {
  return formatAddress({ ...Object.fromEntries(getParameters()), ...changes });
}
