package manager_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/inprocess"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// listFlagCombinations returns a status update for each combination of the schema's flags.
func listFlagCombinations() []*statepb.TaskStatusUpdate {
	combinations := []*statepb.TaskStatusUpdate{{}}
	fields := combinations[0].ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if fields.Get(index).Kind() != protoreflect.BoolKind {
			continue
		}
		for _, without := range combinations {
			with := without.CloneVT()
			with.ProtoReflect().Set(fields.Get(index), protoreflect.ValueOfBool(true))
			combinations = append(combinations, with)
		}
	}
	return combinations
}

// deployContainer returns the ID of the newest task of the worker with index 0.
func deployContainer(chain *managertest.Chain, image string) uint64 {
	operation := newDeployOperation(1)
	operation.GetDeployService().Spec.Task = &api.TaskSpec{Image: image, UnresolvedImage: true, Runtime: api.Runtime_RUNTIME_CONTAINER.Enum()}
	chain.Apply(operation)
	assignment, _, _ := chain.State.Fleet().GetAssignment(0)
	return assignment.Tasks[len(assignment.Tasks)-1].Id
}

func reportFromAllManagers(chain *managertest.Chain, statusUpdate *statepb.TaskStatusUpdate) {
	var reports []state.Report
	for signer := range certificate.ManagerCount {
		reports = append(reports, state.Report{Signer: signer, Body: &statepb.Report{
			Sequence: chain.State.GetReportSequence(signer) + 1, ClockMs: chain.State.TimeMs() + 10,
			StatusUpdates: []*statepb.TaskStatusUpdate{statusUpdate},
		}})
	}
	chain.Execute(state.Block{Reports: reports})
}

// A manager repeats a status update in every report while NeedsStatusUpdate is true.
func TestEveryStatusUpdateIsSettledOnceAllManagersHaveReportedIt(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		for _, statusUpdate := range listFlagCombinations() {
			chain, key, spec := managertest.NewChain(t), certificate.GenerateKey().Public(), inprocess.NewWorkerSpec(0, "region1")
			spec.Key, spec.Runtime = key[:], api.Runtime_RUNTIME_CONTAINER
			chain.Apply(&api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: spec}}})
			statusUpdate.TaskId = deployContainer(chain, "v1")
			if isHeld {
				reportFromAllManagers(chain, &statepb.TaskStatusUpdate{TaskId: statusUpdate.TaskId, Started: true, Healthy: true})
				statusUpdate.TaskId = deployContainer(chain, "v2")
			}
			progress, _ := chain.State.Fleet().GetTaskProgress(statusUpdate.TaskId)
			require.Equal(t, isHeld, progress.Held)
			// The first report can end the hold, after which the other flags count.
			for range 2 {
				reportFromAllManagers(chain, statusUpdate)
			}
			require.False(t, chain.State.NeedsStatusUpdate(0, 0, statusUpdate), "held: %t, status update: %v", isHeld, statusUpdate)
		}
	}
}
