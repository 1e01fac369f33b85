//go:build !race

package sample

import "testing"

func TestWithoutDetector(*testing.T) {}
