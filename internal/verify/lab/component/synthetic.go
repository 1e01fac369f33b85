package component

import (
	"context"
	"fmt"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/synthetic"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/transport"
)

// GetSyntheticName returns the name of the component of synthetic fleet number.
func GetSyntheticName(number int) string { return fmt.Sprintf("synthetic-%d", number) }

// RunSyntheticFleet runs the workers at position number of Plan.ListSyntheticFleets, until ctx ends.
func RunSyntheticFleet(ctx context.Context, options Options, number int) error {
	return Run(ctx, options, Identity{Kind: history.KindSynthetic, Name: GetSyntheticName(number)}, func(ctx context.Context, p *Process) error {
		fleets := p.Plan.ListSyntheticFleets()
		if number < 0 || number >= len(fleets) {
			return fmt.Errorf("the number is %d, and the plan has %d synthetic fleets", number, len(fleets))
		}
		members := fleets[number]
		config := synthetic.Config{
			Trust: p.Plan.Trust, Network: transport.NewNetwork(nil), Logger: p.Logger,
			Record: func(event history.WorkerEvent) { p.History.Append(history.Record{Worker: &event}) },
		}
		for index := range certificate.ManagerCount {
			config.ConcentratorKeys[index] = p.Plan.DeriveSyntheticKey(number, index)
			if p.Plan.AddDelay {
				config.RoundTrips[index] = p.Plan.Fleet.GetRoundTrip(members[0].Region, p.Plan.Fleet.GetManagerEndpoint(index).Region)
			}
		}
		fleet, workers := synthetic.NewFleet(config), make([]*synthetic.Worker, len(members))
		for position, member := range members {
			workers[position] = fleet.AddWorker(member.Index, p.Plan.DeriveWorkerKey(member.Name).Public(), member.GetRuntime(), member.DeriveTunnel())
		}
		var previousFaults []history.Fault
		p.Watch(func(conditions *Conditions) {
			if !slices.EqualFunc(previousFaults, conditions.Faults, func(left, right history.Fault) bool { return left.ID == right.ID }) {
				for position, worker := range workers {
					p.applySyntheticFaults(worker, members[position].Endpoint(), previousFaults, conditions)
				}
				previousFaults = slices.Clone(conditions.Faults)
			}
		})
		fleet.Run(ctx)
		return nil
	})
}

// applySyntheticFaults treats a kill or a pause of worker as a partition from all managers.
func (p *Process) applySyntheticFaults(worker *synthetic.Worker, endpoint trace.Endpoint, previousFaults []history.Fault, conditions *Conditions) {
	isDown := conditions.HasFault(trace.ActionKill, endpoint) || conditions.HasFault(trace.ActionPause, endpoint)
	var isCutOff [certificate.ManagerCount]bool
	for index := range isCutOff {
		isCutOff[index] = isDown || conditions.IsPartitioned(endpoint, p.getManagerEndpoint(index, index))
	}
	worker.SetCutOff(isCutOff)
	for _, fault := range conditions.Faults {
		isNew := !slices.ContainsFunc(previousFaults, func(previous history.Fault) bool { return previous.ID == fault.ID })
		if isNew && fault.Action == trace.ActionCrashTasks && fault.Target.Contains(endpoint) {
			worker.CrashTasks()
		}
	}
}
