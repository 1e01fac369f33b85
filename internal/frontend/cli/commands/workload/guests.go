package workload

import (
	"context"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/compose"
)

// readSharesFor returns the network shares, or none if no share can apply to services.
func readSharesFor(ctx context.Context, conn *app.Connection, cluster *api.ClusterInfo, services ...*api.ServiceSpec) ([]*api.NetworkShare, error) {
	if !slices.ContainsFunc(services, compose.MayBeGuest) {
		return nil, nil
	}
	return conn.ListNetworkShares(ctx, cluster)
}

// adaptStackToShares marks the guests of stack, and warns of their labels.
func adaptStackToShares(ctx context.Context, conn *app.Connection, stack *compose.Stack, cluster *api.ClusterInfo) error {
	shares, err := readSharesFor(ctx, conn, cluster, stack.Services...)
	if err != nil {
		return err
	}
	notices := stack.ApplyShares(shares)
	conn.PrintNotices(notices)
	stack.Notices = append(stack.Notices, notices...)
	return nil
}
