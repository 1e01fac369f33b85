package client

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

// The stack has 1/32 of its usual size, so that few directories suffice.
func TestScriptForManyDirectoriesFitsTheStackOfTheShell(t *testing.T) {
	const directoryCount = 1500
	busybox := prerequisite.RequireProgram(t, "busybox")
	for _, installs := range []bool{true, false} {
		target, staging := t.TempDir(), newTaskStaging()
		for index := range directoryCount {
			stagedPath := filepath.Join(target, staging.addFile(fmt.Sprint(index, "/file")))
			require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(stagedPath), 0o700), os.WriteFile(stagedPath, nil, 0o600)))
		}
		command := exec.CommandContext(t.Context(), busybox, "sh", "-c", `ulimit -s 256 && exec "$0" sh -e`, busybox)
		command.Stdin = strings.NewReader(staging.formatScript(target, installs))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Len(t, lo.Must(filepath.Glob(target+"/*/file")), lo.Ternary(installs, directoryCount, 0))
		require.Empty(t, lo.Must(filepath.Glob(target+"/*/"+staging.directoryName)))
	}
}
