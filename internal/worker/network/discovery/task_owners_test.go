package discovery

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

func TestOnlyACurrentProofWithTheTaskReplacesItsSubscription(t *testing.T) {
	var empty *directory.Node
	epoch, owner := linktest.NewEpoch(t), directory.Selection{Scope: "backend", Name: "web"}
	endpoints := empty.Set(directory.EncodeID(7), api.Encode(&workerpb.DirectoryEndpoint{Address: 0x0a420009}), nil)
	root := empty.Set(owner.Scope, nil, empty.Set(owner.Name, nil, empty.Set(directory.EncodeID(1), []byte{}, endpoints)))
	root.Seal(1)
	nodes := directory.Query{Selection: owner}.Prove(root, 0)
	for name, test := range map[string]struct {
		scope, name string
		height      uint64
		nodes       []byte
		isAdopted   bool
	}{
		"task name":     {"backend", "task-7", 10, nodes, true},
		"address":       {"backend", "9.0.66.10.in-addr.arpa", 10, nodes, true},
		"other task":    {"backend", "task-8", 10, nodes, false},
		"leading zero":  {"backend", "task-07", 10, nodes, false},
		"other network": {"frontend", "task-7", 10, nodes, false},
		"older":         {"backend", "task-7", 9, nodes, false},
		"invalid proof": {"backend", "task-7", 10, nodes[1:], false},
	} {
		m, requested := NewMirror(certificate.PublicKey{}), directory.Selection{Scope: test.scope, Name: test.name}
		m.Subscribe([]directory.Selection{requested}, guard.Position{Epoch: epoch.Trust.Current().Epoch(), Height: 10})
		update := certifyDirectory(epoch, test.height, root, 0, 1, 2)
		update.Proofs = []*workerpb.DirectoryProof{{Scope: owner.Scope, Name: owner.Name, Nodes: test.nodes}}
		require.Equal(t, test.isAdopted, lo.Must(m.AcceptUpdate(update, epoch.Trust.Current())), name)
		require.Equal(t, []directory.Selection{lo.Ternary(test.isAdopted, owner, requested)}, lo.Keys(m.subscriptions), name)
	}
}
