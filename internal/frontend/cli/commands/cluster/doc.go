// Package cluster implements the commands that create, run and repair a cluster: dev, init, manager, worker, backup and feature-level.
package cluster
