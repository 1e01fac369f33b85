package export_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client/export"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestEventCannotMoveBehindALaterEventOfTheNextStream(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		f := newFixture(t, start)
		addOperator := func(name string) {
			key := certificate.GenerateKey().Public()
			f.cluster.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: &api.Operator{Name: name, Key: key[:], Role: api.Role_ROLE_VIEWER}}})
		}
		addOperator("alice")
		f.addEvents(3)
		// The resumed round returns to the first stream.
		f.source.remainingEvents = 3
		require.ErrorIs(t, f.updateFile(), errInterrupted)
		addOperator("bob")
		require.NoError(t, f.updateFile())
		lines := strings.SplitAfter(string(f.readFile()), "\n")
		_, err := export.Verify(strings.NewReader(strings.Join(lines, "")), f.cluster.Trust)
		require.NoError(t, err)

		require.Contains(t, lines[1], "alice")
		_, err = export.Verify(strings.NewReader(strings.Join(slices.Concat(lines[:1], lines[2:4], lines[1:2], lines[4:]), "")), f.cluster.Trust)
		require.ErrorContains(t, err, "events were moved")
	})
}
