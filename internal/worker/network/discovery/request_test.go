package discovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/guard"
)

func TestRequestsAreBoundedAndCoverEverySelection(t *testing.T) {
	const maxPollCount, queryFramingBytes = 1000, 3
	for _, nameLength := range []int{4, 128} {
		var selections []directory.Selection
		for index := range directory.MaxQueries {
			selections = append(selections, directory.Selection{Scope: fmt.Sprintf("%0*d", nameLength, index)})
		}
		mirror, isRequested := NewMirror(certificate.PublicKey{}), map[string]bool{}
		mirror.Subscribe(selections, guard.Position{})
		for poll := 0; poll < maxPollCount && len(isRequested) < len(selections); poll++ {
			request := mirror.CreateRequest()
			require.LessOrEqual(t, len(request.Queries), maxRequestQueries)
			require.LessOrEqual(t, request.SizeVT(), maxRequestBytes+queryFramingBytes*len(request.Queries))
			for _, query := range request.Queries {
				isRequested[query.Scope] = true
			}
		}
		require.Equal(t, len(selections), len(isRequested), "selections requested with nameLength %d", nameLength)
	}
}
