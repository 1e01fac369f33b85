package resolver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/miekg/dns"

	"github.com/quorate/quorate/internal/async/wait"
)

// ProgramName is the first argument of a resolver. The second is its Files.
const ProgramName = "quorate-resolver"

// The descriptors that a resolver inherits. Its standard error is a log file, whose lock it holds until it exits.
const udpDescriptor, tcpDescriptor = 3, 4

func init() {
	if len(os.Args) == 2 && os.Args[0] == ProgramName {
		if err := runProcess(Files(os.Args[1])); err != nil {
			fmt.Fprintln(os.Stderr, ProgramName+":", err)
			syscall.Exit(1)
		}
		// os.Exit would run the exit hooks of the race detector and of coverage.
		syscall.Exit(0)
	}
}

// runProcess serves until the table is removed.
func runProcess(files Files) error {
	packets, udpErr := net.FilePacketConn(os.NewFile(udpDescriptor, "udp"))
	listener, tcpErr := net.FileListener(os.NewFile(tcpDescriptor, "tcp"))
	if err := cmp.Or(udpErr, tcpErr); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	queries := newHandler(files, listSystemServers)
	for _, server := range []*dns.Server{{PacketConn: packets, Handler: queries}, {Listener: listener, Handler: queries}} {
		go func() { cancel(server.ActivateAndServe()) }()
	}
	return wait.Until(ctx, exitPollInterval, func() bool {
		_, err := os.Stat(files.getTablePath())
		return errors.Is(err, fs.ErrNotExist)
	})
}

// acquireLock fails with EWOULDBLOCK while a resolver runs.
func (f Files) acquireLock() (*os.File, error) {
	lock, err := os.OpenFile(filepath.Join(string(f), "resolver.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// EnsureProcess starts a resolver on address unless one runs. The table must exist.
func (f Files) EnsureProcess(address netip.AddrPort) error {
	lock, err := f.acquireLock()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil
	} else if err != nil {
		return err
	}
	defer lock.Close()
	packets, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	defer packets.Close()
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	defer listener.Close()
	udpFile, err := packets.File()
	if err != nil {
		return err
	}
	defer udpFile.Close()
	tcpFile, err := listener.File()
	if err != nil {
		return err
	}
	defer tcpFile.Close()
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{ProgramName, string(f)}, Env: []string{"GOMAXPROCS=2"}, Dir: "/",
		Stderr: lock, ExtraFiles: []*os.File{udpFile, tcpFile}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start the resolver: %w", err)
	}
	// The next call replaces a resolver that has exited.
	go func() { _ = command.Wait() }()
	return nil
}

// StopProcess removes the table, and waits until no resolver runs.
func (f Files) StopProcess(ctx context.Context) error {
	if err := os.RemoveAll(f.getTablePath()); err != nil {
		return err
	}
	return wait.Until(ctx, pollInterval, func() bool {
		lock, err := f.acquireLock()
		if err == nil {
			err = lock.Close()
		}
		return !errors.Is(err, syscall.EWOULDBLOCK)
	})
}
