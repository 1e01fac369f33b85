package state

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/schema"
	"github.com/stretchr/testify/require"
)

func TestEveryOperationHasOneDefinitionWithTheLevelOfItsSchema(t *testing.T) {
	fields := (&api.Operation{}).ProtoReflect().Descriptor().Fields()
	// An abort is a second definition of RollbackService, and a restore one of DeployService.
	require.Len(t, operationTable, fields.Len()+2)
	isActionUsed := map[string]bool{}
	for index := range fields.Len() {
		field, operation := fields.Get(index), &api.Operation{}
		operation.ProtoReflect().Mutable(field)
		firstLevel := uint32(1)
		for firstLevel < FeatureLevel && !schema.LoadMessage(firstLevel, "Operation").Defines(int32(field.Number())) {
			firstLevel++
		}
		definition := findDefinition(operation)
		require.Equal(t, firstLevel, definition.featureLevel, "feature level of %s", field.Name())
		require.False(t, isActionUsed[definition.action], "action %s is repeated", definition.action)
		isActionUsed[definition.action] = true
	}
}
