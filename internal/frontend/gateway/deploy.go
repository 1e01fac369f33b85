package gateway

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/client/images"
	"github.com/quorate/quorate/internal/frontend/compose"
)

// detachParameter concerns the gateway alone, so it is no field of the operation.
const detachParameter = "detach"

// deployService applies a spec and, if it is a job without a schedule, waits for its end.
func (g *gateway) deployService(ctx context.Context, request *http.Request) (any, error) {
	isDetached, err := parseSwitch(request, detachParameter)
	if err != nil {
		return nil, err
	}
	operation, err := parseOperation(request, parseDeploy)
	if err != nil {
		return nil, err
	}
	service := operation.GetDeployService().Spec
	if err := compose.CompileSchedule(service); err != nil {
		return nil, newBadRequest("%w", err)
	}
	cluster, err := g.Client.GetCluster(ctx)
	if err != nil {
		return nil, newUnsentCommandError(err)
	}
	if err := compose.CheckFeatureLevel(service, cluster); err != nil {
		return nil, newBadRequest("%w", err)
	}
	compose.NameAnonymousVolumes(service)
	runsContainers := service.Task.SelectsContainers(nil, cluster.GetFleet().GetContainerWorkers())
	var notices []string
	if runsContainers {
		if notices, err = g.resolveImage(ctx, service, cluster); err != nil {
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
		notices = append(notices, compose.SimulatedTaskNotice)
	}
	if len(notices) > 0 {
		document["warning"] = strings.Join(notices, "\n")
	}
	if !isJob || isDetached || service.Schedule != nil || (!runsContainers && !service.Task.RunsCode()) {
		return document, nil
	}
	return g.waitForJob(request, jobWait{name: service.Name, result: outcome.Result}, document)
}

// resolveImage gives a container's image its digest, and protects its volumes, before the gateway signs the command.
func (g *gateway) resolveImage(ctx context.Context, service *api.ServiceSpec, cluster *api.ClusterInfo) (notices []string, err error) {
	if service.GetTask().GetImage() == "" {
		return nil, nil
	}
	// A rejected read means that the service is new, or that the command will be rejected too.
	current, readErr := g.Client.GetService(ctx, service.Name)
	if readErr != nil && client.GetResultCode(readErr) == api.ResultCode_RESULT_CODE_UNSPECIFIED {
		return nil, newUnsentCommandError(readErr)
	}
	var pinner images.Pinner
	if !service.Task.HasImageDigest() && !service.Task.UnresolvedImage {
		err = pinner.PinImage(ctx, service.Task, nil)
	}
	if err == nil && cluster.GetFeatureLevel() >= 3 {
		notices, err = pinner.ProtectDeployedVolumes(ctx, service, current)
	}
	if err == nil && cluster.GetFeatureLevel() >= 5 {
		notices = append(notices, pinner.RecordPlatforms(ctx, service, current.GetSpec())...)
	}
	if errors.Is(err, images.ErrAmbiguousVolume) {
		return nil, newBadRequest("%v", err)
	}
	if err != nil {
		return nil, newBadRequest("%v; to deploy without the registry, give NAME@sha256:DIGEST or set unresolved_image", err)
	}
	return notices, nil
}
