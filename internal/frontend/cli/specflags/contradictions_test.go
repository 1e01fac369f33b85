package specflags

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
)

func TestContradictoryAndUnsupportedFlagsAreRefused(t *testing.T) {
	for flags, expected := range map[string]string{
		"--mount src=a,dst=/data --mount src=b,dst=/data/": `twice for "/data"`,
		"--mount src=a,source=b,dst=/data":                 `option "source" is given twice`,
		"--secret a --secret source=b,target=a":            `twice for "/run/secrets/a"`,
		"-p 8080:80 -p published=8080,target=80,mode=host": `twice for "8080->80/tcp"`,
		"-p published=1,published=2,target=80":             `option "published" is given twice`,
		"-e A=1 -e A=2":                                    `twice for "A"`,
		"-l a=1 -l a=2":                                    `twice for "a"`,
		"--health-cmd a --health-tcp 80":                   "--health-cmd conflicts with --health-tcp",
		"--cap-add kill --cap-drop KILL":                   "both added and dropped",
		"--generic-resource gpu=1":                         "GPUs",
		"-e A=1 -e A=1 --network name=a,alias=b,alias=c --mount src=a,dst=/a,volume-opt=a=1,volume-opt=b=2": "",
	} {
		if err := applyFlags(&api.ServiceSpec{}, false, flags); expected == "" {
			require.NoError(t, err, flags)
		} else {
			require.ErrorContains(t, err, expected, flags)
		}
	}
}

func TestPublishRemovalMatchesAllThatItStates(t *testing.T) {
	const before = `task {ports [{target: 80 ingress: 8080}, {target: 80 published: 8081}, {target: 80 ingress: 8080 protocol: "udp"}]}`
	for value, expected := range map[string]string{
		"80":                                 "*:8080->80/udp",
		"8081:80":                            "*:8080->80/tcp,*:8080->80/udp",
		"8080:80/udp":                        "*:8080->80/tcp,8081->80/tcp",
		"target=80,mode=host":                "*:8080->80/tcp,*:8080->80/udp",
		"9999:80":                            "",
		"published=8080,target=80,mode=host": "",
	} {
		spec := parseSpecText(t, before)
		if err := applyFlags(spec, true, "--publish-rm "+value); expected == "" {
			require.ErrorContains(t, err, "matches nothing", value)
		} else {
			require.NoError(t, err, value)
			require.Equal(t, expected, lists.Join(spec.Task.Ports, FormatPort), value)
		}
	}
}
