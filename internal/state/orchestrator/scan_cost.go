package orchestrator

import (
	"github.com/quorate/quorate/api"
)

// MeasureMove returns the scan cost of operation. It is 0 for an unknown service or slot.
func (o *Orchestrator) MeasureMove(operation *api.MoveTask) int {
	s, number := o.store.LookUpService(operation.GetService()), operation.GetSlot()
	if s == nil || number == 0 || s.GetSlot(number) == nil {
		return 0
	}
	return o.volumes.measureMove(s, number)
}

// TakeScanCost returns the scan cost of the calls of RollbackService and RestoreFallback since the last call, rejected ones included.
func (o *Orchestrator) TakeScanCost() (cost int) {
	cost, o.scanCost = o.scanCost, 0
	return cost
}
