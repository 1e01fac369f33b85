package compose

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestResetInAnExtendedFileRemovesAKeyFromAList(t *testing.T) {
	path := filepath.Join(t.TempDir(), "base.yml")
	const content = "services: {root: {image: a, environment: [A=1, B=2]}, base: {extends: root, environment: {A: !reset null}}}"
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	stack, err := loadBesideFiles(t, fmt.Sprintf("services: {a: {extends: {file: %q, service: base}}}", path))
	require.NoError(t, err)
	var violation error
	if environment := stack.Services[0].Task.Env; slices.Contains(environment, "A=1") {
		violation = fmt.Errorf("the environment is %v, although A was reset", environment)
	}
	knownissue.ExpectFailure(t, "CLIENT-33", violation)
}
