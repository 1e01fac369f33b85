package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func TestSalvageSelectsEveryBlockThatMayHaveCommitted(t *testing.T) {
	// The base is block "b" at height 10 of view 1, which manager 1 leads. Each further letter of a name is one child.
	// Block "x" conflicts with the base, and a block whose name ends with "N" is in view 2. Only block "b0" has no commands.
	names := map[certificate.Hash]string{}
	var encodeBlock func(name string) []byte
	encodeBlock = func(name string) []byte {
		header := certificate.Header{Epoch: 1, View: 1, ParentView: 1, Height: 9 + uint64(len(name)), PayloadHash: certificate.HashPayload([]byte(name))}
		if strings.HasSuffix(name, "N") {
			header.View = 2
		}
		if len(name) > 1 {
			header.ParentHash = certificate.HashHeader(encodeBlock(name[:len(name)-1]))
		}
		names[certificate.HashHeader(header.Encode())] = name
		return header.Encode()
	}
	checkpoint := certificate.Checkpoint{Epoch: 1, View: 1, Height: 10, BlockHash: certificate.HashHeader(encodeBlock("b"))}
	for name, test := range map[string]struct {
		// tips holds each manager's last vote. An empty one stands for a lost journal.
		tips [certificate.ManagerCount]string
		// expected has the blocks of each source.
		expected []string
	}{
		"no vote above the base":       {[...]string{"b", "", "b", ""}, []string{"b"}},
		"one chain":                    {[...]string{"b1", "b11", "", "b"}, []string{"b11"}},
		"a later view":                 {[...]string{"b111", "", "b1N", ""}, []string{"b1N"}},
		"a branch that lost":           {[...]string{"x11", "", "b1", ""}, []string{"b1"}},
		"the leader hides a block":     {[...]string{"b1", "b222", "", ""}, []string{"b1"}},
		"a tie":                        {[...]string{"b11", "b111", "b12", ""}, []string{"b11 b12"}},
		"two followers against one":    {[...]string{"b222", "", "b1", "b11"}, []string{"b11 b222"}},
		"all journals spare one voter": {[...]string{"b1", "b111", "b11", "b"}, []string{"b111", "b11"}},
		"a block without commands":     {[...]string{"b0", "", "b0", ""}, []string{"b0", "b"}},
		"one voter denies commands":    {[...]string{"b0", "", "b1", ""}, []string{"b0 b1"}},
	} {
		var votes managerVotes
		for voter, tip := range test.tips {
			votes[voter] = &api.ManagerVotes{IsComplete: tip != "", HasNoCommands: tip == "b0"}
			for length := range len(tip) {
				if block := tip[:length+1]; strings.HasSuffix(block, "N") == strings.HasSuffix(tip, "N") {
					votes[voter].Headers = append(votes[voter].Headers, encodeBlock(block))
				}
			}
		}
		var actual []string
		for _, source := range listSalvageSources(salvageBase{verifiedCheckpoint: &verifiedCheckpoint{checkpoint: checkpoint}}, votes) {
			var blocks []string
			for _, block := range source.blocks {
				blocks = append(blocks, names[certificate.Hash(block.Hash)])
			}
			actual = append(actual, strings.Join(blocks, " "))
		}
		require.Equal(t, test.expected, actual, name)
	}
}
