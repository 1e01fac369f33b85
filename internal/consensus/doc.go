// Package consensus is the core of Quorate's replication: four managers, a chain of blocks in each view, and a commit
// two message delays after each proposal. docs/internals/protocol.md states the rules and why they are safe.
//
// A Core is a pure state machine for one epoch. It has no goroutine, clock, disk or socket: messages and the time go
// in, and an Output says what to store, send and deliver. It verifies everything that it receives, so there is no
// trusted entry point except the manager's own disk.
//
// Receive (receive.go) only records a message: a round (round.go) holds the messages of one view, and a slot those of
// one height in it. Step then acts on them. A block passes through propose.go, execute.go, vote.go and commit.go, and
// a view ends through timers.go, complain.go, base.go and view.go. fetch.go, relay.go and repair.go recover lost
// messages.
//
// Safety rests on vote.go (what a manager signs), base.go and lock.go (what ends a view), verify.go and journal.go.
package consensus
