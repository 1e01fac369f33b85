package api

import (
	"fmt"

	"github.com/docker/go-units"
)

// FormatProgress returns text such as "moving to w2: copied 1GiB of 5GiB", without m.Message.
func (m *VolumeMoveInfo) FormatProgress() string {
	step := fmt.Sprintf("copied %s of %s", units.BytesSize(float64(m.GetCopiedBytes())), units.BytesSize(float64(m.GetTotalBytes())))
	switch {
	case m.GetPhase() == MovePhase_MOVE_PHASE_STOPPING:
		step = "stopping the tasks"
	case m.GetPhase() == MovePhase_MOVE_PHASE_FINISHING:
		step = "sending the last changes"
	case m.GetTotalBytes() == 0:
		step = "starting"
	case m.GetCopiedBytes() >= m.GetTotalBytes():
		step += ", sending the changes"
	}
	if limit := m.GetBandwidthLimit(); limit != 0 {
		step += ", at most " + units.BytesSize(float64(limit)) + "/s"
	}
	return "moving to " + m.GetTargetWorker() + ": " + step
}

// FormatMessage returns i.Message or, without one, the progress of the instance's move or the failure of its last one.
func (i *VolumeInstanceInfo) FormatMessage() string {
	switch move := i.GetMove(); {
	case move.GetMessage() != "":
		return move.FormatProgress() + "; " + move.GetMessage()
	case i.GetMessage() != "":
		return i.GetMessage()
	case move != nil:
		return move.FormatProgress()
	case i.GetMoveFailure() != "":
		return "the last move was cancelled: " + i.GetMoveFailure()
	}
	return ""
}
