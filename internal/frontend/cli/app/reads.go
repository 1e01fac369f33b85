package app

import (
	"context"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
)

// NewWorkerTasksQuery returns the query of the tasks on the worker name.
func NewWorkerTasksQuery(name string) *api.Query {
	return &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Worker: name}
}

// GetWorker reads the worker name.
func (conn *Connection) GetWorker(ctx context.Context, name string) (*api.WorkerInfo, error) {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS, Worker: name})
	if err != nil {
		return nil, err
	}
	return GetOnlyItem(result.Workers, "worker", name)
}

// GetService reads a service without its tasks.
func (conn *Connection) GetService(ctx context.Context, name string) (*api.ServiceInfo, error) {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name, OmitTasks: true})
	if err != nil {
		return nil, err
	}
	return GetOnlyItem(result.Services, "service", name)
}

// Read runs a verified read within --timeout.
func (conn *Connection) Read(ctx context.Context, query *api.Query) (*api.QueryResult, error) {
	ctx, cancel := context.WithTimeout(ctx, conn.Timeout)
	defer cancel()
	result, _, err := conn.Client.Read(ctx, query)
	if cluster := result.GetCluster(); cluster != nil {
		conn.featureLevel.Store(cluster.FeatureLevel)
	}
	return result, err
}

// GetOnlyItem returns the item that a query for one name found.
func GetOnlyItem[M any](items []M, kind, name string) (M, error) {
	if len(items) != 1 || name == "" {
		var zero M
		return zero, &client.RejectedError{Code: api.ResultCode_RESULT_CODE_NOT_FOUND, Message: fmt.Sprintf("%s %q does not exist", kind, name)}
	}
	return items[0], nil
}

// GetCluster reads the summary of the cluster.
func (conn *Connection) GetCluster(ctx context.Context) (*api.ClusterInfo, error) {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER})
	return result.GetCluster(), err
}

// GetSecret reads the description of the secret name.
func (conn *Connection) GetSecret(ctx context.Context, name string) (*api.SecretInfo, error) {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS, Secret: name})
	if err != nil {
		return nil, err
	}
	return GetOnlyItem(result.Secrets, "secret", name)
}
