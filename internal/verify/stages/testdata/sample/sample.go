// Package sample has one test for each rule that assigns a stage, and for each outcome.
package sample

import "time"

func waitBriefly() { time.Sleep(time.Millisecond) }
