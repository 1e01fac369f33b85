package check

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// request is a command or a read.
type request struct {
	source           *source
	event            *trace.Event
	operator, region string
	dueAt, doneAt    clock.Time
}

// getEarliestStart and getLatestEnd widen the request by the error of its clock.
func (r *request) getEarliestStart() clock.Time { return r.dueAt - r.source.maxError }
func (r *request) getLatestEnd() clock.Time     { return r.doneAt + r.source.maxError }

type command struct {
	request
	*history.Command
	// block, index and code come from the agreed blocks. block is nil if the command is in none.
	block *block
	index int
	code  api.ResultCode
}

// isAcknowledged reports whether the client holds the command's result.
func (c *command) isAcknowledged() bool { return c.Height != 0 }

func (c *command) isApplied() bool { return c.code == api.ResultCode_RESULT_CODE_APPLIED }

// getAcknowledgement returns the latest time at which the client may have got the result.
func (c *command) getAcknowledgement() clock.Time {
	if !c.isAcknowledged() {
		return clock.Never
	}
	return c.getLatestEnd()
}

func (c *command) String() string {
	return fmt.Sprintf("command %v (event %d, %s %s)", c.ID, c.Event, c.event.Type, cmp.Or(c.event.Service, c.event.Worker, c.event.Name))
}

type read struct {
	request
	*history.Read
}

// listRecords yields each record of the components of kinds, with its time on the reference clock.
func (c *checker) listRecords(kinds ...history.Kind) iter.Seq2[*source, history.Record] {
	return func(yield func(*source, history.Record) bool) {
		for _, s := range c.sources {
			if !slices.Contains(kinds, s.Kind) {
				continue
			}
			for record := range s.listRecords() {
				if !yield(s, record) {
					return
				}
			}
		}
	}
}

// mergeFiles aligns the clocks, and collects the failures and what the clients recorded.
func (c *checker) mergeFiles() error {
	for _, file := range c.Files {
		if header := file.Header(); header.ClusterID != c.Trust.ClusterID() {
			return fmt.Errorf("the history of %s belongs to cluster %v, expected %v", header.Name, header.ClusterID, c.Trust.ClusterID())
		}
		s := &source{Header: file.Header(), records: file.Records}
		// Two copies of a file, such as a compressed and a plain one, would repeat every command and start.
		if i := slices.IndexFunc(c.sources, func(other *source) bool { return *other.Header == *s.Header }); i < 0 {
			c.sources = append(c.sources, s)
		} else if len(s.records) > len(c.sources[i].records) {
			c.sources[i] = s
		}
	}
	if len(c.sources) == 0 {
		return errors.New("there is no history file")
	}
	c.alignClocks()
	for _, s := range c.sources {
		for record := range s.listRecords() {
			if err := c.mergeRecord(s, record); err != nil {
				return fmt.Errorf("the history of %s: %w", s.Name, err)
			}
		}
	}
	if c.final == nil {
		c.addViolation(RuleIncomplete, "no replay has read the final state")
	}
	return nil
}

func (c *checker) mergeRecord(s *source, record history.Record) (err error) {
	switch {
	case record.Failure != "":
		c.addViolation(RuleProcessFailure, "%s: %s", s.Name, record.Failure)
	case record.Stage != "" && s == c.primary:
		c.stages[record.Stage] = record.Time
	case record.Final != nil:
		c.final, c.finalAt = record.Final, record.Time
	case record.Command != nil:
		merged := &command{Command: record.Command}
		merged.request, err = c.mergeRequest(s, record.Time, &record.Command.Request)
		c.commands = append(c.commands, merged)
	case record.Read != nil:
		merged := &read{Read: record.Read}
		merged.request, err = c.mergeRequest(s, record.Time, &record.Read.Request)
		c.reads = append(c.reads, merged)
	case record.Worker != nil && !c.isWorker(record.Worker.Worker):
		return fmt.Errorf("worker %d is not in the fleet", record.Worker.Worker)
	}
	return err
}

func (c *checker) mergeRequest(s *source, at clock.Time, recorded *history.Request) (request, error) {
	if recorded.Event < 0 || recorded.Event >= len(c.Workload.Events) {
		return request{}, fmt.Errorf("event %d is not in the trace", recorded.Event)
	}
	event := &c.Workload.Events[recorded.Event]
	return request{
		source: s, event: event, dueAt: at - recorded.Latency, doneAt: at,
		operator: cmp.Or(recorded.Operator, event.Operator), region: cmp.Or(recorded.Region, event.Region),
	}, nil
}

func (c *checker) isWorker(index int) bool { return index >= 0 && index < len(c.workers) }

// getWorkerEndpoint returns an endpoint that no target contains if index is not a worker.
func (c *checker) getWorkerEndpoint(index int) trace.Endpoint {
	if !c.isWorker(index) {
		return trace.Endpoint{Worker: fmt.Sprintf("(index %d)", index)}
	}
	return c.workers[index].Endpoint()
}

func (c *checker) getWorkerName(index int) string { return c.getWorkerEndpoint(index).Worker }
