package generator

import (
	"fmt"
	"time"

	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// writerUpdateInterval is the time between two updates of one service with a volume.
const writerUpdateInterval = 20 * time.Second

// addWriters adds Options.WriterCount services with one replica and a volume, local or shared in turn. trace.BulkOperator keeps
// updating them, so their volumes change hands before, during and after any fault.
func (g *generator) addWriters() {
	for number := range g.options.WriterCount {
		name := fmt.Sprintf("writer-%d", number)
		event := trace.Event{
			Type: trace.TypeDeploy, Operator: trace.BulkOperator, Region: Regions[0], Service: name, Image: name + ":0", Replicas: new(int64(1)),
			CPUMillis: 100, MemoryMiB: 128, Volume: []string{trace.VolumeLocal, trace.VolumeShared}[number%2],
		}
		g.addEvent(event, trace.PhaseSetup, 0)
		for at := writerUpdateInterval * time.Duration(number+1) / time.Duration(g.options.WriterCount); at < g.options.Duration; at += writerUpdateInterval {
			event.Image = fmt.Sprintf("%s:%d", name, at.Milliseconds())
			g.addEvent(event, trace.PhaseRun, trace.ToMilliseconds(at))
		}
	}
}

// applyServiceOptions sets the fields that all deploys share. Only containers have volumes and routes, and a worker has one runtime.
func (g *generator) applyServiceOptions(fleet *trace.Fleet) {
	hasContainers := g.options.WriterCount > 0 || g.options.HasContainers
	for index := range fleet.Workers {
		fleet.Workers[index].RunsContainers = hasContainers
	}
	for index := range g.events {
		if event := &g.events[index]; event.Type == trace.TypeDeploy {
			event.IsContainer, event.OfflineRestart = hasContainers, g.options.HasOfflineRestarts
		}
	}
}
