package workload

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestRemovalNeverGuessesBetweenAVolumeAndAnInstance(t *testing.T) {
	hasVolume := func(name string) (bool, error) {
		return slices.Contains([]string{"data", "shop:/disk/1", "shop:/srv", "shop:/srv/2"}, name), nil
	}
	for name, expected := range map[string]*api.RemoveVolume{
		"data":            {Volume: "data"},
		"data/2":          {Volume: "data", Instance: 2},
		"data/0":          {Volume: "data/0"},
		"shop:/disk/1":    {Volume: "shop:/disk/1"},
		"shop:/disk/1/1":  {Volume: "shop:/disk/1", Instance: 1},
		"shop:/srv/2":     nil,
		"data/unnumbered": nil,
	} {
		actual, err := resolveRemoval(name, 0, hasVolume)
		require.Equal(t, expected == nil, err != nil, "%s gives %v", name, err)
		require.True(t, expected.EqualVT(actual), "%s gives %v", name, actual)
	}
}
