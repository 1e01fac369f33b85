package containers

import (
	"net"
	"path/filepath"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/lab/byzantine"
)

func TestLogDriversAndStatisticsBesideAManagerThatForgesStatus(t *testing.T) {
	_, m := startMachineBesideFaultyManager(t, byzantine.ForgeStatus)
	m.pushImage("web:1", "1")
	socketPath := filepath.Join(t.TempDir(), "s")
	syslog := lo.Must(net.ListenPacket("unixgram", socketPath))
	defer syslog.Close()
	create := "service create --name web --limit-memory 64M --limit-cpu 0.1 --update-monitor 100ms --log-driver syslog --log-opt syslog-address=unixgram://" + socketPath +
		" REGISTRY/web:1 print=hello spin"
	m.expectFailure(create, "grant add web log-driver:syslog")
	m.expectSuccess("grant add web log-driver:syslog", "")
	m.expectSuccess(create, "")
	m.waitForOutput("service logs web", "hello")
	message := make([]byte, 1024)
	length, _, err := syslog.ReadFrom(message)
	require.NoError(t, err)
	require.Contains(t, string(message[:length]), "hello")

	m.waitForOutput("service stats --no-stream web", `web\.1 +\S+ +([1-9]|0\.[1-9])[\d.]*% +[1-9][\d.]*[KM]iB / 64MiB +\S+B / \S+B +[1-9]`)

	m.expectFailure("service update web --log-driver none", "service logs")
	m.expectSuccess("service update web --log-opt max-size=1m --log-driver json-file --args print=second --restart-delay 1h --detach", "")
	m.waitForOutput("service logs web", "second")
}
