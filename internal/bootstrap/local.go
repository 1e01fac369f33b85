package bootstrap

import (
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
)

// LocalCluster is a cluster whose keys and data are all under one directory.
type LocalCluster struct {
	Trust           *certificate.Trust
	AdminConfig     client.Config
	AdminConfigPath string
	RecoveryKeyPath string
	KeyDirectories  [certificate.ManagerCount]string
	DataDirectories [certificate.ManagerCount]string
}

// GetLocalManagerName returns the name of a local cluster's first manager with index, and of its subdirectory.
func GetLocalManagerName(index int) string { return fmt.Sprintf("manager%d", index+1) }

// CreateLocalCluster creates a cluster in directory, with initialized managers that will listen on addresses.
func CreateLocalCluster(directory string, addresses [certificate.ManagerCount]string) (*LocalCluster, error) {
	cluster := locateLocalCluster(directory)
	identities := make([]*api.Manager, len(addresses))
	for index, address := range addresses {
		var err error
		if identities[index], err = CreateManagerKeys(cluster.KeyDirectories[index], GetLocalManagerName(index), address); err != nil {
			return nil, err
		}
	}
	trust, err := CreateCluster(directory, DefaultAdminName, identities)
	if err != nil {
		return nil, err
	}
	for index := range addresses {
		if err := InitializeManager(cluster.KeyDirectories[index], cluster.DataDirectories[index], trust, ""); err != nil {
			return nil, err
		}
	}
	return OpenLocalCluster(directory)
}

// OpenLocalCluster loads what CreateLocalCluster wrote.
func OpenLocalCluster(directory string) (*LocalCluster, error) {
	cluster := locateLocalCluster(directory)
	config, err := client.LoadConfig(cluster.AdminConfigPath)
	if err != nil {
		return nil, err
	}
	cluster.AdminConfig, cluster.Trust = config, config.Trust
	return cluster, nil
}

func locateLocalCluster(directory string) *LocalCluster {
	cluster := &LocalCluster{
		AdminConfigPath: filepath.Join(directory, AdminConfigFile),
		RecoveryKeyPath: filepath.Join(directory, RecoveryKeyFile),
	}
	for index := range certificate.ManagerCount {
		cluster.KeyDirectories[index] = filepath.Join(directory, GetLocalManagerName(index), "keys")
		cluster.DataDirectories[index] = filepath.Join(directory, GetLocalManagerName(index), "data")
	}
	return cluster
}

// portReservations keeps the UDP sockets of ListenOnLoopback from the garbage collector, which would close them.
var portReservations sync.Map

// ListenOnLoopback listens on a random free port of 127.0.0.1 that is outside the ephemeral range, so that a
// restarted manager can bind it again. It holds the UDP port of the same number until the process exits, so that no
// other call, in any process, takes the port while the listener is closed.
func ListenOnLoopback() (listener net.Listener, err error) {
	for range maxListenAttempts {
		address := fmt.Sprintf("127.0.0.1:%d", minLoopbackPort+rand.IntN(maxLoopbackPort-minLoopbackPort))
		var reservation net.PacketConn
		if reservation, err = net.ListenPacket("udp", address); err != nil {
			continue
		}
		if listener, err = net.Listen("tcp", address); err == nil {
			portReservations.Store(address, reservation)
			return listener, nil
		}
		_ = reservation.Close()
	}
	return nil, fmt.Errorf("no free loopback port in %d attempts: %w", maxListenAttempts, err)
}
