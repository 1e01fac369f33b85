package workload

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

// absentManagerAgeMs is the age of a manager's newest report above which the cluster no longer counts that report.
const absentManagerAgeMs = 5000

// newNodeListCommand returns `quorate node ls`.
func newNodeListCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "ls", Aliases: []string{"list"}, Short: "List workers", Args: cobra.NoArgs}
	printer := nodeListing.AddFlags(a, command)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS})
		if err != nil {
			return err
		}
		cluster, err := conn.GetCluster(ctx)
		if err != nil {
			return err
		}
		if warning := describeUncheckedLeases(cluster); warning != "" && len(result.Workers) > 0 {
			output.PrintLine(a.Stderr, "Warning: %s", warning)
		}
		return printer.PrintItems(result.Workers)
	})
	return command
}

// describeUncheckedLeases returns a warning if a manager of cluster is absent, and otherwise "". The cluster then does not
// mark a worker that misses one more manager, because a faulty manager could exclude any worker that way.
func describeUncheckedLeases(cluster *api.ClusterInfo) string {
	for index, reporter := range cluster.GetReporters() {
		if cluster.TimeMs-reporter.ReportedAtMs > absentManagerAgeMs {
			return fmt.Sprintf("manager %q is not reporting, so a worker that cannot reach one of the other three is listed as ready but starts no task; "+
				"its /readyz shows that, and 'quorate node drain' moves its tasks", cluster.Managers.Managers[index].Name)
		}
	}
	return ""
}
