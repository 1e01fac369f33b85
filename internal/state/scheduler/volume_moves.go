package scheduler

import (
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// DescribeMove returns the state of the move with data that includes the instance with key, or nil.
func (sc *Scheduler) DescribeMove(key uint64) *api.VolumeMoveInfo {
	move := sc.store.Catalog.FindMove(key)
	if move == nil {
		return nil
	}
	_, target := sc.store.GetMoveWorkers(move)
	return &api.VolumeMoveInfo{
		TargetWorker: target.Spec.GetName(), Phase: move.Order.Phase, BandwidthLimit: move.Order.BandwidthLimit,
		CopiedBytes: move.Progress.GetCopiedBytes(), TotalBytes: move.Progress.GetTotalBytes(), Message: sc.explainMove(move),
		AwaitsJob: move.JobWaitClockMs != 0,
	}
}

// explainMove says what move waits for, or returns "" if it is making progress.
func (sc *Scheduler) explainMove(move *statepb.MoveRecord) string {
	source, target := sc.store.GetMoveWorkers(move)
	for _, w := range [...]*store.Worker{source, target} {
		if w.Down {
			return "worker " + w.Spec.GetName() + " is down, and the move resumes when it returns"
		}
		if w.StoreStatus == nil && !sc.store.IsBelowLevel6() {
			return "worker " + w.Spec.GetName() + " has not reported its store yet"
		}
		if !w.HasUsableStore() {
			return "worker " + w.Spec.GetName() + " cannot use its store: " + w.StoreStatus.GetProblem()
		}
	}
	for _, moved := range move.Order.Copies {
		// The source cannot write a marker, as on a full disk.
		if message := sc.store.Catalog.GetInstance(moved.InstanceKey).GetMessage(); message != "" {
			return message
		}
	}
	if problem := move.Progress.GetProblem(); problem != "" {
		return "worker " + source.Spec.GetName() + " keeps retrying: " + problem
	}
	switch {
	case move.Obstacle == "":
		return ""
	case sc.store.IsBelowLevel6():
		return "the data is copied, but worker " + target.Spec.GetName() + " cannot take the tasks yet: " + move.Obstacle
	}
	return "the data is copied, but " + move.Obstacle
}

// isAwaitingMove reports whether a slot with revision r and affinity is no job, and has its local volumes in a move with data.
func (sc *Scheduler) isAwaitingMove(r *store.ParsedRevision, affinity Affinity) bool {
	return !sc.store.IsBelowLevel6() && !r.Spec.GetJob() && affinity.instance != nil && sc.store.Catalog.FindMove(affinity.instance.Key) != nil
}

// isSuspendedFor reports whether a move keeps a new task of r off the instance with key. While it waits for the running jobs, no other
// job starts, so that the wait ends.
func (sc *Scheduler) isSuspendedFor(r *store.ParsedRevision, key uint64) bool {
	return sc.store.Catalog.IsSuspended(key) || r.Spec.GetJob() && sc.store.Catalog.FindMove(key).GetJobWaitClockMs() != 0
}

// explainSuspension says why the instance with key, for which isSuspendedFor holds, gets no task.
func (sc *Scheduler) explainSuspension(key uint64) string {
	name, info := sc.store.Catalog.FormatInstanceName(key), sc.DescribeMove(key)
	reason := fmt.Sprintf("volume %s is moving to worker %s", name, info.TargetWorker)
	if info.Message != "" {
		reason += ", but " + info.Message
	}
	return fmt.Sprintf("%s; 'quorate volume move %s --cancel' keeps it where it is", reason, name)
}

// formatMoveRemedies names the commands that take the instance with key off w, or says that it is moving.
func (sc *Scheduler) formatMoveRemedies(key uint64, w *store.Worker) string {
	name := sc.store.Catalog.FormatInstanceName(key)
	switch info := sc.DescribeMove(key); {
	case info != nil:
		return "that is moving to worker " + info.TargetWorker + ", and 'quorate volume ps' shows the progress"
	case !sc.store.IsBelowLevel6():
		return sc.formatDataRemedies(key, w)
	case w.Down || store.GetInstanceNumber(key) == 0 || !IsCopyable(sc.store.Catalog.GetVolume(store.GetVolumeID(key)).Definition):
		return formatMoveCommand(name)
	}
	return "'quorate volume move " + name + "' takes the data along, and " + formatMoveCommand(name)
}

// IsCopyable is false for a host path, an external volume, and one with a plugin or options, whose data is not the cluster's.
func IsCopyable(definition *api.VolumeDefinition) bool {
	return definition.Kind != api.VolumeKind_VOLUME_KIND_HOST_PATH && !definition.External && len(definition.Options) == 0 &&
		!(&api.Mount{VolumeDriver: definition.Driver}).UsesPlugin()
}
