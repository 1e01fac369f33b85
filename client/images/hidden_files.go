package images

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
)

// listKeptMounts returns the mounts of service that have a volume, at the paths that current mounts too.
func listKeptMounts(service, current *api.ServiceSpec) []*api.Mount {
	return slices.DeleteFunc(slices.Clone(listMounts(service)), func(mount *api.Mount) bool {
		return mount.ResolveVolumeScope() == api.MountScope_MOUNT_SCOPE_DISPOSABLE || findMount(current, mount.Target) == nil
	})
}

// checkHiddenFiles fails if one of imageTargets, the VOLUME paths of the image of service, would get an empty volume where the tasks
// of current have seen the files of an outer mount.
func (p *Pinner) checkHiddenFiles(ctx context.Context, service, current *api.ServiceSpec, imageTargets []string) error {
	for _, outer := range listKeptMounts(service, current) {
		for _, target := range imageTargets {
			if !outer.Contains(target) || findMount(service, target) != nil || findMount(current, target) != nil {
				continue
			}
			if service.Job || api.IsTemporaryPath(target) {
				// No spec has a mount for such a path, so only the previous image shows whether the path is new.
				if previousTargets, err := p.readVolumesOnce(ctx, current.Task.Image, false); err == nil && slices.Contains(previousTargets, target) {
					continue
				}
			}
			return fmt.Errorf("%w: the image declares VOLUME %q, which would hide the files that the mount at %q has there; %s",
				ErrAmbiguousVolume, target, outer.Target, api.HiddenFilesRemedy)
		}
	}
	return nil
}

// checkJobImage is checkHiddenFiles for the new image of a job, at whose VOLUME paths the engine mounts anonymous volumes.
func (p *Pinner) checkJobImage(ctx context.Context, job, current *api.ServiceSpec) error {
	if p.Policy == ResolveNever || !job.Task.HasImageDigest() || job.Task.Image == current.GetTask().GetImage() || len(listKeptMounts(job, current)) == 0 {
		return nil
	}
	_, needsRegistry := p.resolvers.Load(trimDigest(job.Task.Image))
	targets, err := p.readVolumesOnce(ctx, job.Task.Image, needsRegistry)
	if err != nil && !errors.Is(err, errUnavailable) {
		return err
	}
	return p.checkHiddenFiles(ctx, job, current, targets)
}
