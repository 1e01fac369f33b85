package check

import (
	"maps"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// serviceHistory is the sequence of states of one service.
type serviceHistory struct {
	// writes[i] leads from states[i] to states[i+1]. In states[0] the service does not exist.
	writes []*command
	states []history.Service
}

// matchesState reports whether observed is expected. A command without a receipt leaves the version unknown, as 0.
func matchesState(expected, observed history.Service) bool {
	if expected.Version == 0 {
		observed.Version = 0
	}
	return expected == observed
}

// model is what the executed commands imply, computed without the product's state machine.
type model struct {
	services map[string]history.Service
	// drained and secrets are sets of names.
	drained, secrets map[string]bool
}

// apply changes the model by a command that was applied.
func (m *model) apply(sent *command) {
	switch event := sent.event; event.Type {
	case trace.TypeDeploy, trace.TypeScale:
		service := m.services[event.Service]
		if service.Name == "" {
			service = history.Service{Name: event.Service, Replicas: 1}
		}
		if event.Type == trace.TypeDeploy {
			service.Image = event.Image
		}
		if event.Replicas != nil {
			service.Replicas = uint32(*event.Replicas)
		}
		service.Version = sent.ServiceVersion
		m.services[event.Service] = service
	case trace.TypeRemove:
		delete(m.services, event.Service)
	case trace.TypeDrain:
		m.drained[event.Worker] = true
	case trace.TypeActivate:
		delete(m.drained, event.Worker)
	case trace.TypeSecret:
		m.secrets[event.Name] = true
	}
}

// applyModel checks the outcomes and the final state against the model, and returns each service's history.
func (c *checker) applyModel() map[string]*serviceHistory {
	m := &model{services: map[string]history.Service{}, drained: map[string]bool{}, secrets: map[string]bool{}}
	histories := map[string]*serviceHistory{}
	isFinalChecked := c.final == nil
	for _, sent := range c.executed {
		if !isFinalChecked && !c.isInFinalState(sent.block.Height) {
			c.checkFinalState(m)
			isFinalChecked = true
		}
		name := sent.event.Service
		if _, exists := m.services[name]; sent.event.Type == trace.TypeScale || sent.event.Type == trace.TypeRemove {
			if !exists && sent.isApplied() || exists && sent.code == api.ResultCode_RESULT_CODE_NOT_FOUND {
				c.addViolation(RuleOutcome, "%v has the result %v, although the service's existence was %t", sent, sent.code, exists)
			}
		}
		if !sent.isApplied() {
			continue
		}
		m.apply(sent)
		if name != "" {
			if histories[name] == nil {
				histories[name] = &serviceHistory{states: []history.Service{{}}}
			}
			histories[name].writes = append(histories[name].writes, sent)
			histories[name].states = append(histories[name].states, m.services[name])
		}
	}
	if !isFinalChecked {
		c.checkFinalState(m)
	}
	return histories
}

// checkFinalState checks that the final state holds the effect of every applied command, and of no other.
func (c *checker) checkFinalState(m *model) {
	taskCounts := map[string]uint32{}
	for _, assigned := range c.final.Tasks {
		taskCounts[assigned.Service]++
	}
	hasFailedTask := map[string]bool{}
	for _, agreed := range c.blocks {
		for _, change := range agreed.Changes {
			if change.Cause == api.CauseKind_CAUSE_KIND_TASK_EXIT || change.Cause == api.CauseKind_CAUSE_KIND_WORKER_DOWN {
				hasFailedTask[change.Service] = true
			}
		}
	}
	missing := maps.Clone(m.services)
	for _, service := range c.final.Services {
		if expected := m.services[service.Name]; !matchesState(expected, service) {
			c.addViolation(RuleFinalState, "service %s is %+v, expected %+v", service.Name, service, expected)
		}
		delete(missing, service.Name)
		count, pending := taskCounts[service.Name], c.final.PendingTasks[service.Name]
		c.report.LeftOut.PendingTasks += int(pending)
		if c.final.IsConverged && len(c.final.DownWorkers) == 0 && (count > service.Replicas || count+pending < service.Replicas) {
			c.addViolation(RuleFinalState, "service %s has %d replicas, but %d assigned and %d pending tasks", service.Name, service.Replicas, count, pending)
		}
		outdated := c.final.OutdatedTasks[service.Name]
		c.report.LeftOut.OutdatedTasks += outdated
		if c.final.IsConverged && outdated > 0 && pending == 0 && !hasFailedTask[service.Name] {
			c.addViolation(RuleFinalState, "the rolling update of %s has left %d tasks with an old image, although none has failed", service.Name, outdated)
		}
		delete(taskCounts, service.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(missing)) {
		c.addViolation(RuleFinalState, "service %s is missing", name)
	}
	if c.final.IsConverged && len(taskCounts) > 0 {
		c.addViolation(RuleFinalState, "removed services still have tasks: %v", taskCounts)
	}
	var drained []string
	for _, index := range c.final.DrainedWorkers {
		drained = append(drained, c.getWorkerName(index))
	}
	c.checkNames("drained workers", drained, m.drained)
	c.checkNames("secrets", c.final.Secrets, m.secrets)
	for _, index := range c.final.DownWorkers {
		if !c.timeline.wasAffected(c.getWorkerEndpoint(index), c.finalAt, outageActions...) {
			c.addViolation(RuleWorkerDown, "worker %s is down, but no fault has hit it", c.getWorkerName(index))
		}
	}
}

func (c *checker) checkNames(description string, observed []string, expected map[string]bool) {
	observed = slices.Sorted(slices.Values(observed))
	if names := slices.Sorted(maps.Keys(expected)); !slices.Equal(observed, names) {
		c.addViolation(RuleFinalState, "the %s are %q, expected %q", description, observed, names)
	}
}
