package component

import (
	"strings"
	"sync"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/peering"
)

// endpointConsumer selects what the router of a container worker would select for the same tasks, and routes nothing.
type endpointConsumer struct {
	mutex sync.Mutex
	// lookups holds each network of each task, with the name that the task resolves there, if any.
	lookups map[uint64][]directory.Selection
	// networkSelections follows from lookups and from which networks of view are too large. It is nil after a change of those.
	networkSelections []directory.Selection
	view              discovery.View
	updateCount       int
	removals          removalRecorder
	// routes is nil unless the worker poses as a container worker.
	routes *peering.Table
}

func (c *endpointConsumer) addTask(task driver.Task) {
	if len(task.Spec.Networks) == 0 {
		return
	}
	var name string
	for _, variable := range task.Spec.Env {
		if value, found := strings.CutPrefix(variable, trace.LookupVariable+"="); found {
			name = value
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.networkSelections = nil; c.lookups == nil {
		c.lookups = map[uint64][]directory.Selection{}
	}
	for _, network := range task.Spec.Networks {
		c.lookups[task.ID] = append(c.lookups[task.ID], directory.Selection{Scope: network.Name, Name: name})
	}
}

func (c *endpointConsumer) removeTask(taskID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.lookups, taskID)
	c.networkSelections = nil
}

func (c *endpointConsumer) ListSelections() (selections []directory.Selection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.routes != nil {
		// The lab's tasks open no connections, so no worker introduces itself either.
		c.routes.CheckHeldRoutes(time.Now(), func(uint32) peering.Connections { return peering.NoConnections })
		selections = append(c.routes.ListSelections(), directory.Selection{Scope: directory.IngressScope})
	}
	if c.networkSelections == nil {
		c.networkSelections = c.listNetworkSelections()
	}
	return append(selections, c.networkSelections...)
}

func (c *endpointConsumer) listNetworkSelections() (selections []directory.Selection) {
	for _, lookups := range c.lookups {
		for _, lookup := range lookups {
			network := directory.Selection{Scope: lookup.Scope}
			if selections = append(selections, network); network.IsTooLarge(c.view[network]) {
				selections = append(selections, lookup)
			}
		}
	}
	return lo.Uniq(selections)
}

func (c *endpointConsumer) GetSelectionSignal() <-chan struct{} { return nil }

func (c *endpointConsumer) ApplyView(workerKey certificate.PublicKey, view discovery.View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasChanged := false
	for selection, content := range view {
		if previous := c.view[selection]; content != previous {
			if hasChanged = hasChanged || content.GetHash() != previous.GetHash(); selection.IsTooLarge(content) != selection.IsTooLarge(previous) {
				c.networkSelections = nil
			}
		}
	}
	if hasChanged {
		c.updateCount++
	}
	c.removals.recordRemovals(c.view, view)
	if c.view = view; c.routes != nil {
		c.routes.ApplyView(workerKey, view, time.Now())
	}
}

// takeUpdateCount returns the number of verified changes of the view since the last call.
func (c *endpointConsumer) takeUpdateCount() (count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count, c.updateCount = c.updateCount, 0
	return count
}
