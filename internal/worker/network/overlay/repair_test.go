package overlay

import (
	"context"
	"log/slog"
	"os/exec"
	"syscall"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

func openSingleRouter(t *testing.T) *Router {
	dockertest.RequireIsolation(t)
	router := lo.Must(Open(Config{Owner: "0123456789ac", Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { require.NoError(t, router.RemoveAll(context.Background())) })
	workerKey, tunnel := certificate.PublicKey{1}, router.GetTunnel()
	router.ApplyView(workerKey, discovery.View{routesSelection: buildFleetRoutes(1, workerKey, tunnel)})
	require.NoError(t, router.update(t.Context(), false))
	return router
}

func TestRepairCompletesAnInterfaceThatACrashHasLeftUnconfigured(t *testing.T) {
	s, command := openSingleRouter(t).site, exec.Command("sleep", "1h")
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	container, _ := lo.Must2(openProcessNamespace(command.Process.Pid))
	defer container.Close()
	attachment, attributes := &Attachment{Address: ConvertAddress(getTaskAddress(0, 2))}, netlink.NewLinkAttrs()
	attributes.Name = getLinkName(attachment.Address)
	pair := netlink.NewVeth(attributes)
	pair.PeerName, pair.PeerNamespace = InterfaceName, netlink.NsFd(container.Fd())
	require.NoError(t, s.links.LinkAdd(pair))

	process := lo.Must(s.findProcess(command.Process.Pid))
	require.NoError(t, s.repairTask(&localTask{Attachment: attachment, process: process}))
	links := lo.Must(container.OpenNetlink())
	defer links.Close()
	require.NotEmpty(t, lo.Must(links.RouteList(nil, netlink.FAMILY_V4)))
}
