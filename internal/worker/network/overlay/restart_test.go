package overlay

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/namespace"
	"github.com/quorate/quorate/internal/worker/network/nftables"
)

// restartRouter closes previous, and returns the router of the next agent after its first update.
func restartRouter(t *testing.T, previous *Router) *Router {
	previous.Close()
	router, err := Open(previous.site.Config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, router.RemoveAll(context.Background())) })
	for taskID, task := range previous.tasks {
		require.NoError(t, router.AdoptTask(taskID, task.Attachment, task.process.pid))
	}
	router.ApplyView(previous.pending.workerKey, previous.view)
	require.NoError(t, router.update(t.Context(), true))
	return router
}

// countDeletions returns the number of tables, chains and elements that the kernel deletes in n during run, by kind.
func countDeletions(t *testing.T, n namespace.Namespace, run func()) map[string]int {
	var events polledSocket
	require.NoError(t, events.open(n, unix.AF_NETLINK, unix.NETLINK_NETFILTER))
	defer events.close()
	require.NoError(t, unix.SetsockoptInt(events.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 16<<20))
	require.NoError(t, unix.Bind(events.descriptor, &unix.SockaddrNetlink{Groups: 1 << (unix.NFNLGRP_NFTABLES - 1)}))
	run()
	kinds := map[uint8]string{unix.NFT_MSG_DELTABLE: "table", unix.NFT_MSG_DELCHAIN: "chain", unix.NFT_MSG_DELSETELEM: "element"}
	counts, buffer := map[string]int{}, make([]byte, 1<<16)
	for {
		length, err := unix.Read(events.descriptor, buffer)
		if err != nil {
			require.ErrorIs(t, err, unix.EAGAIN)
			return counts
		}
		for _, message := range lo.Must(syscall.ParseNetlinkMessage(buffer[:length])) {
			if kind, isDeletion := kinds[uint8(message.Header.Type)]; isDeletion {
				counts[kind]++
			}
		}
	}
}

func runNFT(t *testing.T, n namespace.Namespace, script string) (output string) {
	require.NoError(t, n.Run(func() (err error) {
		output, err = nftables.RunProgram(t.Context(), script, "nft", "-f", "-")
		return err
	}))
	return output
}

// A packet in flight misses an object that a transaction deletes, even if the transaction adds it again.
func TestRestartAndChangeOfRulesDeleteNoObjectInUse(t *testing.T) {
	dockertest.RequireIsolation(t)
	local, remote := &workerpb.DirectoryEndpoint{Address: getTaskAddress(0, 9)}, &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 9)}
	view := setService(setService(nil, "blue", 1, remote), "red", 1, local, remote)
	router := openRoutersWithTunnel(t, view, api.TunnelKind_TUNNEL_KIND_VXLAN, makeRemoteRoute(2))[0]
	startTask(t, router, uint64(local.Address), local.Address, "red")
	for index := range 8 {
		startTask(t, router, uint64(1+index), getTaskAddress(0, 20+index), fmt.Sprint("network", index))
	}
	restart := func() { router = restartRouter(t, router) }
	require.Empty(t, countDeletions(t, router.site.host, restart), "restart, on the host")
	require.Empty(t, countDeletions(t, router.site.router, restart), "restart, in the router")

	require.Empty(t, countDeletions(t, router.site.router, func() {
		previousRules := router.path.rules
		router.AddTask(100, &Attachment{Address: ConvertAddress(getTaskAddress(0, 100)), Networks: strings.Split("abcdefghi", "")})
		require.NoError(t, router.update(t.Context(), true))
		require.NotEqual(t, previousRules, router.path.rules)
	}), "change of the rules")
	require.Equal(t, []string{"element"}, lo.Keys(countDeletions(t, router.site.router, func() {
		router.RemoveTask(100)
		restart()
	})), "restart without a task")
}

// A replacement of the device would fail connections.
func TestRestartKeepsTheVXLANDevice(t *testing.T) {
	dockertest.RequireIsolation(t)
	router := openRoutersWithTunnel(t, discovery.View{}, api.TunnelKind_TUNNEL_KIND_VXLAN, makeRemoteRoute(2))[0]
	expectedIndex := lo.Must(router.site.links.LinkByName(vxlanName)).Attrs().Index
	require.Equal(t, expectedIndex, lo.Must(restartRouter(t, router).site.links.LinkByName(vxlanName)).Attrs().Index)
}

func TestRestartRevertsForeignChangesOfTheTable(t *testing.T) {
	dockertest.RequireIsolation(t)
	router := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 9)}))[0]
	listLines := func() []string {
		return slices.Sorted(strings.Lines(runNFT(t, router.site.host, "list table ip quorate0")))
	}
	expected := listLines()
	for _, script := range []string{
		"add element ip quorate0 ports { tcp . 22 }",
		"flush set ip quorate0 ports",
		"add rule ip quorate0 translate_published drop",
		"add chain ip quorate0 filter_forwarded { policy drop; }",
		"add table ip quorate0 { flags dormant; }",
		"table ip quorate0 { chain other {}; map others { type mark : verdict; elements = { 1 : jump other }; }; }",
		"delete table ip quorate0; table ip quorate0 { set ports { type ipv4_addr; }; }",
	} {
		runNFT(t, router.site.host, script)
		router = restartRouter(t, router)
		require.Equal(t, expected, listLines(), script)
	}
}
