package volumestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/spec/taskspec"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// The errors of an order that a retry does not change.
var (
	// ErrMissing matches the error for a copy whose marker or data is certainly absent.
	ErrMissing = errors.New("the copy is missing")
	// ErrForeign matches the refusal to create a copy beside data that may be the one that its service expects.
	ErrForeign = errors.New("the engine has a volume of this name that is no copy")
)

// ExecuteOrder carries out order durably. It can be repeated after an error or a crash.
func (s *Store) ExecuteOrder(ctx context.Context, order *statepb.CopyOrder) error {
	return s.runChecked(func() error {
		copyID := order.GetMarker().GetCopyId()
		if !order.GetMarker().GetIsActive() {
			s.reactivatedCopies.Delete(copyID)
		}
		file, err := s.readMarker(copyID)
		switch {
		case err != nil:
			return err
		case order.Deletes:
			return s.deleteCopy(ctx, order, file)
		case file != nil && file.Marker != nil:
			return s.updateMarker(ctx, order, file)
		case order.MayCreate || order.MayAdopt:
			return s.addCopy(ctx, order, file != nil)
		}
		return fmt.Errorf("%w: the store has no marker for it", ErrMissing)
	})
}

// updateMarker also writes the marker of a copy that lacks its data, because that data may return.
func (s *Store) updateMarker(ctx context.Context, order *statepb.CopyOrder, file *markerFile) error {
	stored := file.Marker
	file.Marker = order.Marker
	switch err := s.writeMarker(order.Marker.CopyId, file); {
	case err != nil && isReactivation(stored, order.Marker):
		s.reactivatedCopies.Store(order.Marker.CopyId, true)
		return fmt.Errorf("%w; %w", err, ErrNotRewritten)
	case err != nil:
		return err
	}
	return s.checkData(ctx, order.Marker.CopyId, file)
}

// addCopy creates or adopts the data of a copy without a marker. hasIntent is set if an earlier attempt has begun to create a volume.
func (s *Store) addCopy(ctx context.Context, order *statepb.CopyOrder, hasIntent bool) error {
	origin, err := s.describeOrigin(order.Marker)
	if err != nil {
		return err
	}
	defer s.lockSource(origin.Source)()
	copyID, file := order.Marker.CopyId, &markerFile{Origin: origin, IsInPlace: true}
	switch {
	case !order.MayCreate:
		err = s.checkData(ctx, copyID, file)
	case !isDeletable(origin):
		err = s.requireExisting(ctx, origin)
	case origin.MountsDevice() || statepb.IsMigratedCopy(copyID):
		// A task of feature level 4 may be creating the volume of a migrated copy at the same time.
		err = s.config.Engine.CreateVolume(ctx, origin)
	case hasIntent:
		err = s.resumeCreation(ctx, order, origin)
	default:
		err = s.createData(ctx, order, file)
	}
	if err == nil && origin.External {
		file.IsLocalExternal, err = s.config.Engine.IsLocalVolume(ctx, origin.Source)
	}
	if err != nil {
		return err
	}
	file.Marker = order.Marker
	return s.writeMarker(copyID, file)
}

func (s *Store) describeOrigin(marker *statepb.CopyMarker) (*api.Mount, error) {
	if len(marker.GetVolumes()) == 0 {
		return nil, errors.New("the order names no volume")
	}
	definition := marker.Volumes[0].GetDefinition()
	if definition.GetKind() == api.VolumeKind_VOLUME_KIND_HOST_PATH {
		return &api.Mount{Type: api.MountType_MOUNT_TYPE_BIND, Source: definition.GetSource()}, nil
	}
	origin := &api.Mount{
		Source: definition.GetSource(), External: definition.GetExternal(), VolumeDriver: definition.GetDriver(), VolumeOptions: definition.GetOptions(),
	}
	spec := &api.TaskSpec{Container: &api.ContainerSpec{Mounts: []*api.Mount{origin}}}
	origin = taskspec.ExpandPlaceholders(spec, taskspec.Identity{Worker: s.config.WorkerName}).Container.Mounts[0]
	return origin, driver.CheckVolumeName(origin.Source)
}

func (s *Store) lockSource(source string) (unlock func()) {
	value, _ := s.sourceMutexes.LoadOrStore(source, &sync.Mutex{})
	mutex := value.(*sync.Mutex)
	mutex.Lock()
	return mutex.Unlock
}

// isDeletable is false for data that exists independently of the cluster.
func isDeletable(origin *api.Mount) bool {
	return origin.Type == api.MountType_MOUNT_TYPE_VOLUME && !origin.External
}

func (s *Store) requireExisting(ctx context.Context, origin *api.Mount) error {
	exists, err := s.config.Engine.HasVolume(ctx, origin)
	if err == nil && !exists {
		return fmt.Errorf("%s does not exist on the worker; create it there", origin.Source)
	}
	return err
}

// createData gives a new copy an empty directory or volume, or the engine's volume that the order may adopt. It sets file.IsInPlace.
func (s *Store) createData(ctx context.Context, order *statepb.CopyOrder, file *markerFile) error {
	copyID, origin := order.Marker.CopyId, file.Origin
	exists, err := s.config.Engine.HasVolume(ctx, origin)
	var otherID uint64
	if exists {
		otherID, err = s.findOtherCopyInPlace(copyID, origin.Source)
	}
	switch {
	case err != nil:
		return err
	case exists && otherID == 0 && order.MayAdopt:
		return nil
	case exists && otherID == 0:
		return fmt.Errorf("%w: %s", ErrForeign, origin.Source)
	case !origin.UsesPlugin() && len(origin.VolumeOptions) == 0:
		file.IsInPlace = false
		return s.createDataDirectory(ctx, copyID)
	case exists:
		// A volume with a plugin or options has the name of its source, so a worker has at most one.
		return fmt.Errorf("the engine's volume %s is the copy %s; select or remove that copy", origin.Source, api.FormatCopyID(otherID))
	}
	if err := s.writeMarker(copyID, file); err != nil {
		return err
	}
	return s.config.Engine.CreateVolume(ctx, origin)
}

// resumeCreation repeats the creation of the engine's volume of origin. The first attempt may have missed an existing volume, because the
// engine denies those of a plugin that fails.
func (s *Store) resumeCreation(ctx context.Context, order *statepb.CopyOrder, origin *api.Mount) error {
	exists, err := s.config.Engine.HasVolume(ctx, origin)
	if exists && origin.UsesPlugin() && !order.MayAdopt {
		var isCreated bool
		if isCreated, err = s.config.Engine.IsCreatedByWorker(ctx, origin.Source); err == nil && !isCreated {
			// The marker of the intent would cover the volume, and so prevent its adoption. Without a file, only that marker is deleted.
			return cmp.Or(s.deleteCopy(ctx, order, nil), fmt.Errorf("%w: %s", ErrForeign, origin.Source))
		}
	}
	if err != nil {
		return err
	}
	return s.config.Engine.CreateVolume(ctx, origin)
}

// createDataDirectory gives the directory the owner and the mode of one of the engine's own volumes.
func (s *Store) createDataDirectory(ctx context.Context, copyID uint64) error {
	uid, gid, err := s.config.Engine.GetContainerRoot(ctx)
	if err != nil {
		return err
	}
	directory := s.getDataDirectory(copyID)
	// An earlier attempt may have left an empty directory, whose mode the agent could no longer change. One with files has lost its marker.
	if err := os.Remove(directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := storage.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	if err := os.Chmod(directory, 0o755); err != nil { //nolint:gosec // The directory of the copy is private.
		return err
	}
	// An agent without CAP_CHOWN stays the owner. The engine still copies the owner of the image's directory.
	if err := os.Chown(directory, uid, gid); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return storage.SyncDirectory(vfs.Default, directory)
}

// deleteCopy removes the marker last, so that a repeated order finds what remains. file may be nil.
func (s *Store) deleteCopy(ctx context.Context, order *statepb.CopyOrder, file *markerFile) error {
	copyID := order.GetMarker().GetCopyId()
	if file != nil && mayBePruned(file) {
		s.held.recordCopy(copyID, nil)
		if err := s.HoldVolumes(ctx); err != nil {
			return err
		}
	}
	// A plugin may give the same data to every engine, whatever scope it reports.
	if file != nil && isDeletable(file.Origin) && (!order.IsSourceInUse || !file.Origin.UsesPlugin()) {
		defer s.lockSource(file.Origin.Source)()
		if err := s.removeVolume(ctx, copyID, file); err != nil {
			return err
		}
	}
	// After the rename, no crash leaves a marker beside a part of the data.
	directory := s.getCopyDirectory(copyID)
	if err := storage.MoveEntry(vfs.Default, directory, directory+deletedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.RemoveAll(directory + deletedSuffix); err != nil {
		return err
	}
	return storage.SyncDirectory(vfs.Default, s.config.Directory)
}

// removeVolume removes the engine's volume of a copy, and so fails while a container has it. It keeps a volume that no worker has
// created, or that another copy covers.
func (s *Store) removeVolume(ctx context.Context, copyID uint64, file *markerFile) error {
	if !file.IsInPlace {
		return s.config.Engine.RemoveVolume(ctx, formatVolumeName(copyID, file))
	}
	if otherID, err := s.findOtherCopyInPlace(copyID, file.Origin.Source); err != nil || otherID != 0 {
		return err
	}
	if isCreated, err := s.config.Engine.IsCreatedByWorker(ctx, file.Origin.Source); err != nil || !isCreated {
		return err
	}
	return s.config.Engine.RemoveVolume(ctx, file.Origin.Source)
}
