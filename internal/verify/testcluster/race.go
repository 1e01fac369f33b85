//go:build race

package testcluster

const hasRaceDetector = true
