package main

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
)

// services is the state of the sequential model.
type services map[string]serviceState

// execution is a command with a result, and what the model makes of it.
type execution struct {
	*command
	// committedBy is the earliest time at which a client held a result of this block or a later one.
	committedBy      time.Duration
	before, after    services
	expectedCode     api.ResultCode
	expectedVersions []uint64
	// removedVersion is the highest version of a service that has been removed, this command included.
	removedVersion uint64
}

func compareResults(a, b *api.Result) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Index, b.Index))
}

// replayCommands runs the model over the commands, in the order that their results state.
func replayCommands(commands []*command) []execution {
	var executions []execution
	for _, sent := range commands {
		if sent.Result != nil {
			executions = append(executions, execution{command: sent})
		}
	}
	slices.SortStableFunc(executions, func(a, b execution) int { return compareResults(a.Result, b.Result) })
	state, removedVersion := services{}, uint64(0)
	for index := range executions {
		executions[index].execute(state, removedVersion)
		state, removedVersion = executions[index].after, executions[index].removedVersion
	}
	earliest := time.Duration(1<<63 - 1)
	for index := range slices.Backward(executions) {
		earliest = min(earliest, executions[index].ResolvedAt)
		executions[index].committedBy = earliest
	}
	return executions
}

func (e *execution) execute(before services, removedVersion uint64) {
	e.before, e.after, e.removedVersion = before, before, removedVersion
	if e.Result.Code == api.ResultCode_RESULT_CODE_EXPIRED {
		e.expectedCode = e.Result.Code
		return
	}
	after := maps.Clone(before)
	var versions []uint64
	for _, operation := range e.Operations {
		if operation.Kind == operationRemove {
			removedVersion = max(removedVersion, after[operation.Service].Version)
		}
		if e.expectedCode = after.apply(operation, removedVersion); e.expectedCode != api.ResultCode_RESULT_CODE_APPLIED {
			return
		}
		if operation.Kind != operationRemove {
			versions = append(versions, after[operation.Service].Version)
		}
	}
	e.after, e.expectedVersions, e.removedVersion = after, versions, removedVersion
}

func (s services) apply(o operation, removedVersion uint64) api.ResultCode {
	old, exists := s[o.Service]
	switch {
	case !exists && o.Kind != operationDeploy:
		return api.ResultCode_RESULT_CODE_NOT_FOUND
	case o.ExpectedVersion != 0 && o.ExpectedVersion != old.Version:
		return api.ResultCode_RESULT_CODE_CONFLICT
	case o.Kind == operationRemove:
		delete(s, o.Service)
		return api.ResultCode_RESULT_CODE_APPLIED
	}
	next := old
	if !exists {
		next.Version = removedVersion
	}
	if o.Kind == operationDeploy {
		next.Token, next.Release = o.Token, o.Release
	}
	if o.Replicas != nil {
		next.Replicas = *o.Replicas
	} else if !exists {
		next.Replicas = 1
	}
	if next != old {
		next.Version++
	}
	s[o.Service] = next
	return api.ResultCode_RESULT_CODE_APPLIED
}
