package state

import "github.com/quorate/quorate/api"

// level2Rules has the rules in which feature level 2 differs from level 3. It checks the spec that a deploy states
// (level2_access.go), and not those that an operation produces.
type level2Rules struct{ level3Rules }

func (level2Rules) isSpecAdmissionCertain(*api.Operation) bool { return true }

func (s level2Rules) applyAdmittedOperation(request *request, operation *api.Operation) error {
	return s.applyBoundedOperation(request, operation)
}

type level2ContextRules struct{ level3ContextRules }

func (level2ContextRules) protectsAdministrators() bool { return false }
