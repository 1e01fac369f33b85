package client

import "context"

// BeginReplacementAtLevel3 runs the first step of ReplaceManager as it runs on a cluster of feature level 3.
func (c *Client) BeginReplacementAtLevel3(ctx context.Context, options ReplaceOptions) error {
	cluster, err := c.GetCluster(ctx)
	if err != nil {
		return err
	}
	cluster.FeatureLevel, options.Progress = 3, func(string) {}
	return (&replacement{ReplaceOptions: options, client: c, epoch: c.getEpoch()}).begin(ctx, cluster)
}
