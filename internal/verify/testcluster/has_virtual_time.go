package testcluster

// HasVirtualTime reports whether RunOnVirtualTime uses virtual time in this build.
const HasVirtualTime = !hasRaceDetector
