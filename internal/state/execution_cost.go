package state

import (
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The work of some commands depends on the stored state, and not on their own size. Two measures count it, also for a dry run and a
// rejected command: the revision cost of the specs that are built, and from feature level 4 the scan cost (see store.RowsPerScanCost) of
// all else. Each has a limit for a command and for a block. From that level, both are also charged to the signer's byte budget.

// hasRevisionCost reports whether maxRevisionCost applies to command.
func hasRevisionCost(command *api.Command) bool {
	return len(command.Preconditions.GetStacks()) > 0 || slices.ContainsFunc(command.Operations, revisesStoredSpecs)
}

// isScanLimited reports whether maxScanCost applies to command at the cluster's feature level.
func (s *State) isScanLimited(command *api.Command) bool {
	return hasScanCost(command) || slices.ContainsFunc(command.Operations, s.scansAtLevel5) || slices.ContainsFunc(command.Operations, s.getRules().isMeasured)
}

// hasScanCost reports whether maxScanCost applies to command at every level from 4. It holds whenever hasRevisionCost does.
func hasScanCost(command *api.Command) bool {
	expected := command.Preconditions
	return len(expected.GetStacks())+len(expected.GetSecrets())+len(expected.GetOperators())+len(expected.GetWorkers()) > 0 ||
		slices.ContainsFunc(command.Operations, scansState)
}

// getChargedBytes returns what the execution of r takes from its signer's byte budget.
func (r *request) getChargedBytes() int {
	return r.revisionCost*chargedBytesPerRevisionCost + r.scanCost*chargedBytesPerScanCost
}

// measureHashCost returns the scan cost of encoding and hashing message.
func measureHashCost(message interface{ SizeVT() int }) int { return 1 + message.SizeVT()>>10 }

// measureCopyCost returns the scan cost of copying or hashing stored, which may be nil.
func measureCopyCost(stored *statepb.Secret) int {
	return measureHashCost(stored) + len(stored.GetLabels())/store.RowsPerScanCost
}

func (s *State) measureSecretCost(name string) int {
	stored, _ := s.secrets.Get(name)
	return measureCopyCost(stored)
}

func (s *State) measureOperatorCost(name string) int {
	operator, _ := s.operators.byName.Get(name)
	return measureHashCost(operator)
}

func (s *State) measureWorkerCost(name string) int {
	spec, _ := s.Fleet().GetWorkerValues(name)
	return measureHashCost(spec)
}

// measureUsageCost returns the scan cost of measureUsage with the secrets of prefix.
func (s *State) measureUsageCost(prefix string) int {
	rowCount := 0
	for name, stored := range s.secrets.Ascend(prefix) {
		if prefix == "" || !strings.HasPrefix(name, prefix) {
			break
		}
		rowCount += 1 + len(stored.Labels)
	}
	return rowCount / store.RowsPerScanCost
}
