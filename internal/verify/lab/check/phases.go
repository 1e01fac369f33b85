package check

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// phaseNames lists the intervals of a command's critical path. docs/internals/lab.md defines them.
var phaseNames = [...]string{
	"client to leader", "wait for a block", "block to voter", "wait for execution", "execution", "certification",
	"to concentrator", "to agent", "verification, action", "wait for the receipt",
}

// CriticalPath is the path from a command to the task change that took effect last.
type CriticalPath struct {
	AtMs     float64 `json:"at_ms"`
	EffectMs float64 `json:"effect_ms"`
	Height   uint64  `json:"height"`
	// Voter is the manager whose vote completed the certificate at Sender, whose assignment update reached Worker first.
	Leader int    `json:"leader"`
	Voter  int    `json:"voter"`
	Sender int    `json:"sender"`
	Worker string `json:"worker"`
	// PhasesMs is in the order of PhaseReport.Phases, and its sum is EffectMs.
	PhasesMs [len(phaseNames)]float64 `json:"phases_ms"`

	propagationMs [len(phaseNames)]float64
}

// milestoneKey identifies the milestones of one manager, or of its concentrators, of which only the first counts.
type milestoneKey struct {
	history.Milestone
	managerIndex int
}

type receivedUpdate struct {
	*history.Milestone
	at clock.Time
}

type milestoneIndex struct {
	firstTimes map[milestoneKey]clock.Time
	// views holds the view of each committed height.
	views map[uint64]uint64
	// updates holds the assignment updates of each worker.
	updates map[int][]receivedUpdate
}

func (c *checker) indexMilestones() *milestoneIndex {
	index := &milestoneIndex{firstTimes: map[milestoneKey]clock.Time{}, views: map[uint64]uint64{}, updates: map[int][]receivedUpdate{}}
	for s, record := range c.listRecords(history.KindManager, history.KindConcentrator, history.KindFleet) {
		milestone := record.Milestone
		if milestone == nil {
			continue
		}
		switch milestone.Kind {
		case history.MilestoneUpdateReceived:
			index.updates[milestone.Worker] = append(index.updates[milestone.Worker], receivedUpdate{milestone, record.Time})
			continue
		case history.MilestoneCommitted:
			index.views[milestone.Height] = milestone.View
		}
		key := milestoneKey{*milestone, s.ManagerIndex}
		index.firstTimes[key] = min(record.Time, index.findTime(s.ManagerIndex, *milestone))
	}
	return index
}

// findTime returns clock.Never if the milestone has no record.
func (i *milestoneIndex) findTime(managerIndex int, milestone history.Milestone) clock.Time {
	return cmp.Or(i.firstTimes[milestoneKey{milestone, managerIndex}], clock.Never)
}

func (i *milestoneIndex) findBlockTime(managerIndex int, kind history.MilestoneKind, height uint64) clock.Time {
	return i.findTime(managerIndex, history.Milestone{Kind: kind, View: i.views[height], Height: height})
}

// findFirstUpdate returns the first assignment update with change that reached its worker, if that was before the effect.
func (i *milestoneIndex) findFirstUpdate(change timedChange) (first receivedUpdate, found bool) {
	first.at = change.at
	for _, update := range i.updates[change.worker] {
		if update.Height >= change.block.Height && update.at <= first.at && update.Manager >= 0 {
			first, found = update, true
		}
	}
	return first, found
}

func (c *checker) getManagerRegion(index int) string {
	return c.Workload.Fleet.GetManagerEndpoint(index).Region
}

// getPropagation returns half of the trace's round trip between two regions.
func (c *checker) getPropagation(from, to string) clock.Time {
	return clock.Time(0).Add(c.Workload.Fleet.GetRoundTrip(from, to) / 2)
}

// findLastVoter returns the manager whose vote for agreed could reach sender third. A faulty follower withholds its vote until another
// manager has fallen behind. That one then finishes the execution after the commit, and the result is the later of the other two.
func (c *checker) findLastVoter(milestones *milestoneIndex, agreed *block, leader, sender int) int {
	var voters []int
	getFinishTime := func(voter int) clock.Time {
		return milestones.findBlockTime(voter, history.MilestoneExecutionFinished, agreed.Height)
	}
	for index := range certificate.ManagerCount {
		isFaulty := c.timeline.wasAffected(trace.Endpoint{IsManager: true, Manager: index}, agreed.committedAt, trace.ActionByzantine)
		if index == leader || !isFaulty && getFinishTime(index) <= milestones.findBlockTime(sender, history.MilestoneCommitted, agreed.Height) {
			voters = append(voters, index)
		}
	}
	getArrival := func(voter int) clock.Time {
		return getFinishTime(voter) + c.getPropagation(c.getManagerRegion(voter), c.getManagerRegion(sender))
	}
	slices.SortFunc(voters, func(a, b int) int { return cmp.Compare(getArrival(a), getArrival(b)) })
	return voters[min(certificate.Quorum, len(voters))-1]
}

// findCriticalPath fails if a milestone is missing.
func (c *checker) findCriticalPath(milestones *milestoneIndex, sent *command, change timedChange) (path CriticalPath, found bool) {
	update, found := milestones.findFirstUpdate(change)
	if !found {
		return path, false
	}
	height := change.block.Height
	leader, sender := peerpb.GetLeader(milestones.views[height]), update.Manager
	voter := c.findLastVoter(milestones, change.block, leader, sender)
	proposedAt, committedAt := milestones.findBlockTime(leader, history.MilestoneBlockSent, height), milestones.findBlockTime(sender, history.MilestoneCommitted, height)
	blockReceivedAt := proposedAt
	if voter != leader {
		blockReceivedAt = milestones.findBlockTime(voter, history.MilestoneBlockReceived, height)
	}
	forwardedAt := milestones.findTime(sender, history.Milestone{Kind: history.MilestoneUpdateForwarded, Height: update.Height, WorkerKey: update.WorkerKey})
	if forwardedAt == clock.Never {
		// The worker is connected to the manager itself.
		forwardedAt = committedAt
	}
	// A copy from another manager can reach the leader before the client's.
	commandReceivedAt := min(proposedAt, milestones.findTime(leader, history.Milestone{Kind: history.MilestoneCommandReceived, Command: sent.ID}))
	leaderRegion, voterRegion, senderRegion, worker := c.getManagerRegion(leader), c.getManagerRegion(voter), c.getManagerRegion(sender), c.workers[change.worker]
	phaseEnds := [len(phaseNames)]struct {
		at     clock.Time
		region string
	}{
		{commandReceivedAt, leaderRegion},
		{proposedAt, leaderRegion},
		{blockReceivedAt, voterRegion},
		{milestones.findBlockTime(voter, history.MilestoneExecutionStarted, height), voterRegion},
		{milestones.findBlockTime(voter, history.MilestoneExecutionFinished, height), voterRegion},
		{committedAt, senderRegion},
		{forwardedAt, senderRegion},
		{update.at, worker.Region},
		{change.at, worker.Region},
		{max(change.at, sent.doneAt), worker.Region},
	}
	path = CriticalPath{AtMs: c.getRunMs(sent.dueAt), Height: height, Leader: leader, Voter: voter, Sender: sender, Worker: worker.Name}
	start, region := sent.dueAt, sent.region
	for phase, end := range phaseEnds {
		if end.at == clock.Never {
			return path, false
		}
		path.PhasesMs[phase], path.propagationMs[phase] = convertToMs(end.at-start), convertToMs(c.getPropagation(region, end.region))
		start, region = end.at, end.region
	}
	path.EffectMs = convertToMs(start - sent.dueAt)
	return path, true
}

// measurePhases covers the commands of the effect latency that are in lastEffects.
func (c *checker) measurePhases(lastEffects map[*command]timedChange) {
	milestones := c.indexMilestones()
	var paths []CriticalPath
	incompleteCount := 0
	for _, sent := range c.commands {
		change, hasChange := lastEffects[sent]
		if !hasChange || sent.event.Phase != trace.PhaseRun || !sent.isAcknowledged() || c.isClientCutOff(&sent.request) {
			continue
		}
		if path, found := c.findCriticalPath(milestones, sent, change); found {
			paths = append(paths, path)
		} else {
			incompleteCount++
		}
	}
	if len(paths) > 0 {
		c.report.Phases = summarizePaths(paths, incompleteCount)
	}
}
