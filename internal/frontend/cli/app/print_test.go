package app

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetriedCommandPrintsEachNoticeOnce(t *testing.T) {
	var stderr strings.Builder
	a := &App{Stderr: &stderr}
	a.PrintNotices([]string{"first"})
	a.PrintNotices([]string{"first", "second"})
	require.Equal(t, "Notice: first\n        second\n", stderr.String())
}
