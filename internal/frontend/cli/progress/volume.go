package progress

import (
	"context"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// ObserveInstance follows an instance of volume until it is ready. The number 0 selects the unnumbered ones that are being created.
func ObserveInstance(conn *app.Connection, volume string, number uint32) Observer {
	name := api.FormatInstanceName(volume, number)
	return observeInstances(conn, volume, name, func(result *api.QueryResult) (observation, error) {
		for _, instance := range result.VolumeInstances {
			isLost := instance.State == api.InstanceState_INSTANCE_STATE_LOST
			if instance.Number == number && instance.State != api.InstanceState_INSTANCE_STATE_READY && (number != 0 || !isLost) {
				return observation{
					description: name + ": " + apijson.FormatEnum(instance.State), total: 1, remaining: 1, cause: instance.Message, isBlocked: instance.IsBlocked(),
				}, nil
			}
		}
		return observation{description: name + ": ready", completed: 1, total: 1, done: true}, nil
	})
}

// ObserveConversion follows the comparison of the workers' copies with a backup, which takes several blocks in a large cluster.
func ObserveConversion(conn *app.Connection) Observer {
	readNext := watchQuery(conn, &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER})
	return func(ctx context.Context) (observation, error) {
		result, err := readNext(ctx)
		if err != nil || result.GetCluster().GetVolumes().GetIsConverting() {
			return observation{description: "comparing the copies with the backup", total: 1, remaining: 1, hasDeadline: true}, err
		}
		return observation{description: "the copies are compared", completed: 1, total: 1, done: true}, nil
	}
}

// observeInstances passes each new listing of the instances of volume to describe. An error names instanceName.
func observeInstances(conn *app.Connection, volume, instanceName string, describe func(*api.QueryResult) (observation, error)) Observer {
	readNext := watchQuery(conn, &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES, Volume: volume})
	return func(ctx context.Context) (observation, error) {
		result, err := readNext(ctx)
		if err != nil {
			return observation{}, fmt.Errorf("the instance %s cannot be read: %w", instanceName, err)
		}
		return describe(result)
	}
}
