package app

import (
	"context"

	"github.com/quorate/quorate/api"
)

const networkSharesFeatureLevel = 5

// ListNetworkShares returns the shares that the key sees. A cluster at an earlier feature level has none.
func (c *Connection) ListNetworkShares(ctx context.Context, cluster *api.ClusterInfo) ([]*api.NetworkShare, error) {
	if cluster.GetFeatureLevel() < networkSharesFeatureLevel {
		return nil, nil
	}
	result, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_NETWORK_SHARES})
	return result.GetNetworkShares(), err
}
