package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInstanceIsBlockedByAnyMessageButThatOfItsCreation(t *testing.T) {
	require.False(t, (&VolumeInstanceInfo{}).IsBlocked())
	require.False(t, (&VolumeInstanceInfo{Message: "worker w2 is creating it"}).IsBlocked())
	require.True(t, (&VolumeInstanceInfo{Message: "worker w2 cannot prepare its copy: shop_data does not exist on the worker"}).IsBlocked())
}
