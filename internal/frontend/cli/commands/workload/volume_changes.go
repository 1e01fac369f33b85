package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
)

var copyIDValue = flagvalue.Type[uint64]{Name: "id", Parse: api.ParseCopyID}

// parseInstanceName reverses api.FormatInstanceName. The name of a volume may contain slashes.
func parseInstanceName(name string) (volume string, number uint32, err error) {
	separator := strings.LastIndex(name, "/")
	number, _ = flagvalue.ParseCount(name[separator+1:])
	if separator < 1 || name != api.FormatInstanceName(name[:separator], number) {
		return "", 0, fmt.Errorf("argument %q is not VOLUME/NUMBER or VOLUME/unnumbered, as in the column INSTANCE of `quorate volume ps`", name)
	}
	return name[:separator], number, nil
}

func newVolumeSelectCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "select VOLUME/INSTANCE --copy ID",
		Short: "Choose which existing copy has the data of an instance",
		Long: "Choose which existing copy has the data of an instance, and restart the tasks that mount another. No copy is deleted.\n" +
			"`quorate volume ps` lists the copies. Selecting that of an unnumbered instance gives it the number.",
		Example: "  quorate volume select shop_data/1 --copy 4f1c09a2b7d3e865",
	}
	selection, wait := &api.SelectVolume{}, progress.AddFlags(command)
	copyIDValue.Bind(command.Flags(), "copy", "the copy", func(id uint64) { selection.CopyId = id })
	app.RequireFlags(command, "copy")
	command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, names []string) (err error) {
		selection.Volume, selection.Instance, err = parseInstanceName(names[0])
		return err
	})
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		return changeInstance(ctx, conn, wait, selection.Volume, selection.Instance, &api.Operation{Kind: &api.Operation_SelectVolume{SelectVolume: selection}})
	})
	return command
}

// addMoveFlags defines the flags of `service move`. The result checks them.
func addMoveFlags(command *cobra.Command, worker *string) cobra.PositionalArgs {
	command.Flags().StringVar(worker, "to", "", "the new worker (default: the scheduler's choice)")
	isConfirmed := command.Flags().Bool("without-data", false, "confirm that the data stays behind")
	return func(*cobra.Command, []string) error {
		if !*isConfirmed {
			return errors.New("this command leaves the data of local volumes behind; confirm that with --without-data, or move it with `quorate volume move`")
		}
		return nil
	}
}

// changeInstance executes operation, and waits until the instance is ready and the tasks that mounted it run again.
func changeInstance(ctx context.Context, conn *app.Connection, wait *progress.Options, volume string, number uint32, operation *api.Operation) error {
	if err := requireVolumeObjects(ctx, conn); err != nil {
		return err
	}
	replicaNames := listReplicaNames(ctx, conn, wait, volume, number)
	outcome, err := conn.Execute(ctx, operation)
	if err != nil {
		return err
	}
	if move := operation.GetMoveVolume(); move != nil && !move.WithoutData && !move.Cancel {
		if err := progress.WaitForGoals(ctx, conn, wait, outcome, progress.ObserveMove(conn, volume, number)); err != nil {
			return err
		}
	}
	observers := []progress.Observer{progress.ObserveInstance(conn, volume, number)}
	// The command has applied, so a failed read only shortens the wait. The first observer reports its cause.
	if info, err := getVolume(ctx, conn, volume); err == nil && len(info.Services) > 0 && info.InstanceCount == 1 {
		observers = append(observers, progress.ObserveEach(conn, info.Services, progress.ObserveScale(nil))...)
	} else {
		// With several instances, a service may wait for one that this command does not concern.
		observers = append(observers, progress.ObserveReplicas(conn, append(replicaNames, listReplicaNames(ctx, conn, wait, volume, number)...))...)
	}
	if err := progress.WaitForGoals(ctx, conn, wait, outcome, observers...); err != nil {
		return err
	}
	return conn.PrintOutcome(outcome, api.FormatInstanceName(volume, number))
}

// listReplicaNames returns the tasks that mount an instance, for a command that waits for them. It returns none if the read fails, because the
// command or the wait for the instance then reports the cause.
func listReplicaNames(ctx context.Context, conn *app.Connection, wait *progress.Options, volume string, number uint32) (names []string) {
	if wait.Detach {
		return nil
	}
	result, _ := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES, Volume: volume})
	return collectReplicaNames(result.GetVolumeInstances(), []*api.MoveVolume{{Volume: volume, Instance: number}})
}

// collectReplicaNames returns the tasks of those of instances that one of moves names.
func collectReplicaNames(instances []*api.VolumeInstanceInfo, moves []*api.MoveVolume) (names []string) {
	for _, instance := range instances {
		if slices.ContainsFunc(moves, func(move *api.MoveVolume) bool {
			return move.Volume == instance.Volume && move.Instance == instance.Number
		}) {
			names = append(names, instance.Tasks...)
		}
	}
	return names
}

func newVolumeRemoveCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use: "rm VOLUME[/INSTANCE]...", Aliases: []string{"remove"}, Args: cobra.MinimumNArgs(1),
		Short: "Remove unused volumes, instances or copies, and delete their data",
		Long: "Remove unused volumes, instances or copies, and delete their data. Host paths, external, shared and adopted volumes keep\n" +
			"theirs, as does the volume of a plugin while another worker may use it. `docker volume rm` on the worker deletes those.",
		Example: "  quorate volume rm shop_data\n  quorate volume rm shop_data/3\n" +
			"  quorate volume rm shop_data --copy 4f1c09a2b7d3e865",
	}
	var copyID uint64
	var instance *uint32
	copyIDValue.Bind(command.Flags(), "copy", "remove only this copy, which no numbered instance may use", func(id uint64) { copyID = id })
	flagvalue.Type[uint32]{Name: "number|all", Parse: parseInstanceChoice}.Bind(command.Flags(), "instance",
		"the instance to remove; each argument is then the name of a volume, even if it ends with /NUMBER", func(number uint32) { instance = &number })
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) (err error) {
		if err := requireVolumeObjects(ctx, conn); err != nil {
			return err
		}
		removals := map[string]*api.RemoveVolume{}
		for _, name := range names {
			if instance != nil {
				removals[name] = &api.RemoveVolume{Volume: name, Instance: *instance, CopyId: copyID}
			} else if removals[name], err = resolveRemoval(name, copyID, func(volume string) (bool, error) { return hasVolume(ctx, conn, volume) }); err != nil {
				return err
			}
		}
		return conn.ExecuteAndPrint(ctx, lists.RemoveDuplicates(slices.Clone(names)), func(name string) *api.Operation {
			return &api.Operation{Kind: &api.Operation_RemoveVolume{RemoveVolume: removals[name]}}
		})
	})
	return command
}

// parseInstanceChoice returns 0 for all.
func parseInstanceChoice(text string) (uint32, error) {
	number, err := flagvalue.ParseCount(text)
	if (err != nil || number == 0) && text != "all" {
		return 0, errors.New("expected all, or a number from 1")
	}
	return number, nil
}

func hasVolume(ctx context.Context, conn *app.Connection, name string) (bool, error) {
	_, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUMES, Volume: name})
	if client.GetResultCode(err) == api.ResultCode_RESULT_CODE_NOT_FOUND {
		return false, nil
	}
	return err == nil, err
}

// resolveRemoval decides whether name is that of a volume or of an instance. The volume of a host path, such as
// shop:/srv/disk/1, can look like an instance.
func resolveRemoval(name string, copyID uint64, hasVolume func(name string) (bool, error)) (*api.RemoveVolume, error) {
	whole := &api.RemoveVolume{Volume: name, CopyId: copyID}
	volume, number, err := parseInstanceName(name)
	if err != nil {
		return whole, nil //nolint:nilerr // name is that of a volume.
	}
	isVolume, err := hasVolume(name)
	if err != nil {
		return nil, err
	}
	if isVolume {
		if isInstance, err := hasVolume(volume); err != nil || !isInstance {
			return whole, err
		}
		return nil, app.NewUsageError("%q is a volume, and may be an instance of the volume %q: give the volume's name with --instance all or --instance NUMBER",
			name, volume)
	}
	if number == 0 && copyID == 0 {
		// The operation would remove the whole volume.
		return nil, app.NewUsageError("an unnumbered instance is removed by its copy: add --copy ID, which `quorate volume ps %s` lists", volume)
	}
	return &api.RemoveVolume{Volume: volume, Instance: number, CopyId: copyID}, nil
}
