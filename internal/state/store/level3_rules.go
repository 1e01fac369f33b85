package store

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// level3Rules has the rules in which feature level 3 differs from level 4.
type level3Rules struct{ level4Rules }

// level3Attachments stands for all attachments, because every name leads to all tasks of its service.
var level3Attachments = []directory.Selection{{}}

func (level3Rules) listEndpointAttachments(*Template) []directory.Selection { return level3Attachments }

// listDirectoryEntries returns only the names of the current revision.
func (level3Rules) listDirectoryEntries(s *Service) (entries []directoryEntry) {
	if s.Removed || len(s.Config.Template.names) == 0 {
		return nil
	}
	return []directoryEntry{{s.Config.Template.names, directory.EncodeID(s.ID), s.publication.endpoints.findEndpoints(level3Attachments[0])}}
}

func (level3Rules) checkPortReservations(*Service, *api.ServiceSpec) error { return nil }

// allocateServiceIndex takes the lowest free index.
func (st level3Rules) allocateServiceIndex() uint32 { return st.Services.FindFreeIndex() }

func (level3Rules) findKeyCollision(string, api.Runtime) *api.WorkerSpec { return nil }

func (level3Rules) needsRuntimeApproval(*Worker, *statepb.WorkerCondition) bool { return false }

func (level3Rules) appendWorkerRequirements(key []byte, r *ParsedRevision) []byte {
	return appendBlockingScope(key, r.Template)
}

// mayPullWith is false, so a rollback keeps no earlier credentials.
func (level3Rules) mayPullWith(*Service, *api.TaskSpec, uint64) bool { return false }
