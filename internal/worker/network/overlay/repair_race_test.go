package overlay

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/worker/network/namespace"
	"github.com/quorate/quorate/internal/worker/network/nftables"
)

// flushSetAfterNextListing puts an nft on the PATH that flushes the set "addresses" after it has listed the table once.
func flushSetAfterNextListing(t *testing.T) {
	directory := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\n%[1]s \"$@\" || exit\n"+
		"if [ \"$1\" = list ] && mkdir %[2]s/flushed 2>/dev/null; then %[1]s flush set ip test addresses; fi\n", lo.Must(exec.LookPath("nft")), directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nft"), []byte(script), 0o700))
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
}

func TestChangeDuringARepairIsRepairedToo(t *testing.T) {
	dockertest.RequireIsolation(t)
	for _, isShared := range []bool{false, true} {
		t.Run(fmt.Sprint("shared=", isShared), func(t *testing.T) {
			router, table := lo.Must(namespace.Create()), nftables.NewTable("test", isShared)
			defer router.Close()
			table.SetNamespace(router)
			table.SetRules("set addresses { type ipv4_addr; }\nchain filter { ip saddr @addresses drop; }\n")
			table.SetElement(nftables.Element{Set: "addresses", Key: "192.0.2.1"}, new(""))
			lo.Must(table.Write(t.Context()))
			runNFT(t, router, "flush chain ip test filter")
			require.False(t, table.Check(t.Context()))

			flushSetAfterNextListing(t)
			lo.Must(table.Write(t.Context()))
			require.False(t, table.Check(t.Context()), "the flush has gone unnoticed")
			lo.Must(table.Write(t.Context()))
			require.True(t, table.Check(t.Context()))
			require.Contains(t, lo.Must(table.ListSet(t.Context(), "addresses")), "192.0.2.1")
		})
	}
}
