package consensus

import "time"

// The execution of a large block takes long enough to delay the votes and commits of earlier ones, so the caller runs it
// beside the Core. Meanwhile, the Core receives messages, releases synced signatures and commits valid blocks. It signs
// nothing and runs no timer. The result is only a cache, so no voting rule depends on this file.

// BackgroundExecution is one call of Application.Execute. A Core has at most one at a time.
type BackgroundExecution struct {
	target    *block
	startedAt time.Time
	execute   func() (OpaqueExecution, error)
	// Run writes result and err, and the Core reads them once isDone is set.
	result OpaqueExecution
	err    error
	isDone bool
}

// Run executes the block. It may overlap with any call on the Core.
func (e *BackgroundExecution) Run() { e.result, e.err = e.execute() }

// ConfirmExecuted tells the Core that Run of its last Output.Execution has returned.
func (c *Core) ConfirmExecuted() { c.background.isDone = true }

// beginExecution executes target, which selectBlock has returned, or asks the caller to. A manager that catches up or
// changes the view has no votes that could wait.
func (c *Core) beginExecution(target *block) {
	parent := c.blocks[target.header.ParentHash]
	if err := checkParent(target, parent); err != nil {
		c.rejectBlock(target, err)
		return
	}
	if parent.endsEpoch() {
		result, err := repeatExecution(target, parent)
		c.finishExecution(target, c.now, result, err)
		return
	}
	application, managers, state, height, payload := c.application, c.managers, parent.execution.State, target.Height, target.payload
	if c.backgroundBytes == 0 || len(payload) < c.backgroundBytes || c.plan.isFinal || c.plan.lock != nil {
		result, err := application.Execute(state, managers, height, payload)
		c.finishExecution(target, c.now, result, err)
		return
	}
	c.background = &BackgroundExecution{target: target, startedAt: c.now, execute: func() (OpaqueExecution, error) {
		return application.Execute(state, managers, height, payload)
	}}
	c.output.Execution = c.background
}

// finishBackgroundExecution reports whether the execution has ended. It discards the result if the block or its parent has
// been dropped meanwhile.
func (c *Core) finishBackgroundExecution() bool {
	finished := c.background
	if !finished.isDone {
		return false
	}
	c.background = nil
	if target := finished.target; c.blocks[target.hash] == target && c.blocks[target.header.ParentHash].isValid() {
		c.finishExecution(target, finished.startedAt, finished.result, finished.err)
	}
	return true
}
