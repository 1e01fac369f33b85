package api

import "fmt"

// DefaultPastTaskCount is the limit of a query of the task history that has none.
const DefaultPastTaskCount = 100

var endReasonTexts = map[EndReason]string{
	EndReason_END_REASON_SCALED_DOWN:         "the service was scaled down",
	EndReason_END_REASON_SERVICE_REMOVED:     "the service was removed",
	EndReason_END_REASON_UPDATED:             "the service was updated",
	EndReason_END_REASON_DRAINED:             "its worker was drained",
	EndReason_END_REASON_EVICTED:             "evicted, because its worker was down",
	EndReason_END_REASON_WORKER_REMOVED:      "its worker was removed",
	EndReason_END_REASON_CONSTRAINT_VIOLATED: "its worker no longer satisfied the constraints",
	EndReason_END_REASON_WORKER_UNAVAILABLE:  "its worker could not start it",
	EndReason_END_REASON_RUN_ENDED:           "its run ended",
	EndReason_END_REASON_RESTARTED:           "restarted",
	EndReason_END_REASON_PREEMPTED:           "a replica of a higher priority preempted it",
	EndReason_END_REASON_MOVED:               "it was moved",
	EndReason_END_REASON_CANCELED:            "its start as a replacement was canceled",
}

// FormatEndCause says in one line why a task of the task history ended, and whose command caused that.
// It returns "" for any other task.
func (t *TaskInfo) FormatEndCause() string {
	end := t.GetEnd()
	text := endReasonTexts[end.GetReason()]
	if end.GetReason() == EndReason_END_REASON_EXITED {
		text = fmt.Sprintf("exited with code %d", t.GetExitCode())
	}
	if signer := t.GetCause().GetSigner(); end != nil && signer != "" {
		text += " (command by " + signer + ")"
	}
	return text
}
