package delta

// maxFailedSearches bounds the passes of diffFields over the base. In an assignment, the change counter and the first
// new task are not found, and all later tasks are new too, because task IDs rise.
const maxFailedSearches = 2

// typicalPatchBytes holds the patch of an assignment that gains one task.
const typicalPatchBytes = 96
