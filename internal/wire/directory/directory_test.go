package directory

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

// entry holds the keys of one endpoint at the four levels.
type entry [endpointLevel + 1]string

func setEntry(n *Node, keys []string, value []byte) *Node {
	if len(keys) == 1 {
		return n.Set(keys[0], value, nil)
	}
	return n.Set(keys[0], nil, setEntry(n.FindNested(keys[0]), keys[1:], value))
}

func buildDirectory(entries ...entry) (root *Node) {
	for _, keys := range entries {
		root = setEntry(root, keys[:], []byte("value"))
	}
	root.Seal(1)
	return root
}

func collectEntries(entries map[entry]bool, n *Node, keys entry, level int) map[entry]bool {
	for leaf := range n.ListLeaves() {
		if keys[level] = leaf.Key; level == endpointLevel {
			entries[keys] = true
		}
		collectEntries(entries, leaf.Nested, keys, level+1)
	}
	return entries
}

func listEntries(root *Node) map[entry]bool {
	return collectEntries(map[entry]bool{}, root, entry{}, 0)
}

func TestCopiesMatchAModelThroughRandomChanges(t *testing.T) {
	random, model := rand.New(rand.NewPCG(1, 0)), map[entry]bool{}
	queries := []Query{{Selection: Selection{Scope: "0"}}, {Selection: Selection{"1", "2"}}, {Selection: Selection{"1", "absent"}}, {Selection: Selection{Scope: "absent"}}}
	copies, copyHeights := make([]*Node, len(queries)), make([]uint64, len(queries))
	var root *Node
	for height := uint64(1); height <= 1000; height++ {
		keys := entry{fmt.Sprint(random.IntN(3)), fmt.Sprint(random.IntN(4)), EncodeID(random.Uint64N(2)), EncodeID(random.Uint64N(5))}
		if model[keys] {
			root = setEntry(root, keys[:], nil)
			delete(model, keys)
		} else {
			root, model[keys] = setEntry(root, keys[:], []byte("value")), true
		}
		if root.Seal(height); root.GetHash() != buildDirectory(slices.Collect(maps.Keys(model))...).GetHash() {
			t.Fatalf("the hash at height %d depends on the order of changes", height)
		}
		index := random.IntN(len(queries))
		query := queries[index]
		verified, err := query.Verify(root.GetHash(), query.Prove(root, copyHeights[index]), copies[index])
		require.NoError(t, err)
		copies[index], copyHeights[index] = verified, height
		expected := maps.Clone(model)
		maps.DeleteFunc(expected, func(keys entry, _ bool) bool {
			return keys[0] != query.Scope || query.Name != "" && keys[1] != query.Name
		})
		reloaded := lo.Must(query.Verify(root.GetHash(), query.Prove(verified, 0), nil))
		if actual := listEntries(reloaded); !maps.Equal(actual, expected) {
			t.Fatalf("%v at height %d has %q, expected %q", query.Selection, height, slices.Collect(maps.Keys(actual)), slices.Collect(maps.Keys(expected)))
		}
	}
}

var (
	sampleDirectory = buildDirectory(entry{"a", "web", "1", "1"}, entry{"a", "web", "1", "2"}, entry{"a", "db", "2", "3"}, entry{"b", "db", "3", "4"})
	sampleQuery     = Query{Selection: Selection{Scope: "a"}}
)

func TestChangedOrIncompleteProofFails(t *testing.T) {
	genuine := sampleQuery.Prove(sampleDirectory, 0)
	// The proofs of other selections have the correct root, and omit a part of this one.
	proofs := [][]byte{Query{Selection: Selection{"a", "web"}}.Prove(sampleDirectory, 0), Query{Selection: Selection{Scope: "b"}}.Prove(sampleDirectory, 0)}
	for bit := range 8 * len(genuine) {
		changed := slices.Clone(genuine)
		changed[bit/8] ^= 1 << (bit % 8)
		proofs = append(proofs, changed, genuine[:bit/8])
	}
	for _, proof := range proofs {
		if _, err := sampleQuery.Verify(sampleDirectory.GetHash(), proof, nil); err == nil {
			t.Fatalf("proof %x verifies, and the genuine one is %x", proof, genuine)
		}
	}
	if _, err := sampleQuery.Verify(sampleDirectory.GetHash(), sampleQuery.Prove(sampleDirectory, 1), nil); !errors.Is(err, ErrUnknownReference) {
		t.Errorf("a proof without its base fails with %v", err)
	}
}

func FuzzVerify(f *testing.F) {
	f.Add(sampleQuery.Prove(sampleDirectory, 0))
	f.Fuzz(func(t *testing.T, proof []byte) {
		if verified, err := sampleQuery.Verify(sampleDirectory.GetHash(), proof, nil); err == nil && len(listEntries(verified)) != 3 {
			t.Fatalf("the verified entries are %v", listEntries(verified))
		}
	})
}

func TestSubsetsOfALargeServiceAreBoundedAndCoverIt(t *testing.T) {
	var entries []entry
	for id := range uint64(1000) {
		entries = append(entries, entry{"a", "web", "1", EncodeID(id)})
	}
	root, covered := buildDirectory(entries...), map[entry]bool{}
	for number := range 256 {
		query := Query{sampleQuery.Selection, certificate.PublicKey{byte(number)}}
		subset := listEntries(lo.Must(query.Verify(root.GetHash(), query.Prove(root, 0), nil)))
		if maps.Copy(covered, subset); len(subset) < MaxSelectedEndpoints/4 || len(subset) > MaxSelectedEndpoints {
			t.Fatalf("worker %d receives %d endpoints", number, len(subset))
		}
	}
	if len(covered) != len(entries) {
		t.Errorf("the subsets cover %d of %d endpoints", len(covered), len(entries))
	}
}

func TestLargeNetworkIsSelectedByName(t *testing.T) {
	var entries []entry
	for number := range MaxSelectedNames + 1 {
		entries = append(entries, entry{"a", fmt.Sprint(number), "1", "1"})
	}
	root := buildDirectory(entries...)
	for name, expectedCount := range map[string]int{"": 0, "7": 1} {
		query := Query{Selection: Selection{"a", name}}
		verified := lo.Must(query.Verify(root.GetHash(), query.Prove(root, 0), nil))
		if count := len(listEntries(verified)); count != expectedCount || query.IsTooLarge(query.FindContent(verified)) != (name == "") {
			t.Errorf("name %q selects %d endpoints, expected %d", name, count, expectedCount)
		}
	}
}

func TestContentOutlivesTheReuseOfItsPathBuffer(t *testing.T) {
	entries := lo.Times(50, func(index int) entry { return entry{fmt.Sprint(index % 10), fmt.Sprint(index / 10), "1", "1"} })
	root := buildDirectory(entries...)
	var buffer PathBuffer
	contents := map[Selection]*Node{}
	for _, keys := range entries {
		for _, selection := range []Selection{{Scope: keys[0]}, {keys[0], keys[1]}} {
			query := Query{Selection: selection}
			verified := lo.Must(query.VerifyInto(&buffer, root.GetHash(), query.Prove(root, 0), nil))
			require.Equal(t, query.Prove(root, 0), query.Prove(verified, 0))
			contents[selection] = query.FindContent(verified)
		}
	}
	for selection, content := range contents {
		require.Equal(t, listEntries(selection.FindContent(root)), listEntries(content))
		require.Equal(t, selection.FindContent(root).GetHash(), content.GetHash())
	}
}
