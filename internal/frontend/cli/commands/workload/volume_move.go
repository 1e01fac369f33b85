package workload

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/docker/go-units"
	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
)

func bindBandwidthFlag(command *cobra.Command, limit *uint64) {
	flagvalue.Type[uint64]{Name: "bytes", Parse: func(text string) (uint64, error) {
		size, err := units.RAMInBytes(strings.TrimSuffix(text, "/s"))
		if err != nil || size < 0 {
			return 0, errors.New("expected bytes per second, such as 50M or 1.5GiB")
		}
		return uint64(size), nil
	}}.Bind(command.Flags(), "bandwidth", "the bytes per second that each move may send, such as 50M (default: no limit)", func(value uint64) { *limit = value })
}

func newVolumeMoveCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "move VOLUME/INSTANCE",
		Short: "Move an instance with its data to another worker",
		Long: "Move an instance, and all that a replica mounts together with it, to another worker. The tasks keep running while the data is copied,\n" +
			"and stop only for the last changes. Repeat the command to follow a move again, or to change its --bandwidth.\n" +
			"The old copies remain until `quorate volume rm --copy`, and `quorate volume select` returns to them.",
		Example: "  quorate volume move shop_data/1 --to worker2 --bandwidth 50M\n  quorate volume move shop_data/1 --cancel\n" +
			"  quorate volume move shop_data/1 --without-data",
	}
	move, wait, flags := &api.MoveVolume{}, progress.AddFlags(command), command.Flags()
	flags.StringVar(&move.Worker, "to", "", "the new worker (default: the scheduler's choice)")
	flags.BoolVar(&move.WithoutData, "without-data", false, "start with an empty copy, and leave the data behind")
	flags.BoolVar(&move.Cancel, "cancel", false, "end the move, and keep the instance where it is")
	bindBandwidthFlag(command, &move.BandwidthLimit)
	command.MarkFlagsMutuallyExclusive("cancel", "without-data", "bandwidth")
	command.MarkFlagsMutuallyExclusive("cancel", "to")
	command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, names []string) (err error) {
		move.Volume, move.Instance, err = parseInstanceName(names[0])
		return err
	})
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		if !move.WithoutData && !move.Cancel && !flags.Changed("bandwidth") {
			instances, err := readVolumes(ctx, conn, &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES, Volume: move.Volume})
			if err != nil {
				return err
			}
			keepBandwidthLimit(move, instances.VolumeInstances)
		}
		return changeInstance(ctx, conn, wait, move.Volume, move.Instance, &api.Operation{Kind: &api.Operation_MoveVolume{MoveVolume: move}})
	})
	return command
}

// keepBandwidthLimit gives move the limit that its instance has if that is moving already.
func keepBandwidthLimit(move *api.MoveVolume, instances []*api.VolumeInstanceInfo) {
	for _, instance := range instances {
		if instance.Volume == move.Volume && instance.Number == move.Instance {
			move.BandwidthLimit = instance.GetMove().GetBandwidthLimit()
		}
	}
}

// volumeDrain is the part of `node drain` that moves volumes.
type volumeDrain struct {
	command        *cobra.Command
	isEnabled      bool
	bandwidthLimit uint64
}

func (d *volumeDrain) addFlags(command *cobra.Command) {
	d.command = command
	command.Flags().BoolVar(&d.isEnabled, "move-volumes", false, "also move the local volumes, with their data")
	bindBandwidthFlag(command, &d.bandwidthLimit)
}

// checkOptions precedes the drain.
func (d *volumeDrain) checkOptions(ctx context.Context, conn *app.Connection) error {
	switch {
	case d.isEnabled:
		return requireVolumeObjects(ctx, conn)
	case d.bandwidthLimit != 0:
		return app.NewUsageError("--bandwidth needs --move-volumes")
	}
	return nil
}

// moveVolumes moves the instances off the drained workers, and waits until their replicas run. It continues after a rejection, which
// checkRemainingVolumes judges.
func (d *volumeDrain) moveVolumes(ctx context.Context, conn *app.Connection, wait *progress.Options, drain client.Outcome, workers []string) error {
	if !d.isEnabled {
		return nil
	}
	var accepted []*api.MoveVolume
	var replicaNames []string
	for _, worker := range workers {
		instances, err := readDrainedInstances(ctx, conn, worker)
		if err != nil {
			return err
		}
		for _, move := range client.PlanVolumeDrain(instances, worker) {
			if move.BandwidthLimit = d.bandwidthLimit; !d.command.Flags().Changed("bandwidth") {
				keepBandwidthLimit(move, instances)
			}
			_, err := conn.Execute(ctx, &api.Operation{Kind: &api.Operation_MoveVolume{MoveVolume: move}})
			if _, isRejected := errors.AsType[*client.RejectedError](err); isRejected {
				output.PrintLine(conn.Stderr, "Warning: %s stays on worker %s: %s", api.FormatInstanceName(move.Volume, move.Instance), worker, err.Error())
			} else if err != nil {
				return err
			} else {
				accepted = append(accepted, move)
			}
		}
		replicaNames = append(replicaNames, collectReplicaNames(instances, accepted)...)
	}
	observers := lists.Map(accepted, func(move *api.MoveVolume) progress.Observer {
		return progress.ObserveMove(conn, move.Volume, move.Instance)
	})
	if err := progress.WaitForGoals(ctx, conn, wait, drain, observers...); err != nil || wait.Detach {
		return err
	}
	for _, worker := range workers {
		// A replica may have had no task at the first read.
		instances, err := readDrainedInstances(ctx, conn, worker)
		if err != nil {
			return err
		}
		replicaNames = append(replicaNames, collectReplicaNames(instances, accepted)...)
	}
	return progress.WaitForGoals(ctx, conn, wait, drain, progress.ObserveReplicas(conn, replicaNames)...)
}

// readDrainedInstances returns the instances with a current or an earlier copy on worker.
func readDrainedInstances(ctx context.Context, conn *app.Connection, worker string) ([]*api.VolumeInstanceInfo, error) {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES, Worker: worker})
	if err != nil {
		return nil, fmt.Errorf("the drain applied, but the volumes of worker %s cannot be read: %w", worker, err)
	}
	return result.VolumeInstances, nil
}
