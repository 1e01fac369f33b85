package cli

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
	"github.com/quorate/quorate/internal/frontend/apijson"
)

// newTaskListing returns the listing of `ps`. The caller fills regions, which maps workers to them, before it prints.
func newTaskListing(regions map[string]string) listing[*api.TaskInfo] {
	return listing[*api.TaskInfo]{
		headers: []any{"ID", "NAME", "IMAGE", "NODE", "DESIRED STATE", "CURRENT STATE", "RUNTIME", "MESSAGE", "CAUSE", "REPLACEMENT"},
		getRow: func(task *api.TaskInfo) []any {
			var id any = task.Id
			state := apijson.FormatEnum(task.State)
			if task.Id == 0 {
				id = noIdentifier
			} else {
				state += " " + formatAge(task.UpdatedAtMs)
			}
			return []any{
				id, formatTaskName(task.Service, task.Slot), task.Image, task.Worker, getDesiredState(task), state,
				task.Runtime.FormatName(), task.Message, task.FormatEndCause(), formatReplacement(task),
			}
		},
		filters: map[string]filterKey[*api.TaskInfo]{
			"id":            newTextFilter(strings.EqualFold, func(task *api.TaskInfo) string { return fmt.Sprint(task.Id) }),
			"name":          newTextFilter(strings.HasPrefix, func(task *api.TaskInfo) string { return formatTaskName(task.Service, task.Slot) }),
			"service":       newTextFilter(isEqual, (*api.TaskInfo).GetService),
			"node":          newTextFilter(strings.EqualFold, (*api.TaskInfo).GetWorker),
			"region":        newTextFilter(strings.EqualFold, func(task *api.TaskInfo) string { return regions[task.Worker] }),
			"desired-state": newChoiceFilter("accepted ready running shutdown", getDesiredState),
			"state": newChoiceFilter("pending assigned starting running stopping complete failed shutdown lost",
				func(task *api.TaskInfo) string { return apijson.FormatEnum(task.State) }),
		},
		fieldAliases: map[string]string{"Error": "Message"},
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
func (a *app) newTaskListCommand(use, summary string, checkArguments cobra.PositionalArgs, newQuery func(name string) *api.Query) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: checkArguments}
	regions := map[string]string{}
	printer := newTaskListing(regions).addFlags(a, command)
	showsDigests := command.Flags().Bool("no-trunc", false, "show the digests of images")
	var historyCount uint32
	if newQuery("name").Stack == "" {
		command.Flags().Uint32Var(&historyCount, "history", defaultPastTaskCount, "number of past tasks to show for each name")
	}
	addRedundantFlags(command, "no-resolve")
	command.RunE = a.withSession(func(ctx context.Context, s *session, names []string) error {
		queries := mapItems(removeDuplicates(names), newQuery)
		if len(queries) == 0 {
			if queries = []*api.Query{{Kind: api.QueryKind_QUERY_KIND_TASKS}}; !command.Flags().Changed("history") {
				historyCount = 0
			}
		}
		lists, historyErrors := make([][]*api.TaskInfo, len(queries)), make([]error, len(queries))
		var reads errgroup.Group
		reads.SetLimit(maxConcurrentListReads)
		if printer.hasFilter("region") {
			reads.Go(func() error { return s.readRegions(ctx, regions) })
		}
		for index, query := range queries {
			reads.Go(func() (err error) {
				lists[index], err = s.listTasksWithHistory(ctx, query, historyCount, func(err error) { historyErrors[index] = err })
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		if err := cmp.Or(historyErrors...); err != nil {
			printLine(a.stderr, "Warning: past tasks are missing from the list: %v", err)
		}
		tasks := slices.Concat(lists...)
		for _, task := range tasks {
			if !*showsDigests && !a.useJSON {
				task.Image = removeDigest(task.Image)
			}
		}
		return printer.printItems(tasks)
	})
	return command
}

func (s *session) readRegions(ctx context.Context, regions map[string]string) error {
	result, err := s.read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS})
	for _, node := range result.GetWorkers() {
		regions[getNodeName(node)] = node.GetSpec().GetRegion()
	}
	return err
}

// listTasksWithHistory returns the tasks of query, followed by the newest historyCount past tasks of its service or worker.
func (s *session) listTasksWithHistory(ctx context.Context, query *api.Query, historyCount uint32, onHistoryError func(error)) ([]*api.TaskInfo, error) {
	var past *api.QueryResult
	var historyRead errgroup.Group
	historyCtx, cancelHistory := context.WithCancelCause(ctx)
	defer cancelHistory(nil)
	if historyCount > 0 {
		historyRead.Go(func() (err error) {
			past, err = s.read(historyCtx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASK_HISTORY, Service: query.Service, Worker: query.Worker, Limit: historyCount})
			return err
		})
	}
	current, err := s.read(ctx, query)
	if err != nil {
		return nil, err
	}
	// The current tasks matter most while managers are down, which is when too few may hold the archive.
	timer := time.AfterFunc(pastTaskTimeout, func() {
		cancelHistory(fmt.Errorf("no verified answer within %v; `quorate task history` waits longer", pastTaskTimeout))
	})
	defer timer.Stop()
	historyErr := historyRead.Wait()
	// Feature level 1 has no task history, and rejects the query as invalid.
	if historyErr != nil && client.GetResultCode(historyErr) != api.ResultCode_RESULT_CODE_INVALID {
		onHistoryError(historyErr)
	}
	return mergePastTasks(current.Tasks, past.GetTasks()), nil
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
