package gateway

import (
	"net/http"

	"github.com/quorate/quorate/api"
)

func (g *gateway) listOrchestrationRoutes() []route {
	newRoute := func(verb, summary string, operation *api.Operation) route {
		return route{
			method: http.MethodPost, path: "/v1/orchestration/" + verb, operationID: verb + "Orchestration", summary: summary,
			describeResponse: describeOutcomeSchema,
			handle: g.newCommandHandler(func(_ *http.Request, body []byte) (*api.Operation, error) {
				return operation.CloneVT(), checkEmptyBody(body)
			}),
		}
	}
	return []route{
		newRoute("pause", "Stop all decisions about tasks and workers",
			&api.Operation{Kind: &api.Operation_PauseOrchestration{PauseOrchestration: &api.PauseOrchestration{}}}),
		newRoute("resume", "End a pause of orchestration",
			&api.Operation{Kind: &api.Operation_ResumeOrchestration{ResumeOrchestration: &api.ResumeOrchestration{}}}),
	}
}
