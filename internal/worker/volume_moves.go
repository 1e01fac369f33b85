package worker

import (
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/volumemove"
)

func (a *Agent) newMover() *volumemove.Mover {
	return volumemove.New(volumemove.Config{Key: a.config.Key, Port: a.config.MovePort, Logger: a.config.Logger, OnChange: func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.sendVolumeStatus()
	}})
}

// applyMoves passes the moves of assignment to the mover, and reports whether assignment stayed authorized. It precedes the orders
// and the starts of a pass, so that neither overlaps with the end of a move that the cluster has cancelled.
func (a *Agent) applyMoves(assignment *workerpb.Assignment) bool {
	a.initializeLostTasks(assignment)
	store, orders := a.findStore(assignment), assignment.Moves
	if store == nil {
		orders = nil
	}
	return a.mover.HasOrders(store, orders) || a.callDriver(assignment, func(driver.Driver) { a.mover.SetOrders(store, orders) })
}

func (a *Agent) listMoveUpdates() (updates []*statepb.VolumeUpdate) {
	for _, update := range a.mover.ListUpdates() {
		updates = append(updates, a.buildMoveUpdate(update))
	}
	return updates
}

// buildMoveUpdate edits the mover's update into what the agent reports.
func (a *Agent) buildMoveUpdate(update *statepb.MoveUpdate) *statepb.VolumeUpdate {
	update.Failure, update.Problem = formatLine(update.Failure, statepb.MaxStatusUpdateMessageBytes), formatLine(update.Problem, statepb.MaxStatusUpdateMessageBytes)
	// An assignment does not say to which move a standby task belongs.
	update.IsComplete = update.IsComplete && len(a.launcher.lostTasks) == 0
	return &statepb.VolumeUpdate{Move: update}
}
