package store

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func bindSource(source string) *Binding {
	container := &api.ContainerSpec{Mounts: []*api.Mount{{Source: source, Target: "/data"}}}
	return &ListBindings(&api.ServiceSpec{Name: "db", Task: &api.TaskSpec{Runtime: new(api.Runtime_RUNTIME_CONTAINER), Container: container}})[0]
}

func TestBindingHasExactlyTheExpandedName(t *testing.T) {
	var sources []string
	for _, template := range []string{"a", "a1", "a#", "a1#", "a#1", "a##", "a#b#", "a#b#c", "ab##", "#a"} {
		sources = append(sources, strings.ReplaceAll(template, "#", slotPlaceholder))
	}
	slots := []uint32{1, 2, 11, 12, 111, 4_000_000_000}
	for _, source := range sources {
		for _, slot := range slots {
			b, expected := bindSource(source), expandSlot(source, slot)
			require.Equal(t, []string{expected, expected}, []string{b.GetVolumeName(slot), b.GetSource(slot)})
			for _, otherSource := range sources {
				for _, otherSlot := range slots {
					name := expandSlot(otherSource, otherSlot)
					require.Equal(t, name == expected, b.HasName(slot, name), "slot %d of %q, and the name %q", slot, source, name)
				}
			}
		}
	}
}

// The admission compares each pair of mounts, and charges one unit for that.
func TestComparisonOfTwoMountsBuildsNoString(t *testing.T) {
	source := "a" + strings.Repeat(slotPlaceholder, 17)
	first, second := bindSource(source+"1"), bindSource(source+"2")
	name := second.GetVolumeName(3)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		if first.GetSource(1) == second.GetSource(1) || first.HasName(3, name) {
			t.Error("the mounts are equal")
		}
	}))
}
