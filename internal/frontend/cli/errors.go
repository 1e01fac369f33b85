package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/apijson"
)

// The exit codes.
const (
	exitFailure = 1
	exitUsage   = 2
	// exitRejected: the cluster ordered the command or read and said no. Nothing changed.
	exitRejected = 3
	// exitRefused: fewer than three managers were ready, so nothing was sent. The command will never apply.
	exitRefused = 4
	// exitUnknown: the command was sent and no receipt arrived. It may still apply.
	exitUnknown = 5
	// exitNotConverged: the command applied, or its first steps did, but it did not reach the desired state.
	exitNotConverged = 6
	// exitProposed: the change is stored as a proposal, and applies when other administrators approve it.
	exitProposed = 7
)

var outcomesByExitCode = map[int]string{
	exitRejected:     "rejected",
	exitRefused:      "refused",
	exitUnknown:      "unknown",
	exitNotConverged: "applied",
	exitProposed:     "proposed",
}

// exitError selects an exit code.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return e.err.Error() }

func (e *exitError) Unwrap() error { return e.err }

func newUsageError(format string, arguments ...any) error {
	return &exitError{exitUsage, fmt.Errorf(format, arguments...)}
}

// commandError is the failure of a command that was sent.
type commandError struct {
	outcome client.Outcome
	err     error
}

func (e *commandError) Error() string { return e.err.Error() }

func (e *commandError) Unwrap() error { return e.err }

func getExitCode(err error) int {
	if exit, found := errors.AsType[*exitError](err); found {
		return exit.code
	}
	if _, found := errors.AsType[*client.ProposedError](err); found {
		return exitProposed
	}
	if _, found := errors.AsType[*client.RejectedError](err); found {
		return exitRejected
	}
	switch {
	case errors.Is(err, client.ErrUnknown):
		return exitUnknown
	case errors.Is(err, client.ErrRefused):
		return exitRefused
	default:
		return exitFailure
	}
}

// reportError prints err to standard error and, with --format json, to standard output. It returns the exit code.
func (a *app) reportError(command *cobra.Command, err error) int {
	code := getExitCode(err)
	if a.applied != nil && code != exitNotConverged {
		// The other codes would say that nothing has changed.
		code, err = exitNotConverged, &commandError{*a.applied, fmt.Errorf("the command applied, but a later step failed: %w", err)}
	}
	document := object{}
	proposed, isProposed := errors.AsType[*client.ProposedError](err)
	if isProposed {
		printLine(a.stderr, "Not applied yet: %v", err)
		printLine(a.stderr, "Another administrator approves it with: quorate proposal approve %s", proposed.ID)
	} else {
		printLine(a.stderr, "Error: %v", err)
	}
	if failure, found := errors.AsType[*commandError](err); found {
		document = describeOutcome(failure.outcome)
		if code == exitUnknown {
			printLine(a.stderr, "Resolve it with: quorate command status %s", failure.outcome.CommandID)
			printLine(a.stderr, "`quorate command cancel` with that ID keeps it from applying later.")
		}
	}
	if isProposed {
		document["proposal_id"] = proposed.ID
	}
	if code == exitUsage {
		printLine(a.stderr, "Run '%s --help' for usage.", command.CommandPath())
	}
	if a.useJSON && !a.printed {
		document["error"], document["exit_code"] = err.Error(), code
		if outcome, found := outcomesByExitCode[code]; found {
			document["outcome"] = outcome
		}
		if rejection, found := errors.AsType[*client.RejectedError](err); found && code == exitRejected {
			document["code"] = apijson.FormatEnum(rejection.Code)
		}
		// The error is already on standard error, so a failure to repeat it needs no report.
		_ = apijson.Write(a.stdout, document, true)
	}
	return code
}
