package wireguard

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/tun"

	"github.com/quorate/quorate/internal/worker/network/helper"
	"github.com/quorate/quorate/internal/worker/network/namespace"
)

// programName is the first argument of wireguard-go. Its TUN device is in the router, and its UDP socket on the host.
const programName = "quorate-wireguard"

// controlDirectory is where wgctrl and wg(8) look for devices in user space.
const controlDirectory = "/var/run/wireguard"

func init() { helper.RunIfSelected(programName, serveDevice) }

func getControlPath(name string) string { return filepath.Join(controlDirectory, name+".sock") }

// startProcess creates a TUN device in router, which lasts as long as process.
func startProcess(process helper.Process, router namespace.Namespace, name string) error {
	var tunFile *os.File
	err := router.Run(func() (err error) {
		tunFile, err = openTUN(name)
		return err
	})
	if err != nil {
		return fmt.Errorf("the kernel has no WireGuard, and wireguard-go needs a TUN device: %w", err)
	}
	defer tunFile.Close()
	controlPath := getControlPath(name)
	if err := errors.Join(os.MkdirAll(controlDirectory, 0o755), os.RemoveAll(controlPath)); err != nil {
		return err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: controlPath})
	if err != nil {
		return err
	}
	defer listener.Close()
	listener.SetUnlinkOnClose(false)
	// The socket reveals the private key, which the device does not have yet.
	if err := os.Chmod(controlPath, 0o600); err != nil {
		return err
	}
	controlFile, err := listener.File()
	if err != nil {
		return err
	}
	defer controlFile.Close()
	return process.Start(tunFile, controlFile)
}

func openTUN(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	// IFF_VNET_HDR enables segmentation offload.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

// foreignDevice is a TUN device of another namespace, whose MTU cannot be read. wireguard-go needs the MTU only to
// limit its padding, and GetMTU leaves room for that.
type foreignDevice struct{ tun.Device }

func (foreignDevice) MTU() (int, error) { return math.MaxUint16, nil }

// serveDevice returns when the TUN device has been deleted.
func serveDevice(string) error {
	tunDevice, _, err := tun.CreateUnmonitoredTUNFromFD(helper.FirstDescriptor)
	if err != nil {
		return err
	}
	listener, err := net.FileListener(os.NewFile(helper.FirstDescriptor+1, "control"))
	if err != nil {
		return err
	}
	// The log is in memory, and wireguard-go would write to it for every packet that it cannot send.
	tunnel := device.NewDevice(
		foreignDevice{tunDevice},
		conn.NewDefaultBind(),
		device.NewLogger(device.LogLevelSilent, ""),
	)
	if err := tunnel.Up(); err != nil {
		return err
	}
	go func() {
		<-tunnel.Wait()
		_ = listener.Close()
	}()
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go tunnel.IpcHandle(connection)
	}
}
