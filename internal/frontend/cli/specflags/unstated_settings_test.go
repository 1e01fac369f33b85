package specflags

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestRestatedNetworkOrMountKeepsItsRestrictions(t *testing.T) {
	editTask := func(line string) (*api.TaskSpec, error) {
		mount := &api.Mount{Type: api.MountType_MOUNT_TYPE_VOLUME, Source: "data", Target: "/data", External: true, Scope: api.MountScope_MOUNT_SCOPE_SHARED}
		spec := &api.ServiceSpec{Task: &api.TaskSpec{
			Networks:  []*api.NetworkAttachment{{Name: "back", Aliases: []string{"db"}, Internal: true}},
			Container: &api.ContainerSpec{Mounts: []*api.Mount{mount}},
		}}
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		flags.SetOutput(io.Discard)
		editor := NewEditor(flags, true)
		if err := flags.Parse(strings.Fields(line)); err != nil {
			return nil, err
		}
		err := editor.Apply(spec)
		return spec.Task, err
	}
	for line, expectedAliases := range map[string][]string{
		"--network-add name=back,alias=pg":                   {"db", "pg"},
		"--network-rm back --network-add name=back,alias=pg": {"pg"},
		"--mount-add source=data,target=/data,readonly":      {"db"},
	} {
		task, err := editTask(line)
		require.NoError(t, err)
		require.Equal(t, expectedAliases, task.Networks[0].Aliases, line)
		mount := task.Container.Mounts[0]
		require.True(t, task.Networks[0].Internal && mount.External && mount.Scope == api.MountScope_MOUNT_SCOPE_SHARED, "%s gives %v", line, task)
	}
	_, err := editTask("--network-add none")
	require.ErrorContains(t, err, "a task without a network is not supported")
}
