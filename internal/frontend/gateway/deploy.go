package gateway

import (
	"context"
	"net/http"
	"strconv"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/client/images"
	"github.com/quorate/quorate/internal/frontend/compose"
)

// detachParameter concerns the gateway alone, so it is no field of the operation.
const detachParameter = "detach"

// deployService applies a spec and, if it is a job, waits for its end.
func (g *gateway) deployService(ctx context.Context, request *http.Request) (any, error) {
	isDetached := false
	if text := request.URL.Query().Get(detachParameter); text != "" {
		var err error
		if isDetached, err = strconv.ParseBool(text); err != nil {
			return nil, newBadRequest("query parameter %s is %.64q, expected true or false", detachParameter, text)
		}
	}
	operation, err := parseOperation(request, parseDeploy)
	if err != nil {
		return nil, err
	}
	service := operation.GetDeployService().Spec
	cluster, err := g.Client.GetCluster(ctx)
	if err != nil {
		return nil, &commandError{client.Outcome{Status: client.StatusRefused, Err: err}}
	}
	runsContainers := service.Task.SelectsContainers(nil, cluster.GetFleet().GetContainerWorkers())
	if runsContainers {
		if err := pinImage(ctx, service.Task); err != nil {
			return nil, err
		}
	}
	compose.Mode{IsGlobal: service.Global, IsJob: service.Job}.Apply(service)
	isJob := compose.AdaptJob(service, cluster)
	outcome := g.executeOperation(ctx, nil, operation)
	if outcome.Err != nil {
		return reportOutcome(outcome)
	}
	document := describeOutcome(outcome)
	if !runsContainers && cluster.GetFleet().GetContainerWorkers() == 0 {
		document["warning"] = compose.StandInNotice
	}
	if !isJob || isDetached || (!runsContainers && !service.Task.RunsCode()) {
		return document, nil
	}
	return g.waitForJob(request, service.Name, outcome, document)
}

// pinImage gives a container's image its digest before the gateway signs the command. task may be nil.
func pinImage(ctx context.Context, task *api.TaskSpec) error {
	if task.GetImage() == "" || task.HasImageDigest() || task.UnresolvedImage {
		return nil
	}
	pinned, err := images.ResolveDigest(ctx, task.Image)
	if err != nil {
		return newBadRequest("%v; to deploy without the registry, give NAME@sha256:DIGEST or set unresolved_image", err)
	}
	task.Image = pinned
	return nil
}
