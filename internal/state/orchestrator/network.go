package orchestrator

import (
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
)

// UpdateNetwork changes the cluster's tunnel, address range or routes. Running tasks keep their addresses.
func (o *Orchestrator) UpdateNetwork(update *api.UpdateNetwork) error {
	next := o.store.Network.CloneVT()
	switch update.Tunnel {
	case api.TunnelKind_TUNNEL_KIND_UNSPECIFIED:
	case api.TunnelKind_TUNNEL_KIND_WIREGUARD, api.TunnelKind_TUNNEL_KIND_VXLAN:
		if update.Tunnel != next.Tunnel {
			next.Tunnel, next.AnnouncesTunnelSwitches = update.Tunnel, !o.store.IsBelowLevel6()
		}
	default:
		return fmt.Errorf("tunnel kind %d is unknown", int32(update.Tunnel))
	}
	leavesFullMesh := update.EnableRoutesOnDemand && !o.store.HasChosenRoutesOnDemand()
	if leavesFullMesh {
		if err := o.checkAgentsReadRoutesOnDemand(); err != nil {
			return err
		}
	}
	if update.AddressRange != nil && !update.AddressRange.EqualVT(next.AddressRange) {
		if err := spec.ValidateAddressRange(update.AddressRange); err != nil {
			return err
		}
		if next.Tunnel == api.TunnelKind_TUNNEL_KIND_UNSPECIFIED {
			return rejection.New(
				api.ResultCode_RESULT_CODE_CONFLICT,
				"a container worker has no WireGuard key, so it may be of a release that knows no other address range; upgrade it first",
			)
		}
		isInUse := o.store.WorkerSets.CountContainerWorkers() > 0
		if isInUse {
			if err := o.checkRangeChange(update.AddressRange); err != nil {
				return err
			}
		}
		next.HasPreviousAddressRange, next.PreviousAddressRange = isInUse, nil
		if isInUse {
			next.PreviousAddressRange = next.AddressRange
		}
		next.AddressRange = &api.AddressRange{
			Address:      update.AddressRange.Address,
			PrefixLength: update.AddressRange.PrefixLength,
		}
	}
	o.store.SetNetwork(next)
	if leavesFullMesh {
		o.store.BeginRouteScan()
	}
	o.store.ReleasePreviousRange()
	return nil
}

func (o *Orchestrator) checkAgentsReadRoutesOnDemand() error {
	isUpgrading := o.store.Network.Tunnel == api.TunnelKind_TUNNEL_KIND_UNSPECIFIED
	for w := range o.store.ListContainerWorkers() {
		if w.HasOutdatedAgent() || isUpgrading && w.Tunnel == nil {
			return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
				"the agent of worker %q is of a release without routes on demand; upgrade it or remove the worker", w.Name)
		}
	}
	return nil
}

// leaveOutgrownFullMesh begins the change of a large fleet to routes on demand, if that takes no host away from the tasks.
// Otherwise an event asks for the change, if isReportDue is set.
func (o *Orchestrator) leaveOutgrownFullMesh(isReportDue bool) {
	switch {
	case !o.store.HasOutgrownFullMesh():
	case o.store.FillsAddressRanges():
		o.store.BeginRouteScan()
		o.effects.emitEvent("network.routes-on-demand", "", stable.Sprintf("the cluster has more than %d container workers", store.MaxFullMeshWorkers))
	case isReportDue:
		o.effects.emitEvent("network.full-mesh-outgrown", "", stable.Sprintf("the cluster has more than %d container workers; "+
			"if tasks need no outside host in %s, run 'quorate network update --routes on-demand'", store.MaxFullMeshWorkers, o.store.Network.AddressRange.FormatPrefix()))
	}
}

// checkRangeChange ensures that every task's address stays in one of two disjoint ranges.
func (o *Orchestrator) checkRangeChange(next *api.AddressRange) error {
	current := o.store.Network.AddressRange
	if current != nil && spec.DoRangesOverlap(current, next) {
		return fmt.Errorf("address range %s overlaps the current one, %s", next.FormatPrefix(), current.FormatPrefix())
	}
	if !o.store.Network.HasPreviousAddressRange {
		return nil
	}
	if service := o.store.FindServiceInPreviousRange(); service != "" {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"service %q still has a task in the previous address range %s; replace its tasks first",
			service, o.store.Network.PreviousAddressRange.FormatPrefix())
	}
	return nil
}

// emitProblemEvent records a change of the problem of w from previous.
func (o *Orchestrator) emitProblemEvent(w *store.Worker, previous *api.WorkerProblem) {
	switch w.Problem {
	case previous:
	case nil:
		o.effects.emitEvent("worker.problem-resolved", w.Spec.GetName(), previous.Message)
	default:
		o.effects.emitEvent("worker.problem", w.Spec.GetName(), w.Problem.Message)
	}
}

// finishTunnelUpgrade ends the use of VXLAN in an upgraded cluster once no worker needs it. A worker that joins later
// thus never opens the unauthenticated path.
func (o currentOrchestratorRules) finishTunnelUpgrade() {
	if o.store.Network.Tunnel != api.TunnelKind_TUNNEL_KIND_UNSPECIFIED {
		return
	}
	for w := range o.store.ListContainerWorkers() {
		if w.Tunnel == nil {
			return
		}
	}
	next := o.store.Network.CloneVT()
	next.Tunnel = api.TunnelKind_TUNNEL_KIND_WIREGUARD
	o.store.SetNetwork(next)
	o.effects.emitEvent("network.encrypted", "", "every container worker has a WireGuard key")
}
