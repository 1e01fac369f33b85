package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// newTaskListing returns the listing of `ps`. The caller fills regions, which maps workers to them, before it prints.
func newTaskListing(regions map[string]string) listing.Definition[*api.TaskInfo] {
	return listing.Definition[*api.TaskInfo]{
		Headers: []any{"ID", "NAME", "IMAGE", "NODE", "DESIRED STATE", "CURRENT STATE", "RUNTIME", "VOLUMES", "MESSAGE", "CAUSE", "REPLACEMENT"},
		GetRow: func(task *api.TaskInfo) []any {
			var id any = task.Id
			state := apijson.FormatEnum(task.State)
			if task.Id == 0 {
				id = listing.NoIdentifier
			} else {
				state += " " + output.FormatAge(task.UpdatedAtMs)
			}
			return []any{
				id, formatTaskName(task.Service, task.Slot), task.Image, task.Worker, getDesiredState(task), state,
				task.Runtime.FormatName(), strings.Join(task.VolumeInstances, ","), task.Message, task.FormatEndCause(), formatReplacement(task),
			}
		},
		Filters: map[string]listing.FilterKey[*api.TaskInfo]{
			"id":            listing.NewTextFilter(strings.EqualFold, func(task *api.TaskInfo) string { return fmt.Sprint(task.Id) }),
			"name":          listing.NewTextFilter(strings.HasPrefix, func(task *api.TaskInfo) string { return formatTaskName(task.Service, task.Slot) }),
			"service":       listing.NewTextFilter(listing.IsEqual, (*api.TaskInfo).GetService),
			"node":          listing.NewTextFilter(strings.EqualFold, (*api.TaskInfo).GetWorker),
			"region":        listing.NewTextFilter(strings.EqualFold, func(task *api.TaskInfo) string { return regions[task.Worker] }),
			"desired-state": listing.NewChoiceFilter("accepted ready running shutdown", getDesiredState),
			"state": listing.NewChoiceFilter("pending assigned starting running stopping complete failed shutdown lost",
				func(task *api.TaskInfo) string { return apijson.FormatEnum(task.State) }),
		},
		FieldAliases: map[string]string{"Error": "Message"},
	}
}

func formatTaskName(service string, slot uint32) string { return fmt.Sprintf("%s.%d", service, slot) }

func formatReplacement(task *api.TaskInfo) string {
	if end := task.GetEnd(); end.GetReplacementId() != 0 {
		return fmt.Sprintf("%d on %s", end.ReplacementId, end.ReplacementWorker)
	}
	return ""
}

func getDesiredState(task *api.TaskInfo) string {
	switch task.State {
	case api.TaskState_TASK_STATE_PENDING, api.TaskState_TASK_STATE_ASSIGNED, api.TaskState_TASK_STATE_STARTING, api.TaskState_TASK_STATE_RUNNING:
		return "running"
	case api.TaskState_TASK_STATE_LOST:
		if task.Assigned {
			return "running"
		}
	default:
	}
	return "shutdown"
}

// newTaskListCommand returns a `ps` command that lists the tasks of newQuery for each argument, or all tasks
// if there is none. A named service or worker also gets its recent past tasks.
func newTaskListCommand(a *app.App, use, summary string, checkArguments cobra.PositionalArgs, newQuery func(name string) *api.Query) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: checkArguments}
	regions := map[string]string{}
	printer := newTaskListing(regions).AddFlags(a, command)
	showsDigests := command.Flags().Bool("no-trunc", false, "show the digests of images")
	var historyCount uint32
	if newQuery("name").Stack == "" {
		command.Flags().Uint32Var(&historyCount, "history", defaultPastTaskCount, "number of past tasks to show for each name")
	}
	listing.AddRedundantFlags(command, "no-resolve")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		queries := lists.Map(lists.RemoveDuplicates(names), newQuery)
		if len(queries) == 0 {
			if queries = []*api.Query{{Kind: api.QueryKind_QUERY_KIND_TASKS}}; !command.Flags().Changed("history") {
				historyCount = 0
			}
		}
		lists, historyErrors := make([][]*api.TaskInfo, len(queries)), make([]error, len(queries))
		var reads errgroup.Group
		reads.SetLimit(maxConcurrentListReads)
		if printer.HasFilter("region") {
			reads.Go(func() error { return readRegions(ctx, conn, regions) })
		}
		for index, query := range queries {
			reads.Go(func() (err error) {
				lists[index], err = listTasksWithHistory(ctx, conn, query, historyCount, func(err error) { historyErrors[index] = err })
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		if err := cmp.Or(historyErrors...); err != nil {
			output.PrintLine(a.Stderr, "Warning: past tasks are missing from the list: %v", err)
		}
		tasks := slices.Concat(lists...)
		for _, task := range tasks {
			if !*showsDigests && !a.UseJSON {
				task.Image = removeDigest(task.Image)
			}
		}
		return printer.PrintItems(tasks)
	})
	return command
}

func readRegions(ctx context.Context, conn *app.Connection, regions map[string]string) error {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS})
	for _, node := range result.GetWorkers() {
		regions[output.GetNodeName(node)] = node.GetSpec().GetRegion()
	}
	return err
}

// listTasksWithHistory returns the tasks of query, followed by the newest historyCount past tasks of its service or worker.
func listTasksWithHistory(
	ctx context.Context, conn *app.Connection, query *api.Query, historyCount uint32, onHistoryError func(error),
) ([]*api.TaskInfo, error) {
	var past *api.QueryResult
	var historyRead errgroup.Group
	historyCtx, cancelHistory := context.WithCancelCause(ctx)
	defer cancelHistory(nil)
	if historyCount > 0 {
		historyRead.Go(func() (err error) {
			past, err = conn.Read(historyCtx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASK_HISTORY, Service: query.Service, Worker: query.Worker, Limit: historyCount})
			return err
		})
	}
	current, err := conn.Read(ctx, query)
	if err != nil {
		return nil, err
	}
	// The current tasks matter most while managers are down, which is when too few may hold the archive.
	timer := time.AfterFunc(pastTaskTimeout, func() {
		cancelHistory(fmt.Errorf("no verified response within %v; `quorate task history` waits longer", pastTaskTimeout))
	})
	defer timer.Stop()
	historyErr := historyRead.Wait()
	if historyErr == nil && query.Service != "" {
		// current has the stopping tasks of the service that has the name now.
		earlierTasks := slices.DeleteFunc(slices.Clone(past.GetTasks()), func(task *api.TaskInfo) bool {
			return len(current.Services) == 1 && task.UpdatedAtMs > current.Services[0].CreatedAtMs
		})
		historyErr = readStatesOfRemovedTasks(historyCtx, conn, earlierTasks)
	}
	// Feature level 1 has no task history, and rejects the query as invalid.
	if historyErr != nil && client.GetResultCode(historyErr) != api.ResultCode_RESULT_CODE_INVALID {
		onHistoryError(historyErr)
	}
	return mergePastTasks(current.Tasks, past.GetTasks()), nil
}

// readStatesOfRemovedTasks corrects the states of the tasks in past that are still stopping. After the removal of their service,
// a query by name finds only a new service of that name, so it reads the tasks of their workers.
func readStatesOfRemovedTasks(ctx context.Context, conn *app.Connection, past []*api.TaskInfo) error {
	tasksByWorker := map[string]map[uint64]*api.TaskInfo{}
	for _, task := range past {
		if task.State == api.TaskState_TASK_STATE_SHUTDOWN {
			if tasksByWorker[task.Worker] == nil {
				tasksByWorker[task.Worker] = map[uint64]*api.TaskInfo{}
			}
			tasksByWorker[task.Worker][task.Id] = task
		}
	}
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentListReads)
	for worker, tasksByID := range tasksByWorker {
		reads.Go(func() error {
			result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Worker: worker})
			for _, live := range result.GetTasks() {
				if task := tasksByID[live.Id]; task != nil && !live.Assigned {
					task.State = live.State
				}
			}
			if client.GetResultCode(err) == api.ResultCode_RESULT_CODE_NOT_FOUND {
				// The worker has been removed too.
				return nil
			}
			return err
		})
	}
	return reads.Wait()
}

// mergePastTasks lists each task once. One that is still stopping keeps that state, and gets its cause and replacement.
func mergePastTasks(current, past []*api.TaskInfo) []*api.TaskInfo {
	pastByID := map[uint64]*api.TaskInfo{}
	for _, task := range past {
		pastByID[task.Id] = task
	}
	var olderExits []*api.TaskInfo
	current = slices.DeleteFunc(current, func(task *api.TaskInfo) bool {
		ended := pastByID[task.Id]
		switch {
		case task.State == api.TaskState_TASK_STATE_COMPLETE || task.State == api.TaskState_TASK_STATE_FAILED:
			if ended == nil && len(past) > 0 {
				olderExits = append(olderExits, task)
				return true
			}
		case ended != nil && !task.Assigned:
			ended.State = task.State
		}
		if ended != nil {
			ended.Image = task.Image
		}
		return ended != nil
	})
	slices.Reverse(olderExits)
	return slices.Concat(current, past, olderExits)
}
