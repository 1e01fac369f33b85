package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// Read returns the result of query. It reflects every command that was acknowledged before the call.
//
// Read merges pages, which are all of one state, until the end or until it has query.Limit items.
// The result is that of a state no newer than height, and no older than any acknowledged command. A query that the
// cluster rejects gives a *RejectedError with its height, and one without a verified response an error that matches
// ErrRefused.
func (c *Client) Read(ctx context.Context, query *api.Query) (result *api.QueryResult, height uint64, err error) {
	return c.readFrom(ctx, query, c.readFreshPage)
}

// firstPageReader reads the first page of query, and so chooses the state of a read.
type firstPageReader func(ctx context.Context, current *epoch, query *api.Query) (page, error)

// readFrom returns the result that starts with readFirstPage, or a fresh one if that state is no longer served.
func (c *Client) readFrom(ctx context.Context, query *api.Query, readFirstPage firstPageReader) (result *api.QueryResult, height uint64, err error) {
	err = c.retryInEpoch(ctx, func(ctx context.Context, current *epoch) (err error) {
		result, height, err = c.readPages(ctx, current, query, readFirstPage)
		readFirstPage = c.readFreshPage
		return err
	})
	return result, height, err
}

// retryInEpoch calls attempt with a context that ends with the epoch. It calls it again after a reconfiguration, so that no
// reply of the old set counts, and after the managers have discarded the height that attempt was reading.
func (c *Client) retryInEpoch(ctx context.Context, attempt func(context.Context, *epoch) error) error {
	for attemptCount := 1; ; attemptCount++ {
		current, err := c.waitForEpoch(ctx, 0)
		if err != nil {
			return err
		}
		epochCtx, cancel := current.bindContext(ctx)
		err = attempt(epochCtx, current)
		cancel()
		// Each reconfiguration is certified, so a faulty manager cannot repeat it.
		if !errors.Is(err, errEpochEnded) && (!errors.Is(err, errHeightUnavailable) || attemptCount >= maxAttempts) {
			return err
		}
	}
}

func (c *Client) readPages(ctx context.Context, current *epoch, query *api.Query, readFirstPage firstPageReader) (*api.QueryResult, uint64, error) {
	query = query.CloneVT()
	if query == nil {
		return nil, 0, errors.New("the query is nil")
	}
	result := &api.QueryResult{}
	limit := int(query.Limit)
	for page, err := readFirstPage(ctx, current, query); ; page, err = c.readPage(ctx, current, query, page.height) {
		if err != nil {
			return nil, 0, err
		}
		// Decoding appends to the repeated fields.
		result.NextPageToken = nil
		if err := result.UnmarshalVT(page.body); err != nil {
			return nil, 0, fmt.Errorf("decode the query result: %w", err)
		}
		if result.Code != api.ResultCode_RESULT_CODE_APPLIED {
			err := c.newQueryError(result)
			if errors.Is(err, ErrRefused) {
				return nil, 0, err
			}
			return nil, page.height, err
		}
		if err := checkEventFilters(query, result.Events); err != nil {
			return nil, page.height, err
		}
		itemCount := countItems(query.Kind, result)
		if len(result.NextPageToken) == 0 || limit > 0 && itemCount >= limit {
			return result, page.height, nil
		}
		query.PageToken = result.NextPageToken
		// The limit of an event query selects the range that all its pages share.
		if limit > 0 && query.Kind != api.QueryKind_QUERY_KIND_EVENTS {
			query.Limit = uint32(limit - itemCount)
		}
	}
}

// countItems returns the length of the list that a query of kind pages through.
func countItems(kind api.QueryKind, result *api.QueryResult) int {
	if kind == api.QueryKind_QUERY_KIND_SERVICES {
		return len(result.Services)
	}
	return len(result.Tasks) + len(result.Workers) + len(result.Operators) + len(result.JoinTokens) +
		len(result.Secrets) + len(result.Events) + len(result.Endpoints) + len(result.Grants) + len(result.Proposals) +
		len(result.Volumes) + len(result.VolumeInstances) + len(result.Tombstones) + len(result.NetworkShares)
}

// GetCluster returns the manager set, the cluster time and a summary of the fleet.
func (c *Client) GetCluster(ctx context.Context) (*api.ClusterInfo, error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER})
	if err == nil && result.Cluster == nil {
		return nil, errors.New("the query result lacks the cluster")
	}
	return result.GetCluster(), err
}

// ListServices returns the services of stack, or all if it is empty.
func (c *Client) ListServices(ctx context.Context, stack string) ([]*api.ServiceInfo, error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Stack: stack})
	return result.GetServices(), err
}

// GetService returns a service with its revisions.
func (c *Client) GetService(ctx context.Context, name string) (*api.ServiceInfo, error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name, OmitTasks: true})
	if err != nil {
		return nil, err
	}
	if len(result.Services) == 0 {
		return nil, fmt.Errorf("the query result lacks service %q", name)
	}
	return result.Services[0], nil
}

// ListTasks returns the tasks of service, or all if it is empty.
func (c *Client) ListTasks(ctx context.Context, service string) ([]*api.TaskInfo, error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: service})
	return result.GetTasks(), err
}

// ListPastTasks returns the newest limit tasks that have ended, newest first, each with the reason and its replacement in
// End. An empty service or worker selects all, and limit 0 means api.DefaultPastTaskCount. It needs feature level 2.
func (c *Client) ListPastTasks(ctx context.Context, service, worker string, limit uint32) ([]*api.TaskInfo, error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASK_HISTORY, Service: service, Worker: worker, Limit: limit})
	return result.GetTasks(), err
}

// GetTaskHistory is ListPastTasks for the task with taskID, if it has ended, and for the task that it replaced, if any.
func (c *Client) GetTaskHistory(ctx context.Context, taskID uint64) ([]*api.TaskInfo, error) {
	if taskID == 0 {
		return nil, errors.New("taskID is 0, which names no task")
	}
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASK_HISTORY, TaskId: taskID})
	return result.GetTasks(), err
}

// ListWorkers returns all workers.
func (c *Client) ListWorkers(ctx context.Context) ([]*api.WorkerInfo, error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS})
	return result.GetWorkers(), err
}

// ListEndpoints returns the running, healthy tasks of service, or of all services if it is empty.
func (c *Client) ListEndpoints(ctx context.Context, service string) ([]*api.Endpoint, error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_ENDPOINTS, Service: service})
	return result.GetEndpoints(), err
}

// GetCommandResult returns the result of the command id. The cluster keeps a result until its session acknowledges it
// or expires. RESULT_CODE_NOT_FOUND therefore does not show that the command failed.
func (c *Client) GetCommandResult(ctx context.Context, id certificate.Hash) (*api.Result, error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_COMMAND, CommandId: id[:]})
	if err == nil && result.CommandResult == nil {
		return nil, fmt.Errorf("the query result lacks the result of command %s", id)
	}
	return result.GetCommandResult(), err
}
