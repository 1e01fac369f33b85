package docker

import (
	"context"
	"fmt"

	"github.com/quorate/quorate/internal/worker/driver"
)

var _ driver.VolumeLocator = volumeEngine{}

func (e volumeEngine) LocateVolume(ctx context.Context, name string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	existing, err := e.findVolume(ctx, name)
	switch {
	case err != nil:
		return "", shortenEngineError(err)
	case existing == nil:
		return "", fmt.Errorf("the engine has no volume %s", name)
	case existing.Driver != "local" || existing.Options["device"] != "":
		// The directory of such a volume is empty while no container mounts it.
		return "", driver.ErrNoDirectory
	}
	return existing.Mountpoint, nil
}
