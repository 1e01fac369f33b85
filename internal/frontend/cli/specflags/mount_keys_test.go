package specflags

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMountOptionsStateTheVolume(t *testing.T) {
	const before = `task {container {mounts {source: "data" target: "/a" volume: "old" instance: 2 sharing_all: true}}}`
	for options, expected := range map[string]string{
		"src=data,dst=/a,ro":                           `source: "data" read_only: true volume: "old" instance: 2`,
		"src=data,dst=/a,Instance=slot,sharing=all":    `source: "data" volume: "old" instance_mode: INSTANCE_MODE_SLOT sharing_all: true`,
		`src=data,"volume=shop:/a,b",dst=/a`:           `source: "data" volume: "shop:/a,b" instance: 2`,
		"src=data,dst=/a,scope=disposable":             `source: "data" scope: MOUNT_SCOPE_DISPOSABLE`,
		`src=other,dst=/a,"volume-opt=o=a,instance=3"`: `source: "other" volume_options {key: "o" value: "a,instance=3"}`,
	} {
		spec := parseSpecText(t, before)
		require.NoError(t, applyFlags(spec, true, "--mount-add '"+options+"'"), options)
		require.True(t, spec.EqualVT(parseSpecText(t, `task {container {mounts {target: "/a" `+expected+`}}}`)), "%s gives %v", options, spec)
	}
	require.ErrorContains(t, applyFlags(parseSpecText(t, before), true, "--mount-add src=data,dst=/a,instance=0"), "instance: ")
}
