package images

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
)

// listDataMounts returns the mounts of service that have a volume.
func listDataMounts(service *api.ServiceSpec) []*api.Mount {
	return slices.DeleteFunc(slices.Clone(listMounts(service)), func(mount *api.Mount) bool {
		return mount.ResolveVolumeScope() == api.MountScope_MOUNT_SCOPE_DISPOSABLE
	})
}

// checkHiddenFiles fails if one of imageTargets, the VOLUME paths of the image of service, would get an empty volume where the tasks
// of current have seen the files of an outer mount.
func (p *Pinner) checkHiddenFiles(ctx context.Context, service, current *api.ServiceSpec, imageTargets []string) error {
	for _, outer := range listDataMounts(service) {
		for _, target := range imageTargets {
			if findMount(current, outer.Target) == nil || !outer.Contains(target) || findMount(service, target) != nil || findMount(current, target) != nil {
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

// checkJobImage is checkHiddenFiles for a job, at whose VOLUME paths the engine mounts anonymous volumes. No spec has a mount for those,
// so the managers cannot check them, and a mount that current lacks may have the files of any service.
func (p *Pinner) checkJobImage(ctx context.Context, job, current *api.ServiceSpec) error {
	newMounts := slices.DeleteFunc(listDataMounts(job), func(mount *api.Mount) bool {
		previous := findMount(current, mount.Target)
		return previous != nil && previous.Source == mount.Source && previous.Volume == mount.Volume
	})
	hasNewImage := job.Task.Image != current.GetTask().GetImage() && len(listDataMounts(job)) > 0
	if p.Policy == ResolveNever || !job.Task.HasImageDigest() || !hasNewImage && len(newMounts) == 0 {
		return nil
	}
	_, needsRegistry := p.resolvers.Load(trimDigest(job.Task.Image))
	targets, err := p.readVolumesOnce(ctx, job.Task.Image, needsRegistry && hasNewImage)
	if err != nil && hasNewImage && !errors.Is(err, errUnavailable) {
		return err
	}
	for _, outer := range newMounts {
		for _, target := range targets {
			if outer.Contains(target) && findMount(job, target) == nil {
				return fmt.Errorf("%w: the image declares VOLUME %q, which would hide the files that the mount at %q has there; to use those files, "+
					"mount their volume at another path; if another service has its own volume at %[2]q, mount that one there too; "+
					"if the job needs no files there, mount the path with the scope disposable", ErrAmbiguousVolume, target, outer.Target)
			}
		}
	}
	if !hasNewImage {
		return nil
	}
	return p.checkHiddenFiles(ctx, job, current, targets)
}
