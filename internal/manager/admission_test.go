package manager

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

func TestForgedCommandIsFoundAtEveryIndexOfEveryBatchSize(t *testing.T) {
	scope := certificate.CommandScope(certificate.Hash{1})
	var cache verifierCache
	var commands []*state.Command
	for size := 1; size <= 4*minBatchSignatures; size++ {
		key, body := certificate.NewKeyFromSeed([certificate.SeedSize]byte{byte(size % 2)}), fmt.Append(nil, size)
		commands = append(commands, &state.Command{Signer: key.Public(), Signed: &api.SignedCommand{Command: body, Signature: key.Sign(scope, body)}})
		if forged := cache.findForgedCommand(scope, commands); forged != nil {
			t.Fatalf("size %d: the valid command %q was refused", size, forged.Signed.Command)
		}
		for index, command := range commands {
			valid := command.Signed.Signature
			for _, signature := range [][]byte{key.Sign(scope, nil), valid[:63], nil} {
				command.Signed.Signature = signature
				if cache.findForgedCommand(scope, commands) != command {
					t.Fatalf("size %d: signature %x at index %d was not found", size, signature, index)
				}
			}
			command.Signed.Signature = valid
		}
	}
}

func TestPanicInAParallelChunkReachesTheCaller(t *testing.T) {
	require.Panics(t, func() { processChunks(make([]int, 2*parallelThreshold), func([]int) { panic("bug") }) })
}
