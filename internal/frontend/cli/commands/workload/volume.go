package workload

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// NewVolumeCommand returns `quorate volume`.
func NewVolumeCommand(a *app.App) *cobra.Command {
	group := app.NewGroup("volume", "Manage volumes, which outlast their services",
		newVolumeListCommand(a),
		newInstanceListCommand(a),
		listing.NewInspectCommand(a, "inspect VOLUME...", "Show volumes, with their instances and copies, as JSON", inspectVolume),
		newVolumeSelectCommand(a),
		newVolumeMoveCommand(a),
		newVolumeRemoveCommand(a),
	)
	return app.SetCompletion(group, a.CompleteNames(api.QueryKind_QUERY_KIND_VOLUMES, func(result *api.QueryResult) []string {
		return lists.Map(result.GetVolumes(), getVolumeName)
	}))
}

func getVolumeName(volume *api.VolumeInfo) string { return volume.GetDefinition().GetName() }

func getInstanceName(instance *api.VolumeInstanceInfo) string {
	return api.FormatInstanceName(instance.Volume, instance.Number)
}

// requireVolumeObjects fails below feature level 5, whose managers would only report an unknown query or operation.
func requireVolumeObjects(ctx context.Context, conn *app.Connection) error {
	cluster, err := conn.GetCluster(ctx)
	if err == nil && cluster.GetFeatureLevel() < api.VolumeObjectsFeatureLevel {
		return fmt.Errorf("the cluster is at feature level %d, and this command needs `quorate feature-level %d`",
			cluster.GetFeatureLevel(), api.VolumeObjectsFeatureLevel)
	}
	return err
}

// readVolumes runs a query of volumes or instances.
func readVolumes(ctx context.Context, conn *app.Connection, query *api.Query) (*api.QueryResult, error) {
	if err := requireVolumeObjects(ctx, conn); err != nil {
		return nil, err
	}
	return conn.Read(ctx, query)
}

func getVolume(ctx context.Context, conn *app.Connection, name string) (*api.VolumeInfo, error) {
	result, err := readVolumes(ctx, conn, &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUMES, Volume: name})
	if err != nil {
		return nil, err
	}
	return app.GetOnlyItem(result.Volumes, "volume", name)
}

func inspectVolume(conn *app.Connection, ctx context.Context, name string) (output.Object, error) { //nolint:revive // It has the form of a method expression.
	volume, err := getVolume(ctx, conn, name)
	if err != nil {
		return nil, err
	}
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES, Volume: name})
	document := apijson.ConvertMessage(volume)
	document["instances"] = output.NewArray(result.GetVolumeInstances())
	return document, err
}

var volumeListing = listing.Definition[*api.VolumeInfo]{
	Headers: []any{"NAME", "KIND", "STATE", "INSTANCES", "WORKERS", "SERVICES"},
	GetRow: func(volume *api.VolumeInfo) []any {
		return []any{
			getVolumeName(volume), volume.GetDefinition().FormatKind(), volume.FormatState(), volume.InstanceCount,
			strings.Join(volume.Workers, ","), strings.Join(volume.Services, ","),
		}
	},
	Filters: map[string]listing.FilterKey[*api.VolumeInfo]{
		"name":  listing.NewTextFilter(strings.HasPrefix, getVolumeName),
		"stack": listing.NewTextFilter(listing.IsEqual, func(volume *api.VolumeInfo) string { return volume.GetDefinition().GetStack() }),
		"state": listing.NewChoiceFilter("creating lost ready unused", (*api.VolumeInfo).FormatState),
	},
}

func newVolumeListCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "ls", Aliases: []string{"list"}, Short: "List volumes", Args: cobra.NoArgs}
	printer, query := volumeListing.AddFlags(a, command), &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUMES}
	command.Flags().StringVar(&query.Service, "service", "", "only the volumes that this service mounts")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		result, err := readVolumes(ctx, conn, query)
		if err != nil {
			return err
		}
		return printer.PrintItems(result.Volumes)
	})
	return command
}

var instanceListing = listing.Definition[*api.VolumeInstanceInfo]{
	Headers: []any{"INSTANCE", "STATE", "NODE", "COPY", "OTHER COPIES", "TASKS", "MESSAGE"},
	GetRow: func(instance *api.VolumeInstanceInfo) []any {
		current, others := instance.SplitCopies()
		var copyID string
		if current != nil {
			copyID = api.FormatCopyID(current.Id)
		}
		return []any{
			getInstanceName(instance), apijson.FormatEnum(instance.State), current.GetWorker(), copyID,
			strings.Join(lists.Map(others, (*api.VolumeCopyInfo).FormatLocation), ", "), strings.Join(instance.Tasks, ","), instance.FormatMessage(),
		}
	},
	Filters: map[string]listing.FilterKey[*api.VolumeInstanceInfo]{
		"name":  listing.NewTextFilter(strings.HasPrefix, getInstanceName),
		"state": listing.NewChoiceFilter("creating lost ready", func(instance *api.VolumeInstanceInfo) string { return apijson.FormatEnum(instance.State) }),
	},
}

func newInstanceListCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "ps [VOLUME...]", Short: "List the instances of volumes, by default of all, with their copies and tasks"}
	printer := instanceListing.AddFlags(a, command)
	worker := command.Flags().String("node", "", "only the instances that have a copy on this worker")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		if len(names) == 0 {
			names = []string{""}
		}
		var instances []*api.VolumeInstanceInfo
		for _, name := range lists.RemoveDuplicates(names) {
			result, err := readVolumes(ctx, conn, &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES, Volume: name, Worker: *worker})
			if err != nil {
				return err
			}
			instances = append(instances, result.VolumeInstances...)
		}
		return printer.PrintItems(instances)
	})
	return command
}
