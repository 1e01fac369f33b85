package state

import (
	"strings"

	"github.com/quorate/quorate/api"
)

// listRaiseRemedies returns the operations that remove an obstacle to the raise to level, unless a later attempt may succeed without.
func (g *historyGenerator) listRaiseRemedies(level uint32) []*api.Operation {
	if level < 5 || !g.drawOneIn(8) {
		return nil
	}
	var remedies []*api.Operation
	for _, obstacle := range g.state.PlanRaise().Obstacles {
		name := strings.Split(obstacle, `"`)[1]
		if strings.HasPrefix(obstacle, "service ") {
			remedies = append(remedies, buildRemoveService(name))
		} else if strings.Contains(obstacle, "node rm") {
			remedies = append(remedies, &api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: name}}})
		}
	}
	return remedies
}
