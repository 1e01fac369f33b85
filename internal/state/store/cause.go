package store

import (
	"github.com/quorate/quorate/api"
)

// IsDirect reports whether a change with cause is a direct effect of a command.
func IsDirect(cause *api.Cause) bool { return cause.GetKind() == api.CauseKind_CAUSE_KIND_COMMAND }

// DeferCause returns the cause of a change that has had to wait for a task, a timer or capacity.
func DeferCause(cause *api.Cause) *api.Cause {
	if !IsDirect(cause) {
		return cause
	}
	return &api.Cause{Kind: api.CauseKind_CAUSE_KIND_CONTINUATION, CommandId: cause.GetCommandId(), Signer: cause.GetSigner()}
}
