package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

// absentManagerTimeout is how long a manager's port must stay closed before a salvage omits that manager. It covers the
// start of a process, and several attempts to dial it.
const absentManagerTimeout = 10 * time.Second

var errOmitted = errors.New("omitted on request")

// OmittedManager is a manager whose votes a salvage has not used. A command that only omitted managers hold is lost.
type OmittedManager struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

// voteReplies holds, by manager index, either a response to the request for votes or the reason that there is none.
type voteReplies struct {
	responses [certificate.ManagerCount]*api.ClientResponse
	problems  [certificate.ManagerCount]error
}

// requestVotes asks the managers that options do not omit, once each.
func (c *Client) requestVotes(ctx context.Context, current *epoch, options SalvageOptions, timeout time.Duration) (replies voteReplies) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errReadyTimeout)
	defer cancel()
	var group sync.WaitGroup
	for index, manager := range current.trust.Current().Set().Managers {
		if slices.Contains(options.Omit, manager.Name) {
			replies.problems[index] = errOmitted
			continue
		}
		group.Go(func() {
			replies.responses[index], replies.problems[index] = c.callManager(ctx, current, index, &api.ClientRequest{Backup: &api.BackupRequest{}})
		})
	}
	group.Wait()
	return replies
}

// isFromRunningManager reports whether problem is that of a manager that runs and may send its votes later: one that reads
// its log, for example, or that is paused.
func isFromRunningManager(problem error) bool {
	_, hasRefused := errors.AsType[*link.RefusalError](problem)
	return hasRefused || errors.Is(problem, transport.ErrHandshakeDropped) || errors.Is(problem, errReadyTimeout) || errors.Is(problem, errErrorResponse)
}

// waitForVotes repeats the requests until each manager has responded, is in options.Omit, or has been absent for
// absentManagerTimeout. It never omits a manager that runs, because that with the most data is the slowest to start.
func (c *Client) waitForVotes(ctx context.Context, current *epoch, options SalvageOptions) (voteReplies, error) {
	managers := current.trust.Current()
	seenAt := slices.Repeat([]time.Time{time.Now()}, certificate.ManagerCount)
	var isReported [certificate.ManagerCount]bool
	for timeout := absentManagerTimeout; ; timeout = backupTimeout {
		// A slow response of one manager does not lengthen the absence of another.
		requestedAt := time.Now()
		replies := c.requestVotes(ctx, current, options, timeout)
		var pending [certificate.ManagerCount]error
		var denialCount int
		for index, problem := range replies.problems {
			if problem == nil || isFromRunningManager(problem) || ctx.Err() != nil {
				seenAt[index] = time.Now()
			}
			if errors.Is(problem, errErrorResponse) {
				denialCount++
			}
			if !errors.Is(problem, errOmitted) && requestedAt.Sub(seenAt[index]) < absentManagerTimeout {
				pending[index] = problem
			}
		}
		switch {
		case pending == [certificate.ManagerCount]error{}:
			return replies, nil
		case denialCount >= certificate.Witnesses || isKeyUnknown(pending):
			return replies, newQuorumError("the managers deny the request for their votes", managers, replies.problems)
		}
		for index, problem := range pending {
			if problem != nil && !isReported[index] && options.OnWait != nil {
				isReported[index] = true
				options.OnWait(managers.Set().Managers[index].Name, problem)
			}
		}
		if wait.Sleep(ctx, maxRetryDelay) != nil {
			summary := "a manager that may hold acknowledged commands has not sent its votes: repeat the salvage once it has started, " +
				"or name it in --omit if it is faulty"
			return replies, joinCause(newQuorumError(summary, managers, pending), context.Cause(ctx))
		}
	}
}

// listOmitted returns the managers without a response.
func (r voteReplies) listOmitted(set *api.ManagerSet) (omitted []OmittedManager) {
	for index, problem := range r.problems {
		if problem != nil {
			omitted = append(omitted, OmittedManager{Name: set.Managers[index].Name, Reason: problem.Error()})
		}
	}
	return omitted
}

// checkOmittedNames rejects a name in options.Omit that no manager of set has.
func (o SalvageOptions) checkOmittedNames(set *api.ManagerSet) error {
	var names []string
	for _, manager := range set.Managers {
		names = append(names, manager.Name)
	}
	for _, name := range o.Omit {
		if !slices.Contains(names, name) {
			return fmt.Errorf("cannot omit manager %q, expected one of %q", name, names)
		}
	}
	return nil
}
