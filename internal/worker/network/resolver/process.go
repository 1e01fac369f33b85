package resolver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/worker/network/helper"
	"github.com/quorate/quorate/internal/worker/network/namespace"
)

const programName = "quorate-resolver-v2"

// ProbeBytes is the length of a probe, which its response repeats.
const ProbeBytes = 8

func init() { helper.RunIfSelected(programName, serveSockets) }

// GetProcess returns the resolver that reads d.
func (d Directory) GetProcess() helper.Process {
	return helper.Process{Name: programName, Directory: string(d)}
}

// EnsureProcess starts the resolver unless it runs. It listens in router, and its upstream queries leave from the
// caller's namespace, where the machine's DNS servers may be on loopback.
func (d Directory) EnsureProcess(router namespace.Namespace) error {
	if d.GetProcess().IsRunning() {
		return nil
	}
	var files []*os.File
	defer func() {
		for _, file := range files {
			_ = file.Close()
		}
	}()
	addSocket := func(socket interface {
		File() (*os.File, error)
		Close() error
	}, err error) error {
		if err != nil {
			return err
		}
		file, err := socket.File()
		files = append(files, file)
		return errors.Join(err, socket.Close())
	}
	err := router.Run(func() error {
		return errors.Join(
			addSocket(net.ListenUDP("udp4", &net.UDPAddr{Port: Port})),
			addSocket(net.ListenTCP("tcp4", &net.TCPAddr{Port: Port})),
			addSocket(net.ListenUDP("udp4", &net.UDPAddr{Port: ProbePort})))
	})
	if err != nil {
		return fmt.Errorf("open the resolver's sockets: %w", err)
	}
	return d.GetProcess().Start(files...)
}

// ReplaceOutdatedProcess replaces a running resolver of another release, and keeps its sockets open meanwhile.
func (d Directory) ReplaceOutdatedProcess(ctx context.Context) error {
	return d.GetProcess().ReplaceIfOutdated(ctx, []helper.FileSelector{
		selectServerSocket(unix.SOCK_DGRAM, Port), selectServerSocket(unix.SOCK_STREAM, Port), selectServerSocket(unix.SOCK_DGRAM, ProbePort),
	})
}

// selectServerSocket selects the socket of socketType that is bound to port, and no accepted connection.
func selectServerSocket(socketType, port int) helper.FileSelector {
	return func(descriptor int) bool {
		// These calls fail for a file that is no socket.
		actualType, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TYPE)
		isListening, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
		address, _ := unix.Getsockname(descriptor)
		bound, isIPv4 := address.(*unix.SockaddrInet4)
		return isIPv4 && bound.Port == port && actualType == socketType && (socketType != unix.SOCK_STREAM || isListening != 0)
	}
}

func serveSockets(directory string) error {
	packets, udpErr := net.FilePacketConn(os.NewFile(helper.FirstDescriptor, "udp"))
	listener, tcpErr := net.FileListener(os.NewFile(helper.FirstDescriptor+1, "tcp"))
	probes, probeErr := net.FilePacketConn(os.NewFile(helper.FirstDescriptor+2, "probes"))
	if err := errors.Join(udpErr, tcpErr, probeErr); err != nil {
		return err
	}
	queries, result := newHandler(Directory(directory), listSystemServers), make(chan error)
	for _, server := range []*dns.Server{{PacketConn: packets, Handler: queries}, {Listener: listener, Handler: queries}} {
		go func() { result <- server.ActivateAndServe() }()
	}
	go func() { result <- serveProbes(Directory(directory), probes) }()
	return <-result
}
