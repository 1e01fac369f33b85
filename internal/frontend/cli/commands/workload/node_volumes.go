package workload

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

// maxNamedInstances is the number of instances that one message names.
const maxNamedInstances = 10

// listInstancesOn returns the instances that have their data on one of workers. The data of a moving instance is on the move's source.
func listInstancesOn(ctx context.Context, conn *app.Connection, workers []string) ([]*api.VolumeInstanceInfo, error) {
	if cluster, err := conn.GetCluster(ctx); err != nil || cluster.GetFeatureLevel() < api.VolumeObjectsFeatureLevel {
		return nil, err
	}
	query, isSelected := &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES}, lo.Keyify(workers)
	if len(workers) == 1 {
		query.Worker = workers[0]
	}
	result, err := conn.Read(ctx, query)
	if client.GetResultCode(err) == api.ResultCode_RESULT_CODE_NOT_FOUND {
		// The worker has been removed.
		return nil, nil
	}
	return slices.DeleteFunc(result.GetVolumeInstances(), func(instance *api.VolumeInstanceInfo) bool {
		current, _ := instance.SplitCopies()
		return !lo.HasKey(isSelected, current.GetWorker()) || current.IsDetached || current.IsMissing
	}), err
}

// formatInstances names the first of instances with their workers, and with the services that servicesByVolume has for them.
func formatInstances(instances []*api.VolumeInstanceInfo, servicesByVolume map[string][]string) string {
	var descriptions []string
	for _, instance := range instances[:min(len(instances), maxNamedInstances)] {
		current, _ := instance.SplitCopies()
		description := api.FormatInstanceName(instance.Volume, instance.Number) + " on " + current.Worker
		if instance.Move != nil {
			description += " with an unfinished move"
		}
		if services := servicesByVolume[instance.Volume]; len(services) > 0 {
			description += " (" + strings.Join(services, ", ") + ")"
		}
		descriptions = append(descriptions, description)
	}
	if omittedCount := len(instances) - len(descriptions); omittedCount > 0 {
		descriptions = append(descriptions, fmt.Sprintf("and %d more", omittedCount))
	}
	return strings.Join(descriptions, ", ")
}

// checkRemainingVolumes ends a drain of workers. It fails if one of them keeps the data of a replicated service, whose next task could not
// start, and warns of the other data. A detached drain fails only for a move that it could not start.
func (d *volumeDrain) checkRemainingVolumes(ctx context.Context, conn *app.Connection, drain client.Outcome, workers []string, isDetached bool) error {
	instances, err := listInstancesOn(ctx, conn, workers)
	var volumes *api.QueryResult
	if err == nil && len(instances) > 0 {
		volumes, err = conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUMES})
	}
	if err != nil {
		return &app.CommandError{Outcome: drain, Err: fmt.Errorf("the drain applied, but the volumes of its workers cannot be read: %w", err)}
	}
	servicesByVolume := lo.SliceToMap(volumes.GetVolumes(), func(volume *api.VolumeInfo) (string, []string) { return volume.Definition.GetName(), volume.Services })
	needed, others := lo.FilterReject(instances, func(instance *api.VolumeInstanceInfo, _ int) bool {
		return instance.Number != 0 && len(servicesByVolume[instance.Volume]) > 0 && (!isDetached || d.isEnabled && instance.Move == nil)
	})
	moving, others := lo.FilterReject(others, func(instance *api.VolumeInstanceInfo, _ int) bool { return instance.Move != nil })
	if len(moving) > 0 {
		output.PrintLine(conn.Stderr, "Warning: keep the workers until `quorate volume ps` shows that this data has moved: %s", formatInstances(moving, servicesByVolume))
	}
	if len(others) > 0 {
		output.PrintLine(conn.Stderr, "Warning: the only copy of this data stays behind, until `quorate volume move` or `quorate volume rm`: %s",
			formatInstances(others, servicesByVolume))
	}
	if len(needed) == 0 {
		return nil
	}
	remedy := "repeat the command with --move-volumes, or remove the data that is no longer needed with `quorate volume rm`"
	if !slices.ContainsFunc(needed, func(instance *api.VolumeInstanceInfo) bool { return instance.Move == nil }) {
		remedy = "repeat the command once `quorate volume ps` shows that they have moved"
	} else if d.isEnabled {
		remedy = "see the warnings, and then repeat the command"
	}
	err = fmt.Errorf("the drain applied, but services need volumes that stay behind: %s; %s", formatInstances(needed, servicesByVolume), remedy)
	return &app.CommandError{Outcome: drain, Err: &app.ExitError{Code: app.ExitNotConverged, Err: err}}
}

// removeWorkers removes workers, and names the data that only their stores have.
func removeWorkers(ctx context.Context, conn *app.Connection, workers []string, isForced bool) error {
	instances, err := listInstancesOn(ctx, conn, workers)
	if err != nil {
		// The removal revokes keys, so it must not depend on a read.
		output.PrintLine(conn.Stderr, "Warning: the volumes of the workers cannot be read, so keep their disks until `quorate volume ps` shows none there: %s", err.Error())
	}
	err = conn.ExecuteAndPrint(ctx, workers, func(name string) *api.Operation {
		return &api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: name, Force: isForced}}}
	})
	if err == nil && len(instances) > 0 {
		output.PrintLine(conn.Stderr, "Warning: a removed worker has the only copy of this data, so keep its disk; a worker that joins with its store (--volumes-dir) "+
			"makes the data available again: %s", formatInstances(instances, nil))
	}
	return err
}
