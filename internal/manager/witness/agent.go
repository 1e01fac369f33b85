package witness

import (
	"errors"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// A manager responds to the heartbeats of one agent for each key, and of another only after the first one's confirmations
// have expired. Two leases would share an honest manager, so two agents never hold one at the same time.

// ErrDuplicateAgent is the refusal of an agent whose key another agent uses.
var ErrDuplicateAgent = errors.New("another agent uses the worker's key")

// agentObservation is what the manager knows of the agent that is bound to a worker's key.
type agentObservation struct {
	// architecture is that of the agent's description.
	architecture string
	// instanceID is 0 for an agent that does not send one. Such an agent counts as the same as any other.
	instanceID uint64
	// boundAt is when the agent was last selected. It is refused until previousLeaseEndsAt.
	boundAt, previousLeaseEndsAt time.Time
	// refusedAt is when another agent was last refused, and duplicateSeenAt when both were last seen running.
	refusedAt, duplicateSeenAt time.Time

	// These are of the last heartbeat.
	lastSeenAt           time.Time
	suspendedUntil       time.Time
	unresponsiveManagers uint32
	hasLateReply         bool
	// lateHeartbeatsAt holds the arrivals of the last two heartbeats that were late, the newer one first.
	lateHeartbeatsAt [2]time.Time
	// outageEndedAt is the arrival of the last heartbeat that followed a gap of streampb.HeartbeatTimeout or more.
	outageEndedAt time.Time
	// forwardingRefusedAt is the last call of RecordForwardingBacklog for this worker.
	forwardingRefusedAt time.Time
	// hasUnreadyRun is from the last heartbeat.
	hasUnreadyRun bool
	// leaseLostAt is the time of the first of the consecutive heartbeats that report no lease.
	leaseLostAt time.Time
	// reachedQuorumAt is the last scan at which the worker was not known to lack a lease by its own fault.
	reachedQuorumAt time.Time

	// tunnel and problem become part of condition at feature level 3.
	tunnel  *api.WorkerTunnel
	problem *api.WorkerProblem

	condition statepb.WorkerCondition
	// isConditionReported is set while condition differs from the state, and conditionAppliedAt is when that last ended.
	isConditionReported bool
	conditionAppliedAt  time.Time
}

func (o *agentObservation) isBoundTo(instanceID uint64) bool {
	return o.instanceID == instanceID || o.instanceID == 0 || instanceID == 0
}

// BindAgent admits the agent of a new stream with key, or returns why it does not. agent may be nil.
func (w *Witness) BindAgent(key certificate.PublicKey, agent *workerpb.AgentDescription, now time.Time) error {
	if size := agent.SizeVT(); size > maxAgentDescriptionBytes {
		return fmt.Errorf("the agent's description has %d bytes, limit %d", size, maxAgentDescriptionBytes)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	o, instanceID := w.getObservation(key), agent.GetInstanceId()
	if !o.isBoundTo(instanceID) && min(now.Sub(o.lastSeenAt), now.Sub(o.boundAt)) < agentTakeoverDelay {
		// A machine that has rebooted is refused too, but its previous agent sends no heartbeat meanwhile.
		if o.lastSeenAt.After(o.refusedAt) && now.Sub(o.refusedAt) < agentTakeoverDelay {
			o.duplicateSeenAt = now
		}
		o.refusedAt = now
		// Two agents that start together can get two managers each. All managers then select the lower instance ID.
		if instanceID < o.instanceID && !permitsLease(o.unresponsiveManagers) && now.Sub(o.leaseLostAt) >= missingLeaseTimeout {
			o.instanceID, o.boundAt, o.previousLeaseEndsAt = instanceID, now, now.Add(streampb.LeaseDuration)
		}
		return ErrDuplicateAgent
	}
	if now.Before(o.previousLeaseEndsAt) {
		return ErrDuplicateAgent
	}
	o.instanceID, o.boundAt, o.tunnel = instanceID, now, nil
	o.architecture = agent.GetArchitecture()
	// The new agent must prove again that it has the store.
	o.store, o.volumeUpdates = nil, nil
	if tunnel := agent.GetTunnel(); tunnel != nil {
		// The copy drops unknown fields, with which the report would be invalid.
		o.tunnel = &api.WorkerTunnel{PublicKey: tunnel.PublicKey, Port: tunnel.Port, SendsTaskNumbers: tunnel.SendsTaskNumbers}
	}
	o.condition = statepb.WorkerCondition{WorkerKey: o.key[:], LacksEngine: o.condition.LacksEngine}
	if agent != nil {
		o.condition.CpuMillis, o.condition.MemoryMib = agent.CpuMillis, agent.MemoryMib
		o.condition.Address, o.condition.Runtime = agent.Address, agent.Runtime
	}
	return nil
}

// RecordHeartbeat notes that the worker with key is up, unless its key is now bound to another agent than instanceID.
func (w *Witness) RecordHeartbeat(key certificate.PublicKey, instanceID uint64, heartbeat *workerpb.Heartbeat, now time.Time) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	o := w.getObservation(key)
	if !o.isBoundTo(instanceID) {
		return ErrDuplicateAgent
	}
	if permitsLease(o.unresponsiveManagers) {
		o.leaseLostAt = now
	}
	w.recordHeartbeatGap(o, heartbeat.GetIsForwarded(), now)
	o.lastSeenAt, o.suspendedUntil, o.unresponsiveManagers = now, time.Time{}, heartbeat.GetUnresponsiveManagers()
	o.hasUnreadyRun = heartbeat.GetHasUnreadyRun()
	// The caller may reuse heartbeat.
	o.condition.UnreadyTaskIds = append(o.condition.UnreadyTaskIds[:0], statepb.LimitUnreadyTasks(heartbeat.GetUnreadyTaskIds())...)
	o.condition.LacksEngine, o.problem = heartbeat.GetLacksEngine(), spec.NormalizeProblem(heartbeat.GetProblem())
	kind := heartbeat.GetAppliedTunnel()
	if o.tunnel != nil && kind != o.tunnel.AppliedKind && (kind == api.TunnelKind_TUNNEL_KIND_WIREGUARD || kind == api.TunnelKind_TUNNEL_KIND_VXLAN) {
		// A report may share the previous value.
		o.tunnel = o.tunnel.CloneVT()
		o.tunnel.AppliedKind = kind
	}
	if o.tunnel != nil && heartbeat.GetIsSwitchingTunnel() != o.tunnel.IsSwitching {
		o.tunnel = o.tunnel.CloneVT()
		o.tunnel.IsSwitching = heartbeat.GetIsSwitchingTunnel()
	}
	o.hasLateReply = time.Duration(heartbeat.GetReplyDelayMs())*time.Millisecond >= lateReplyDelay
	return nil
}

// findNewCondition returns the condition of the worker with index if a report should carry it, and otherwise nil.
func (o *observation) findNewCondition(committed *state.State, index uint32, lacksLease bool, now time.Time) *statepb.WorkerCondition {
	workers := committed.Fleet()
	o.condition.LacksLease, o.condition.HasDuplicateAgent = lacksLease, now.Sub(o.duplicateSeenAt) < duplicateNoticeDuration
	if workers.GetNetwork() != nil {
		o.condition.Tunnel, o.condition.Problem = workers.ReduceTunnel(o.tunnel), workers.ReduceProblem(o.problem)
	}
	o.condition.Architecture = workers.ReduceArchitecture(o.architecture)
	if !committed.IsBelowLevel5() {
		o.condition.VolumeStore = o.store
	}
	if committed.IsBelowLevel6() {
		o.condition.UnreadyTaskIds = nil
	}
	isNeeded := workers.NeedsCondition(index, &o.condition)
	if o.isConditionReported && !isNeeded {
		o.conditionAppliedAt = now
	}
	if o.isConditionReported = isNeeded && now.Sub(o.conditionAppliedAt) >= minConditionInterval; !o.isConditionReported {
		return nil
	}
	condition := o.condition.CloneVT()
	if len(condition.UnreadyTaskIds) > 0 && condition.SizeVT() > statepb.MaxConditionBytes {
		// The state keeps the values that a condition omits, and a later one states them.
		condition.Address, condition.VolumeStore = "", nil
	}
	return condition
}
