//go:build !race

package testcluster

const hasRaceDetector = false
