package orchestrator

import "github.com/quorate/quorate/api"

// A pause lets a cluster commit while a bug makes its reconciliation or its status updates panic. The orchestration clock
// stands still meanwhile, as in an outage of the managers, so that no deadline expires for lack of status updates.

// IsPaused reports whether orchestration is paused.
func (o *Orchestrator) IsPaused() bool { return o.store.Pause != nil }

// Pause begins a pause in the name of the current command's signer, unless one has begun.
func (o *Orchestrator) Pause() {
	if !o.IsPaused() {
		o.store.Pause = &api.OrchestrationPause{Signer: o.signer, PausedAtMs: o.store.TimeMs}
	}
}

// Resume ends the pause, if there is one.
func (o *Orchestrator) Resume() {
	if o.IsPaused() {
		// The blocks of the pause have dropped their own HasAffinityChange.
		o.store.Pause, o.store.Block.HasAffinityChange = nil, true
		// A worker may have returned during the pause.
		o.workers.rules.beginRecovery()
	}
}

// postponeReconciliation ends a block during a pause. It moves the work that only the block remembers to the persistent
// queues. A block with nothing but the pause itself has no such work, and so runs none of the code that may panic.
func (o *Orchestrator) postponeReconciliation() {
	o.rollouts.endHolds()
	for _, changed := range o.work.foregroundServices {
		o.store.Queues.Enqueue(o.store.EditService(changed.index))
	}
	if len(o.store.Block.FreedWorkers) > 0 {
		o.workers.wakeWaiters()
	}
}
