package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/spec/taskspec"
)

func TestVolumeNamesExpandAsOnAWorker(t *testing.T) {
	for _, source := range []string{
		"data", "data-{{.Task.Slot}}", "{{ .Service.Name }}_{{.Service.ID}}", "a {{- .Task.Slot -}} b", `a{{"b"}}{{` + "`c`}}",
		"a{{/* note */}}b", "{{.Node.Platform.OS}}-{{\t.Task.Slot\n}}",
	} {
		expected, err := taskspec.ExpandText(source, taskspec.Identity{Service: "db", Slot: 7})
		require.NoError(t, err)
		require.Equal(t, expected, expandVolumeName(source, "db", "7"), source)
	}
}
