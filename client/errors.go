package client

import (
	"errors"
	"fmt"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
)

// Errors to test for with errors.Is.
var (
	// ErrRefused matches the error of a command that was sent to nobody and will never apply, and of a read that
	// got no verified response.
	ErrRefused = errors.New("refused")
	// ErrUnknown matches the error of a command that was sent and has no receipt. It may have applied, or apply later.
	ErrUnknown = errors.New("outcome unknown")
	// ErrUnknownKey matches the refusal of a key that three managers, or a verified read, do not know: it was removed or
	// suspended, has expired, or was never added. A retry does not help. The error's text has the cause that they give.
	ErrUnknownKey = errors.New("the key belongs to no operator and no valid join token")
	// ErrOverloaded matches the refusal of a command for which the managers have granted no credit.
	ErrOverloaded = errors.New("overloaded")
	// ErrTooLarge matches the refusal of a command or a secret that exceeds a size limit.
	ErrTooLarge = errors.New("too large")
	// ErrUnreadableSecret matches the error of CheckSecretWrite, and the refusal of a PutSecret that fails that check.
	ErrUnreadableSecret = errors.New("further secrets are unreadable since a restore")
	// ErrClosed matches the error of an operation that Close interrupted or preceded.
	ErrClosed = errors.New("the client is closed")
)

// IsTransient reports whether err is a refusal that a later attempt of the same client may not get.
func IsTransient(err error) bool {
	isPermanent := errors.Is(err, ErrUnknownKey) || errors.Is(err, ErrClosed) || errors.Is(err, ErrTooLarge) || errors.Is(err, ErrUnreadableSecret)
	_, isRaiseRefused := errors.AsType[*RaiseRefusedError](err)
	return errors.Is(err, ErrRefused) && !isPermanent && !isRaiseRefused
}

// RejectedError is the cluster's verified rejection of a command or a query. Nothing changed.
type RejectedError struct {
	Code api.ResultCode
	// Message may repeat text that an operator chose.
	Message string
	// PreconditionFailed is set if an object of the command's preconditions has changed. Read it again, and decide anew.
	PreconditionFailed bool
}

// IsPreconditionFailure reports whether err is a rejection with PreconditionFailed.
func IsPreconditionFailure(err error) bool {
	rejection, isRejected := errors.AsType[*RejectedError](err)
	return isRejected && rejection.PreconditionFailed
}

// Error implements error.
func (e *RejectedError) Error() string {
	code := strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(e.Code.String(), "RESULT_CODE_"), "_", " "))
	return fmt.Sprintf("rejected (%s): %s", code, e.Message)
}

// GetResultCode returns the code of the RejectedError in err, or RESULT_CODE_UNSPECIFIED if it holds none.
func GetResultCode(err error) api.ResultCode {
	if rejection, ok := errors.AsType[*RejectedError](err); ok {
		return rejection.Code
	}
	return api.ResultCode_RESULT_CODE_UNSPECIFIED
}

// QuorumError reports that too few managers took part. It matches ErrRefused.
type QuorumError struct {
	// Summary says what was missing.
	Summary string
	// Problems has one entry for each manager that did not take part. Text that a manager chose is quoted.
	Problems []string

	isKeyUnknown bool
}

// Error implements error.
func (e *QuorumError) Error() string {
	return strings.Join(append([]string{"refused: " + e.Summary}, e.Problems...), "; ")
}

// Unwrap returns ErrRefused.
func (e *QuorumError) Unwrap() error { return ErrRefused }

// Is matches ErrUnknownKey if that is the cause.
func (e *QuorumError) Is(target error) bool { return e.isKeyUnknown && target == ErrUnknownKey }

// isKeyUnknown reports whether problems, by manager index, hold three refusals of the client's key.
func isKeyUnknown(problems [certificate.ManagerCount]error) bool {
	refusalCount := 0
	for _, problem := range problems {
		if refusal, found := errors.AsType[*link.RefusalError](problem); found && strings.HasSuffix(refusal.Reason, link.UnknownKeyReason) {
			refusalCount++
		}
	}
	return refusalCount >= certificate.Quorum
}

func newQuorumError(summary string, managers *certificate.Managers, problems [certificate.ManagerCount]error) *QuorumError {
	result := &QuorumError{Summary: summary, isKeyUnknown: isKeyUnknown(problems)}
	if result.isKeyUnknown {
		result.Summary = ErrUnknownKey.Error()
	}
	for index, problem := range problems {
		if problem != nil {
			result.Problems = append(result.Problems, fmt.Sprintf("%s: %v", describeManager(managers, index), problem))
		}
	}
	return result
}

func describeManager(managers *certificate.Managers, index int) string {
	manager := managers.Set().Managers[index]
	return fmt.Sprintf("manager %q at %s", manager.Name, manager.Address)
}

// wrapRefusal returns an error that matches both ErrRefused and cause.
func wrapRefusal(cause error) error {
	if errors.Is(cause, ErrRefused) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrRefused, cause)
}
