package gateway

import (
	"net/http"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/apijson"
)

func (g *gateway) listRolloutRoutes() []route {
	newRoute := func(verb, operationID, summary string, parse operationParser) route {
		return route{
			method: http.MethodPost, path: servicePath + "/" + verb, operationID: operationID, summary: summary,
			describeResponse: describeOutcomeSchema, handle: g.newCommandHandler(parse),
		}
	}
	newDecisionRoute := func(verb, operationID, summary string, makeOperation func(*api.ServiceInfo) *api.Operation) route {
		added := newRoute(verb, operationID, summary, func(request *http.Request, body []byte) (*api.Operation, error) {
			service, err := parseUpdateReference(request, body)
			return makeOperation(service), err
		})
		added.describeBody = func(schemas apijson.Schemas) apijson.Object { return describeMessage(schemas, &api.UpdateReference{}) }
		return added
	}
	return []route{
		newDecisionRoute("promote", "promoteService", "Continue an update beyond its ready canaries", (*api.ServiceInfo).MakePromotion),
		newDecisionRoute("abort", "abortUpdate", "Roll back an unfinished update", (*api.ServiceInfo).MakeAbort),
		newRoute("pause", "pauseService", "Let a rollout begin no further batch", func(request *http.Request, body []byte) (*api.Operation, error) {
			return &api.Operation{Kind: &api.Operation_PauseService{PauseService: &api.PauseService{Name: request.PathValue("name")}}}, checkEmptyBody(body)
		}),
		newRoute("resume", "resumeService", "Continue a paused rollout", func(request *http.Request, body []byte) (*api.Operation, error) {
			return &api.Operation{Kind: &api.Operation_ResumeService{ResumeService: &api.ResumeService{Name: request.PathValue("name")}}}, checkEmptyBody(body)
		}),
	}
}

// parseUpdateReference returns the name, the ID and the revision of the service that request names.
func parseUpdateReference(request *http.Request, body []byte) (*api.ServiceInfo, error) {
	update := &api.UpdateReference{}
	if err := apijson.Decode(body, update); err != nil {
		return nil, newBadRequest("%w", err)
	}
	if update.ServiceId == 0 || update.Revision == 0 {
		return nil, newBadRequest(`the body must be {"service_id": ID, "revision": REVISION}, with the id and the revision of the service`)
	}
	return &api.ServiceInfo{Spec: &api.ServiceSpec{Name: request.PathValue("name")}, Id: update.ServiceId, Revision: update.Revision}, nil
}
