package directory

import (
	"fmt"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

// readChange verifies the proof of sampleQuery in next against a copy of previous, which has height 1.
func readChange(t *testing.T, previous, next *Node) *verifier {
	t.Helper()
	next.Seal(2)
	base := lo.Must(sampleQuery.Verify(previous.GetHash(), sampleQuery.Prove(previous, 0), nil))
	proof := sampleQuery.Prove(next, 1)
	v := &verifier{pathBuffer: &PathBuffer{}, walker: sampleQuery.newWalker(), remaining: proof, references: newResolver(sampleQuery.FindContent(base), len(proof))}
	root := v.readNode(scopeLevel, 0, true, nil)
	require.NoError(t, v.err)
	require.Equal(t, listEntries(next), listEntries(root))
	return v
}

func TestChangeOfOneEndpointDoesNotIndexTheCopy(t *testing.T) {
	entries := lo.Times(300, func(index int) entry { return entry{"a", fmt.Sprint(index % 10), "1", EncodeID(uint64(index))} })
	previous := buildDirectory(entries...)
	for _, keys := range entries {
		require.Nil(t, readChange(t, previous, setEntry(previous, keys[:], nil)).references.baseIndex, "after the removal of %q", keys)
		keys[endpointLevel] += "new"
		require.Nil(t, readChange(t, previous, setEntry(previous, keys[:], []byte("value"))).references.baseIndex, "after the addition of %q", keys)
	}
}

func TestReferencesFindEndpointsUnderOtherNames(t *testing.T) {
	// More services than nodeSet.first holds.
	const serviceCount = 20
	previous := buildDirectory(lo.Times(serviceCount, func(index int) entry { return entry{"a", fmt.Sprint(index), "1", EncodeID(uint64(index))} })...)
	for _, hasNewEndpoints := range []bool{false, true} {
		names := previous.FindNested("a")
		for index := range serviceCount {
			endpoints := names.FindNested(fmt.Sprint(index)).FindNested("1")
			if hasNewEndpoints {
				endpoints = endpoints.Set("new", []byte("value"), nil)
			}
			for _, alias := range []string{"first-", "second-"} {
				names = names.Set(fmt.Sprint(alias, index), nil, (*Node)(nil).Set("1", nil, endpoints))
			}
		}
		v := readChange(t, previous, previous.Set("a", nil, names))
		require.NotNil(t, v.references.readEndpoints.others)
	}
}
