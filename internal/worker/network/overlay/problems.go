package overlay

import (
	"errors"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
)

// problemKind identifies a check. Of two problems with one scope, the earlier kind is the likelier cause.
type problemKind int

const (
	routerProblem problemKind = iota
	hostProblem
	tunnelProblem
	routesProblem
	addressProblem
	portProblem
	peersProblem
	tasksProblem
	probeProblem
	problemKindCount
)

// problems holds the result of each check.
type problems struct {
	logger *slog.Logger
	mutex  sync.Mutex
	byKind [problemKindCount]struct {
		problem *api.WorkerProblem
		since   time.Time
	}
}

func newProblems(logger *slog.Logger) *problems { return &problems{logger: logger} }

// suspectedError is the cause of a problem that may be another worker's.
type suspectedError struct{ error }

// NewProblem returns the problem that cause describes.
func NewProblem(scope api.ProblemScope, cause error) *api.WorkerProblem {
	message, _, _ := strings.Cut(cause.Error(), "\n")
	message = strings.ToValidUTF8(message[:min(len(message), api.MaxProblemMessageBytes)], "")
	_, isSuspected := errors.AsType[suspectedError](cause)
	return &api.WorkerProblem{Scope: scope, Message: message, IsSuspected: isSuspected}
}

// set records the result of a check. A nil err is a success.
func (p *problems) set(kind problemKind, scope api.ProblemScope, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	entry := &p.byKind[kind]
	if err == nil {
		if entry.problem != nil {
			p.logger.Info("a fault of the containers' network has ended", "fault", entry.problem.Message)
		}
		entry.problem = nil
		return
	}
	if entry.problem == nil {
		entry.since = time.Now()
	}
	if problem := NewProblem(scope, err); !problem.EqualVT(entry.problem) {
		entry.problem = problem
		p.logger.Warn("the containers' network has a fault", "error", err)
	}
}

func (p *problems) getMostSevere(now time.Time) (mostSevere *api.WorkerProblem) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range p.byKind {
		isLasting := entry.problem != nil && now.Sub(entry.since) >= problemDelay
		if isLasting && (mostSevere == nil || entry.problem.Scope > mostSevere.Scope) {
			mostSevere = entry.problem
		}
	}
	return mostSevere
}
