package discovery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestNonexistentNamesKeepNoExistingOneOutOfAPoll(t *testing.T) {
	const existingCount = 100
	m, content := NewMirror(certificate.PublicKey{}), (*directory.Node)(nil).Set("service", []byte{}, nil)
	for index := range 1000 {
		selection, held := directory.Selection{Scope: "apps", Name: fmt.Sprint("web", index)}, &subscription{root: content, content: content}
		if index >= existingCount {
			selection.Name, held.content = fmt.Sprint(index, strings.Repeat(".example", 25)), nil
		}
		m.subscriptions[selection] = held
	}
	queries := m.CreateRequest().Queries
	require.Equal(t, existingCount, lo.CountBy(queries, func(query *workerpb.DirectoryQuery) bool { return strings.HasPrefix(query.Name, "web") }))
	require.InDelta(t, maxRequestBytes-256, lo.SumBy(queries, (*workerpb.DirectoryQuery).SizeVT), 256)
}
