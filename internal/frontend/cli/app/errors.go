package app

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// The exit codes.
const (
	ExitFailure = 1
	ExitUsage   = 2
	// ExitRejected: the cluster ordered the command or read and said no. Nothing changed.
	ExitRejected = 3
	// ExitRefused: fewer than three managers were ready, so nothing was sent. The command will never apply.
	ExitRefused = 4
	// ExitUnknown: the command was sent and no receipt arrived. It may still apply.
	ExitUnknown = 5
	// ExitNotConverged: the command applied, or its first steps did, but it did not reach the desired state.
	ExitNotConverged = 6
	// ExitProposed: the change is stored as a proposal, and applies when other administrators approve it.
	ExitProposed = 7
)

var outcomesByExitCode = map[int]string{
	ExitRejected:     "rejected",
	ExitRefused:      "refused",
	ExitUnknown:      "unknown",
	ExitNotConverged: "applied",
	ExitProposed:     "proposed",
}

// ExitError selects an exit code.
type ExitError struct {
	Code int
	Err  error
}

func (e *ExitError) Error() string { return e.Err.Error() }

func (e *ExitError) Unwrap() error { return e.Err }

// NewUsageError returns an error with the exit code ExitUsage.
func NewUsageError(format string, arguments ...any) error {
	return &ExitError{ExitUsage, fmt.Errorf(format, arguments...)}
}

// CommandError is the failure of a command that was sent.
type CommandError struct {
	Outcome client.Outcome
	Err     error
}

func (e *CommandError) Error() string { return e.Err.Error() }

func (e *CommandError) Unwrap() error { return e.Err }

func getExitCode(err error) int {
	if exit, found := errors.AsType[*ExitError](err); found {
		return exit.Code
	}
	if _, found := errors.AsType[*client.ProposedError](err); found {
		return ExitProposed
	}
	if _, found := errors.AsType[*client.RejectedError](err); found {
		return ExitRejected
	}
	switch {
	case errors.Is(err, client.ErrUnknown):
		return ExitUnknown
	case errors.Is(err, client.ErrRefused):
		return ExitRefused
	default:
		return ExitFailure
	}
}

// ReportError prints err to standard error and, with --format json, to standard output. It returns the exit code.
func (a *App) ReportError(command *cobra.Command, err error) int {
	if !a.started {
		err = &ExitError{ExitUsage, err}
	}
	code := getExitCode(err)
	if a.Applied != nil && code != ExitNotConverged {
		// The other codes would say that nothing has changed.
		code, err = ExitNotConverged, &CommandError{*a.Applied, fmt.Errorf("the command applied, but a later step failed: %w", err)}
	}
	document := output.Object{}
	proposed, isProposed := errors.AsType[*client.ProposedError](err)
	if isProposed {
		output.PrintLine(a.Stderr, "Not applied yet: %v", err)
		output.PrintLine(a.Stderr, "Another administrator approves it with: quorate proposal approve %s", proposed.ID)
	} else if list, isList := errors.AsType[listError](err); isList {
		for _, line := range list.ListLines() {
			output.PrintLine(a.Stderr, "Error: %s", line)
		}
	} else {
		output.PrintLine(a.Stderr, "Error: %v", err)
	}
	if failure, found := errors.AsType[*CommandError](err); found {
		document = DescribeOutcome(failure.Outcome)
		if code == ExitUnknown {
			output.PrintLine(a.Stderr, "Resolve it with: quorate command status %s", failure.Outcome.CommandID)
			// A command executes only once cluster time is within the longest session lifetime of its session's expiry.
			since := time.Now().Add(-api.MaxSessionLifetime - a.Timeout).UTC().Format(time.RFC3339)
			output.PrintLine(a.Stderr, "`quorate command cancel --since %s` with that ID keeps it from applying later.", since)
		}
	}
	if isProposed {
		document["proposal_id"] = proposed.ID
	}
	if code == ExitUsage {
		output.PrintLine(a.Stderr, "Run '%s --help' for usage.", command.CommandPath())
	}
	if a.UseJSON && !a.Printed {
		document["error"], document["exit_code"] = err.Error(), code
		if outcome, found := outcomesByExitCode[code]; found {
			document["outcome"] = outcome
		}
		if rejection, found := errors.AsType[*client.RejectedError](err); found && code == ExitRejected {
			document["code"] = apijson.FormatEnum(rejection.Code)
		}
		// The error is already on standard error, so a failure to repeat it needs no report.
		_ = apijson.Write(a.Stdout, document, true)
	}
	return code
}

// listError is an error with several causes, each of which gets a line.
type listError interface {
	error
	ListLines() []string
}
