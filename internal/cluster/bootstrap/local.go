package bootstrap

import (
	"fmt"
	"path/filepath"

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
