package directory

import (
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestSubsetOfALargeServiceHasTheMaximumSize(t *testing.T) {
	var entries []entry
	for id := range uint64(MaxSelectedEndpoints + 1) {
		entries = append(entries, entry{"a", "web", "1", EncodeID(id)})
	}
	root, query := buildDirectory(entries...), Query{sampleQuery.Selection, certificate.PublicKey{}}
	count := len(listEntries(lo.Must(query.Verify(root.GetHash(), query.Prove(root, 0), nil))))
	knownissue.ExpectFailure(t, "NET-111", lo.Validate(count == MaxSelectedEndpoints, "a worker receives %d of %d endpoints", count, len(entries)))
}
