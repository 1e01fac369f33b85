// @ts-check

/** The time without a message after which a connection counts as stalled. The server sends one each second. */
export const stallTimeoutMs = 4000;
/** The pause before a connection that has ended is opened again. */
export const reconnectDelayMs = 1000;
/** The pause in typing after which a search runs. */
export const searchDelayMs = 60;
/** The longest time between two samples that a plot connects. */
export const maxSampleGapMs = 5000;
/** How long before the expiry of its operator's key the page warns. */
export const expiryWarningMs = 7 * 86_400_000;
/** The longest time that a plot covers. */
export const plotWindowMs = 300_000;
/** The longest displayed text. A faulty manager may claim a megabyte. */
export const maxTextLength = 512;
/** The longest displayed value of a spec. */
export const maxValueLength = 8192;
/** The longest displayed claim in a field of a manager's card. */
export const maxClaimLength = 32;
/** The most characters of a search. The server accepts 256 bytes. */
export const maxSearchLength = 80;
