// Package consensus is the core of Quorate's replication: four managers, one vote per view, and a commit in two
// message delays. docs/protocol.md states the rules and why they are safe.
//
// A Core is a pure state machine for one epoch. It has no goroutine, clock, disk or socket: messages and the time go
// in, and an Output says what to log, send and deliver. It verifies everything that it receives, so there is no
// trusted entry point except the manager's own log.
package consensus
