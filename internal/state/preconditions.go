package state

import (
	"bytes"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
)

const (
	// maxPreconditions is the largest number of objects and stacks in an api.Preconditions.
	maxPreconditions = 4 * MaxOperations
	// scannedRowsPerCost is the number of services and secrets whose scan counts as one unit of maxRevisionCost.
	scannedRowsPerCost = 16
)

// checkPreconditions rejects a command that its client has derived from objects that have changed since.
func (s *State) checkPreconditions(request *request) error {
	expected := request.command.Body.Preconditions
	if expected == nil {
		return nil
	}
	if err := s.authorizePreconditions(request.signer, expected); err != nil {
		return err
	}
	kind, name := s.findChangedObject(request, expected)
	if kind == "" && len(expected.Stacks) > 0 {
		kind, name = s.findUnlistedStackMember(request, expected)
	}
	if kind == "" {
		return nil
	}
	request.hasFailedPrecondition = true
	return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "%s %.64q has been created, changed or removed since the client read it", kind, name)
}

// authorizePreconditions lets a key test only the objects that it may change.
func (s *State) authorizePreconditions(signer signer, expected *api.Preconditions) error {
	const denied = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	switch count := len(expected.Services) + len(expected.Secrets) + len(expected.Operators) + len(expected.Workers) + len(expected.Stacks); {
	case count > maxPreconditions:
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "command has %d preconditions, limit %d", count, maxPreconditions)
	case len(expected.Operators)+len(expected.Workers) > 0 && !isAdministrator(signer.operator):
		return rejection.New(denied, "a command that depends on operators or workers needs the role admin, which %q lacks", signer.name)
	case signer.operator.GetRole() < roleDeployer:
		return rejection.New(denied, "a command that depends on services or secrets needs the role deployer, which %q lacks", signer.name)
	}
	authority := s.getAuthority(signer.operator)
	for _, service := range expected.Services {
		if err := authority.checkName(service.GetName()); err != nil {
			return err
		}
	}
	for _, secret := range expected.Secrets {
		if err := authority.checkName(secret.GetName()); err != nil {
			return err
		}
	}
	return nil
}

// findChangedObject returns the first listed object that differs, or an empty kind.
func (s *State) findChangedObject(request *request, expected *api.Preconditions) (kind, name string) {
	if expected.Epoch != 0 && expected.Epoch != s.managers.Epoch() {
		return "the manager set of epoch", formatNumber(expected.Epoch)
	}
	for _, service := range expected.Services {
		if current := s.getServiceRevision(service.GetName()); current.Id != service.GetId() || current.Revision != service.GetRevision() {
			return "service", service.GetName()
		}
	}
	for _, objects := range [...]struct {
		kind        string
		expected    []*api.ObjectDigest
		getDigest   func(name string) []byte
		measureCost func(name string) int
	}{
		{"secret", expected.Secrets, s.getSecretDigest, s.measureSecretCost},
		{"operator", expected.Operators, s.getOperatorDigest, s.measureOperatorCost},
		{"worker", expected.Workers, s.getWorkerDigest, s.measureWorkerCost},
	} {
		// A name that repeats is hashed once, so the work is bounded by the size of the state.
		digests := map[string][]byte{}
		for _, object := range objects.expected {
			digest, isHashed := digests[object.GetName()]
			if !isHashed {
				digest = objects.getDigest(object.GetName())
				request.scanCost += objects.measureCost(object.GetName())
				digests[object.GetName()] = digest
			}
			if !bytes.Equal(digest, object.GetDigest()) {
				return objects.kind, object.GetName()
			}
		}
	}
	return "", ""
}

// getServiceRevision returns the ID 0 and the revision 0 for a service that does not exist.
func (s *State) getServiceRevision(name string) *api.ServiceRevision {
	current := &api.ServiceRevision{Name: name}
	if service := s.getStore().LookUpService(name); service != nil {
		current.Id, current.Revision = service.ID, service.Config.Number
	}
	return current
}

func (s *State) getSecretDigest(name string) []byte {
	if stored, found := s.secrets.Get(name); found {
		return api.HashSecret(getNewestVersion(stored).Digest, stored.Labels)
	}
	return nil
}

func (s *State) getOperatorDigest(name string) []byte {
	if operator, found := s.operators.byName.Get(name); found {
		return api.HashOperator(operator)
	}
	return nil
}

func (s *State) getWorkerDigest(name string) []byte {
	if spec, availability := s.Fleet().GetWorkerValues(name); spec != nil {
		return api.HashWorker(spec, availability)
	}
	return nil
}

// findUnlistedStackMember returns a service or a secret of expected.Stacks that the signer can read and has not listed,
// or an empty kind. No index leads from a stack to its members, so it scans the signer's prefix and charges for that.
func (s *State) findUnlistedStackMember(request *request, expected *api.Preconditions) (kind, name string) {
	scope := s.getAuthority(request.signer.operator).scope
	isExpectedStack, isListedService, isListedSecret := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, stack := range expected.Stacks {
		isExpectedStack[stack] = stack != ""
	}
	for _, service := range expected.Services {
		isListedService[service.GetName()] = true
	}
	for _, secret := range expected.Secrets {
		isListedSecret[secret.GetName()] = true
	}
	rowCount := 0
	defer func() { request.revisionCost += rowCount / scannedRowsPerCost }()
	for name, index := range s.getStore().ServicesByName.Ascend(scope.Prefix) {
		if !strings.HasPrefix(name, scope.Prefix) {
			break
		}
		rowCount++
		if isExpectedStack[s.getStore().Services.Get(index).Config.Spec.GetStack()] && scope.Covers(name) && !isListedService[name] {
			return "service", name
		}
	}
	for name, stored := range s.secrets.Ascend(scope.Prefix) {
		if !strings.HasPrefix(name, scope.Prefix) {
			break
		}
		rowCount++
		if isExpectedStack[api.GetLabel(stored.Labels, api.StackLabel)] && scope.Covers(name) && !isListedSecret[name] {
			return "secret", name
		}
	}
	return "", ""
}
