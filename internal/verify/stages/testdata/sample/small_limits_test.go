//go:build smalllimits

package sample

import "testing"

func TestSmallLimits(*testing.T) {}
