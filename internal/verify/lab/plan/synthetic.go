package plan

import (
	"errors"
	"fmt"
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/link"
)

// syntheticWorkersPerTrunk is the load for which a concentrator is designed.
const syntheticWorkersPerTrunk = 12_500

// IsSynthetic reports whether the worker with index has no agent. The agents are spread evenly over the fleet.
func (p *Plan) IsSynthetic(index int) bool {
	if p.AgentCount == 0 {
		return false
	}
	workerCount := lo.SumBy(p.Fleet.Workers, func(group trace.WorkerGroup) int { return group.Count })
	return index*p.AgentCount%workerCount >= p.AgentCount
}

// ListAgents returns the workers that are not synthetic.
func (p *Plan) ListAgents() []trace.Worker {
	return slices.DeleteFunc(p.Fleet.ListWorkers(), func(worker trace.Worker) bool { return p.IsSynthetic(worker.Index) })
}

// ListSyntheticFleets divides the synthetic workers among components. Each has one region, and a trunk to each manager.
func (p *Plan) ListSyntheticFleets() (fleets [][]trace.Worker) {
	synthetic := slices.DeleteFunc(p.Fleet.ListWorkers(), func(worker trace.Worker) bool { return !p.IsSynthetic(worker.Index) })
	maxFleetsPerRegion := max(1, (link.MaxConcentrators-len(p.ConcentratorAddresses)/certificate.ManagerCount)/len(p.Fleet.Regions))
	for _, workers := range lo.PartitionBy(synthetic, func(worker trace.Worker) string { return worker.Region }) {
		fleetCount := min((len(workers)+syntheticWorkersPerTrunk-1)/syntheticWorkersPerTrunk, maxFleetsPerRegion)
		fleets = slices.AppendSeq(fleets, slices.Chunk(workers, (len(workers)+fleetCount-1)/fleetCount))
	}
	return fleets
}

// DeriveSyntheticKey returns the key with which synthetic fleet fleetNumber opens its trunk to manager managerNumber.
func (p *Plan) DeriveSyntheticKey(fleetNumber, managerNumber int) *certificate.PrivateKey {
	return p.DeriveConcentratorKey(len(p.ConcentratorAddresses) + fleetNumber*certificate.ManagerCount + managerNumber)
}

// checkSyntheticWorkers fails if options ask for synthetic workers, and those cannot run workload.
func checkSyntheticWorkers(workload *trace.Trace, options Options) error {
	switch {
	case options.AgentCount == 0:
		return nil
	case options.AgentCount < 0:
		return fmt.Errorf("--agents is %d, expected at least 0", options.AgentCount)
	case len(options.ConcentratorAddresses) < certificate.ManagerCount:
		return errors.New("--agents needs a concentrator for each manager: add --concentrators")
	case slices.ContainsFunc(workload.Events, func(event trace.Event) bool { return event.Volume != "" || event.Action == trace.ActionReplace }):
		return errors.New("synthetic workers have no volumes and follow no manager replacement: run this trace without --agents")
	}
	return nil
}
