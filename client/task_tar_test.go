package client

import (
	"io"
	"os"
	"os/exec"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

func TestTarMayReadAFileThatGrowsAndNoneThatShrinks(t *testing.T) {
	prerequisite.RequireProgram(t, "tar")
	const size = 4 << 20
	for _, finalSize := range []int64{size + 1, 0} {
		directory, changedNames := t.TempDir(), []string(nil)
		require.NoError(t, os.WriteFile(directory+"/log", make([]byte, size), 0o600))
		messages := &tarMessages{options: CopyOptions{OnChange: func(name string) { changedNames = append(changedNames, name) }}}
		command := exec.CommandContext(t.Context(), "tar", "-c", "-f", "-", "-C", directory, "./log")
		command.Env, command.Stderr = []string{}, messages
		archive := lo.Must(command.StdoutPipe())
		require.NoError(t, command.Start())
		// tar is then blocked inside the file.
		lo.Must(io.CopyN(io.Discard, archive, 1))
		require.NoError(t, os.Truncate(directory+"/log", finalSize))
		lo.Must(io.Copy(io.Discard, archive))
		require.Error(t, command.Wait())
		if err := messages.checkExitCode(command.ProcessState.ExitCode()); finalSize == 0 {
			require.ErrorContains(t, err, "shrank")
		} else {
			require.NoError(t, err)
			require.Equal(t, []string{"log"}, changedNames)
		}
	}
}

func TestTargetIsNoDirectoryOnlyIfTarSaysSo(t *testing.T) {
	for message, expected := range map[string]bool{
		"tar: /a: Cannot open: No such file or directory\ntar: Error is not recoverable: exiting now\n": true,
		"tar: can't change directory to '/a': Not a directory\n":                                        true,
		"tar: /a: Not a directory: Cannot open: Permission denied\n":                                    false,
		"": false,
	} {
		messages := &tarMessages{}
		for index := range message {
			lo.Must(messages.Write([]byte{message[index]}))
		}
		var failure *tarError
		require.ErrorAs(t, messages.checkExitCode(2), &failure)
		require.Equal(t, expected, failure.lacksDirectory, message)
	}
}
