package directory

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

func TestReplicaProvesWhatItsSourceDoesThroughRandomChanges(t *testing.T) {
	random, query := rand.New(rand.NewPCG(1, 0)), Query{Selection: Selection{Scope: "0"}}
	var source, replica, workerCopy *Node
	for height := uint64(1); height <= 500; height++ {
		previous := source
		for range random.IntN(20) {
			keys := []string{fmt.Sprint(random.IntN(5)), fmt.Sprint(random.IntN(4)), fmt.Sprint(random.IntN(2)), fmt.Sprint(random.IntN(6))}
			// A shorter list of keys replaces a whole subtree by a value, or deletes it.
			source = setEntry(source, keys[:4-random.IntN(40)/13%4], [][]byte{nil, {}, {1}, {2}}[random.IntN(4)])
		}
		source.Seal(height)
		previousReplica := replica
		replica = lo.Must(ApplyDiff(replica, EncodeDiff(previous, source), source.GetHash(), height))
		require.Equal(t, query.Prove(previous, 0), query.Prove(previousReplica, 0), "the previous version")
		require.Equal(t, query.Prove(source, 0), query.Prove(replica, 0))
		workerCopy = lo.Must(query.Verify(source.GetHash(), query.Prove(replica, height-1), workerCopy))
	}
}

func TestDiffHoldsEachChangeOnce(t *testing.T) {
	var endpoints *Node
	for id := range uint64(1000) {
		endpoints = endpoints.Set(EncodeID(id), []byte("value"), nil)
	}
	publish := func(endpoints *Node) (root *Node) {
		for _, scope := range []string{"a", "b"} {
			root = root.Set(scope, nil, root.FindNested(scope).Set("web", nil, (*Node)(nil).Set("1", nil, endpoints)))
		}
		root.Seal(1)
		return root
	}
	previous := publish(endpoints)
	next := publish(endpoints.Set(EncodeID(7), nil, nil))
	replica, diff := lo.Must(ApplyDiff(nil, EncodeDiff(nil, previous), previous.GetHash(), 1)), EncodeDiff(previous, next)
	require.Less(t, len(diff), 50)
	replica = lo.Must(ApplyDiff(replica, diff, next.GetHash(), 2))
	require.Same(t, Selection{"a", "web"}.FindContent(replica).FindNested("1"), Selection{"b", "web"}.FindContent(replica).FindNested("1"))
}

func TestDamagedDiffIsRefused(t *testing.T) {
	root := buildDirectory(entry{"a", "web", "1", "1"}, entry{"a", "web", "1", "2"}, entry{"b", "db", "2", "3"})
	diff := EncodeDiff(nil, root)
	for index := range diff {
		_, err := ApplyDiff(nil, diff[:index], root.GetHash(), 1)
		require.ErrorIs(t, err, errInvalidDiff)
		for bit := range 8 {
			diff[index] ^= 1 << bit
			_, err = ApplyDiff(nil, diff, root.GetHash(), 1)
			require.ErrorIs(t, err, errInvalidDiff)
			diff[index] ^= 1 << bit
		}
	}
}
