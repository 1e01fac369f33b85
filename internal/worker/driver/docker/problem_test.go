package docker

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestReadOnlyDiskOfTheEngineIsAProblem(t *testing.T) {
	e, directory := newFakeEngine(t), lo.Must(filepath.EvalSymlinks(t.TempDir()))
	for options, isProblem := range map[string]bool{
		"rw - ext4 /dev/sdb rw": false, "ro - ext4 /dev/sdb rw,errors=remount-ro": false,
		"rw - ext4 /dev/sdb ro": true, "rw - ext4 /dev/sdb rw,emergency_ro": true,
	} {
		e.writeProcFile("self/mountinfo", fmt.Sprintf("1 0 8:1 / / ro - squashfs /dev/sda ro\n2 1 8:16 / %s %s\n", directory, options))
		require.Equal(t, isProblem, e.findProblem(directory).GetScope() == api.ProblemScope_PROBLEM_SCOPE_CONTAINERS, options)
	}
}
