package workload

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

func newTaskForwardCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "port-forward TASK [LOCAL_PORT:]PORT",
		Short: "Forward a local TCP port to a port in a task's container",
		Long: "Forward a TCP port on 127.0.0.1 to a port on the loopback interface of a task's container, until interrupted.\n" +
			taskArgumentHelp + " The default LOCAL_PORT is PORT, and 0 selects a free one.\n" +
			"Every user of this machine can connect to the local port.",
		Example: "  quorate task port-forward db.1 15432:5432",
		Args:    cobra.ExactArgs(2),
	}
	var options client.ForwardOptions
	command.Flags().StringVar(&options.Manager, "manager", "", managerFlagUsage)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) error {
		task, err := parseTaskArgument(arguments[0])
		if err != nil {
			return err
		}
		localPort, port, err := parseForwardedPorts(arguments[1])
		if err != nil {
			return err
		}
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(localPort)})
		if err != nil {
			return fmt.Errorf("%w; choose another local port with LOCAL_PORT:%d", err, port)
		}
		options.OnReady = func() {
			// The port works without this notice.
			_ = a.PrintLines(output.Object{"address": listener.Addr().String(), "task": arguments[0], "port": port},
				fmt.Sprintf("Forwarding %s to port %d of task %s", listener.Addr(), port, arguments[0]))
		}
		var stderrMutex sync.Mutex
		options.OnError = func(err error) {
			stderrMutex.Lock()
			defer stderrMutex.Unlock()
			output.PrintLine(a.Stderr, "Warning: a connection has failed: %v", err)
		}
		if err := conn.Client.ForwardPort(ctx, task, port, listener, options); ctx.Err() == nil {
			return err
		}
		return nil
	})
	return command
}

func parseForwardedPorts(text string) (localPort, port uint16, _ error) {
	localText, portText, hasLocalPort := strings.Cut(text, ":")
	if !hasLocalPort {
		portText = localText
	} else if localText == "" {
		localText = "0"
	}
	local, localErr := strconv.ParseUint(localText, 10, 16)
	remote, remoteErr := strconv.ParseUint(portText, 10, 16)
	if localErr != nil || remoteErr != nil || remote == 0 {
		return 0, 0, app.NewUsageError("the ports are %q, expected PORT or LOCAL_PORT:PORT, with a PORT from 1 to 65535", text)
	}
	return uint16(local), uint16(remote), nil
}
