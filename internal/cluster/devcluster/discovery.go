package devcluster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/quorate/quorate/internal/cluster/bootstrap"
)

const (
	lockFile = "dev.lock"
	// registryDirectory holds a symbolic link to the directory of each running cluster.
	registryDirectory = "running"
	defaultDirectory  = "dev"
)

func getStateDirectory() (string, error) {
	if directory := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(directory) {
		return filepath.Join(directory, "quorate"), nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state", "quorate"), err
}

// GetDefaultDirectory returns the directory of the cluster that runs without --data-dir.
func GetDefaultDirectory() (string, error) {
	state, err := getStateDirectory()
	return filepath.Join(state, defaultDirectory), err
}

// register makes the cluster in the absolute path directory visible to FindAdminConfig.
func register(directory string) (unregister func(), err error) {
	state, err := getStateDirectory()
	if err != nil {
		return nil, err
	}
	link := filepath.Join(state, registryDirectory, fmt.Sprintf("%.8x", sha256.Sum256([]byte(directory))))
	if err := os.MkdirAll(filepath.Dir(link), 0o700); err != nil {
		return nil, err
	}
	// A link that stays is harmless: its directory is no longer locked.
	return func() { _ = os.Remove(link) }, renameio.Symlink(directory, link)
}

func isRunning(directory string) bool {
	lock := flock.New(filepath.Join(directory, lockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	acquired, err := lock.TryRLock()
	return err == nil && !acquired
}

// FindAdminConfig returns the administrator's configuration file of the user's running development cluster. Among
// several, it selects the one in the default directory, or fails.
func FindAdminConfig() (string, error) {
	state, err := getStateDirectory()
	if err != nil {
		return "", fmt.Errorf("no development cluster can be found: %w", err)
	}
	links, err := os.ReadDir(filepath.Join(state, registryDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("no development cluster can be found: %w", err)
	}
	var paths []string
	for _, link := range links {
		if directory, err := os.Readlink(filepath.Join(state, registryDirectory, link.Name())); err == nil && isRunning(directory) {
			paths = append(paths, filepath.Join(directory, bootstrap.AdminConfigFile))
		}
	}
	switch preferred := filepath.Join(state, defaultDirectory, bootstrap.AdminConfigFile); {
	case len(paths) == 0:
		return "", errors.New("no development cluster is running; start one with `quorate dev`")
	case len(paths) == 1:
		return paths[0], nil
	case slices.Contains(paths, preferred):
		return preferred, nil
	default:
		return "", fmt.Errorf("%d development clusters are running; select one of %s", len(paths), strings.Join(paths, ", "))
	}
}
