package driver

import (
	"context"
	"errors"
)

// ErrNoDirectory matches the error for a volume whose files are in no directory of the engine.
var ErrNoDirectory = errors.New("the volume has a plugin or options, so the worker cannot copy its files")

// VolumeLocator is a VolumeEngine whose own volumes can be the source of a move.
type VolumeLocator interface {
	// LocateVolume returns the directory with the files of the engine's volume with name.
	LocateVolume(ctx context.Context, name string) (string, error)
}
