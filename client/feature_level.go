package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
)

// raisePlanRetryInterval is the pause after the managers' plans have differed.
const raisePlanRetryInterval = 100 * time.Millisecond

// RaiseOptions are the options of a raise of the feature level.
type RaiseOptions struct {
	// AcceptsLosses lets the raise proceed in spite of api.RaisePlan.Losses.
	AcceptsLosses bool
}

// RaiseRefusedError says why the client has not sent a raise.
type RaiseRefusedError struct {
	Level uint32
	// Reasons each name their remedy.
	Reasons []string
	// IsOverridable is set if RaiseOptions.AcceptsLosses overrides all reasons.
	IsOverridable bool
}

func (e *RaiseRefusedError) Error() string {
	return fmt.Sprintf("the raise to feature level %d is refused: %s", e.Level, strings.Join(e.Reasons, "; "))
}

// Unwrap returns the equivalent rejection.
func (e *RaiseRefusedError) Unwrap() error {
	return &RejectedError{Code: api.ResultCode_RESULT_CODE_CONFLICT, Message: e.Error()}
}

// RaiseFeatureLevel runs CheckRaise, and then raises the cluster to level, which cannot be undone. It needs the role admin.
func (c *Client) RaiseFeatureLevel(ctx context.Context, level uint32, options RaiseOptions) Outcome {
	if _, err := c.CheckRaise(ctx, level, options); err != nil {
		return newRefusedOutcome(err)
	}
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: level}}})
}

// CheckRaise returns what a raise to level would do, and changes nothing. The error is a *RaiseRefusedError if the cluster would
// reject the raise, or convert something by a guess. The plan is empty while the managers' release is too old to compute one.
func (c *Client) CheckRaise(ctx context.Context, level uint32, options RaiseOptions) (*api.RaisePlan, error) {
	cluster, err := c.GetCluster(ctx)
	if err != nil || level <= cluster.FeatureLevel {
		return &api.RaisePlan{}, err
	}
	if err := c.checkIntermediateLevel(ctx, cluster.FeatureLevel, level); err != nil {
		return &api.RaisePlan{}, err
	}
	if slices.ContainsFunc(cluster.Reporters, func(reporter *api.ReporterInfo) bool { return reporter.FeatureLevel < api.VolumeObjectsFeatureLevel }) {
		return &api.RaisePlan{}, nil
	}
	plan, err := c.fetchRaisePlan(ctx)
	if err != nil {
		return &api.RaisePlan{}, err
	}
	if level < api.VolumeObjectsFeatureLevel {
		plan.Obstacles, plan.AddedMountKeys = nil, nil
	}
	refusal := &RaiseRefusedError{Level: level, Reasons: plan.Obstacles, IsOverridable: len(plan.Obstacles) == 0}
	if !options.AcceptsLosses {
		refusal.Reasons = slices.Concat(plan.Obstacles, plan.Losses)
	}
	if len(refusal.Reasons) > 0 {
		return plan, refusal
	}
	return plan, nil
}

// checkIntermediateLevel refuses the raises to levels 2 and 3 whose migration a direct raise to a later level does better. They are
// replayed from logs, so they cannot be corrected.
func (c *Client) checkIntermediateLevel(ctx context.Context, currentLevel, level uint32) error {
	refuse := func(reason string) error {
		return &RaiseRefusedError{Level: level, Reasons: []string{fmt.Sprintf(
			"%s: upgrade all managers and workers to this release, and run `quorate feature-level %d`", reason, api.VolumeObjectsFeatureLevel)}}
	}
	switch {
	case level > 3:
		return nil
	case currentLevel == 1:
		return refuse("from level 1 it can mark completed replicas as failed, so that they run again")
	}
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_OPERATORS})
	for _, operator := range result.GetOperators() {
		// From level 3, a prefix covers only whole parts of a name.
		if prefix := operator.ServicePrefix; operator.Role == api.Role_ROLE_DEPLOYER && prefix != "" && !strings.ContainsAny(prefix[len(prefix)-1:], "-_.") {
			return refuse(fmt.Sprintf("it can take volumes and networks out of the prefix %q of operator %q without an event", prefix, operator.Name))
		}
	}
	return err
}

// fetchRaisePlan returns a plan on which two managers agree. Their states can differ while commands apply, so it asks again until they do.
func (c *Client) fetchRaisePlan(ctx context.Context) (plan *api.RaisePlan, err error) {
	err = c.retryInEpoch(ctx, func(ctx context.Context, current *epoch) error {
		ctx, cancel := context.WithTimeoutCause(ctx, c.readyTimeout, errReadyTimeout)
		defer cancel()
		var problems [certificate.ManagerCount]error
		if wait.Until(ctx, raisePlanRetryInterval, func() bool {
			plan = c.collectRaisePlans(ctx, current, &problems)
			return plan != nil
		}) == nil {
			return nil
		}
		summary := fmt.Sprintf("fewer than %d managers agree on what the raise would do", certificate.Witnesses)
		return joinCause(newQuorumError(summary, current.trust.Current(), problems), context.Cause(ctx))
	})
	return plan, err
}

// collectRaisePlans returns the first plan that two managers have sent, or nil once three have responded without that.
func (c *Client) collectRaisePlans(ctx context.Context, current *epoch, problems *[certificate.ManagerCount]error) *api.RaisePlan {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts := make(chan attempt[*api.RaisePlan], certificate.ManagerCount)
	for index := range certificate.ManagerCount {
		go func() {
			response, err := c.callManager(ctx, current, index, &api.ClientRequest{RaisePlan: true})
			if err == nil && response.RaisePlan == nil {
				err = errors.New("responded without a plan")
			}
			attempts <- attempt[*api.RaisePlan]{index: index, value: response.GetRaisePlan(), err: err}
		}()
	}
	var plans []*api.RaisePlan
	for responseCount := 0; responseCount < certificate.ManagerCount && len(plans) < certificate.Quorum; responseCount++ {
		received := <-attempts
		if problems[received.index] = received.err; received.err != nil {
			continue
		}
		if slices.ContainsFunc(plans, received.value.EqualVT) {
			return received.value
		}
		plans = append(plans, received.value)
	}
	return nil
}
