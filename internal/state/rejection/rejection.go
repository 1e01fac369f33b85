// Package rejection defines the error with which the state machine refuses a command or a query.
package rejection

import (
	"errors"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
)

// Error is the error of an operation that changed nothing.
type Error struct {
	Code    api.ResultCode
	Message string
}

// Error returns the message.
func (e *Error) Error() string { return e.Message }

// New returns an *Error. Its message may reach the state hash, so it is formatted by stable.Sprintf.
func New(code api.ResultCode, format string, arguments ...any) error {
	return &Error{Code: code, Message: stable.Sprintf(format, arguments...)}
}

// WrapInvalid converts a validation error, which may be nil, to an *Error with RESULT_CODE_INVALID.
func WrapInvalid(err error) error {
	if err == nil {
		return nil
	}
	return &Error{Code: api.ResultCode_RESULT_CODE_INVALID, Message: err.Error()}
}

// GetCode returns the code of the *Error in err, and RESULT_CODE_INVALID for any other error.
func GetCode(err error) api.ResultCode {
	if rejected, ok := errors.AsType[*Error](err); ok {
		return rejected.Code
	}
	return api.ResultCode_RESULT_CODE_INVALID
}

// RedactServiceNames returns message with replacement in place of each `service "NAME"` for which isVisible is false.
func RedactServiceNames(message, replacement string, isVisible func(name string) bool) string {
	for _, suffix := range strings.Split(message, `service "`)[1:] {
		if name, _, _ := strings.Cut(suffix, `"`); !isVisible(name) {
			message = strings.ReplaceAll(message, `service "`+name+`"`, replacement)
			message = strings.ReplaceAll(message, `and "`+name+`"`, "and its name")
		}
	}
	return message
}
