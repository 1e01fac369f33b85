package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// clusterContext is the part of a State that every controller uses: the clock, the membership and the fleet.
type clusterContext struct {
	// header is the only message that is modified in place: fork copies it.
	header     *statepb.StateHeader
	membership *statepb.Membership
	// managers is membership.Managers, validated.
	managers *certificate.Managers
	// orchestrator holds the services, tasks and workers.
	orchestrator *orchestrator.Orchestrator
	// networkShares is empty below feature level 5.
	networkShares query.NetworkShares
}

func (c *clusterContext) fork() clusterContext {
	fork := *c
	fork.header, fork.orchestrator = c.header.CloneVT(), c.orchestrator.Fork()
	fork.networkShares = c.networkShares.Fork()
	return fork
}

// Height returns the height of the last executed block.
func (c *clusterContext) Height() uint64 { return c.header.Height }

// TimeMs returns cluster time, which is 0 until two managers have reported their clocks.
func (c *clusterContext) TimeMs() int64 { return c.header.TimeMs }

// ClusterID returns the ID of the state's cluster.
func (c *clusterContext) ClusterID() certificate.Hash { return c.managers.ClusterID() }

// Managers returns the manager set of the state's epoch.
func (c *clusterContext) Managers() *api.ManagerSet { return c.membership.Managers }

// Replacement returns the manager replacement in progress, or nil. It ends with EnterEpoch.
func (c *clusterContext) Replacement() *api.Replacement { return c.membership.Replacement }

// NextManagers returns the next manager set if the last block ended the epoch, and otherwise nil.
func (c *clusterContext) NextManagers() *api.ManagerSet {
	if !c.membership.EpochEnded {
		return nil
	}
	return c.membership.Replacement.GetStagedManagers()
}

// ActiveFeatureLevel returns the cluster's feature level. A release whose FeatureLevel is lower must not execute
// further blocks.
func (c *clusterContext) ActiveFeatureLevel() uint32 { return c.membership.FeatureLevel }

// Fleet returns the services, tasks and workers, for reading. It is nil after ReduceToHistory.
func (c *clusterContext) Fleet() *query.Reader {
	if c.orchestrator == nil {
		return nil
	}
	return query.NewReader(c.getStore()).WithShares(&c.networkShares)
}

func (c *clusterContext) getStore() *store.Store { return c.orchestrator.Store() }
