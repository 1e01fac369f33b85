package export_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/testcluster"
)

// TestExamplesRunOnACluster runs the examples, which `go test` would only compile.
func TestExamplesRunOnACluster(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	t.Chdir(t.TempDir())
	require.NoError(t, cluster.AdminConfig.Save("admin.yaml"))
	require.NotPanics(t, ExampleFile_Update)
	require.NotPanics(t, ExampleVerify)
}
