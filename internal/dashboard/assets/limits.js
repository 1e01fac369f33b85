// @ts-check

/** The least time between polls of the totals and the managers. */
export const statusIntervalMs = 1000;
/** The least time between polls of a list. */
export const listIntervalMs = 2000;
/** A list waits this many times the duration of its last read, so that a large fleet is read less often. */
export const listBackoffFactor = 10;
/** The age of the last verified answer from which the page calls its data stale. */
export const staleAgeMs = 5000;
/** The longest time that a plot covers. */
export const plotWindowMs = 300_000;
/** The most rows in a table. */
export const maxRows = 200;
/** The most tasks that are read of one service or worker. */
export const maxTasks = 5000;
/** The longest displayed text. A lying manager may claim a megabyte. */
export const maxTextLength = 512;
/** The longest displayed claim in a field of a manager's card. */
export const maxClaimLength = 32;
