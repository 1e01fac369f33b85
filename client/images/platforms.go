package images

import (
	"context"
	"fmt"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"

	"github.com/quorate/quorate/api"
)

// RecordPlatforms states the architectures of the image of service in its placement, because managers cannot see them. It needs
// feature level 5, and follows PinImage. current is the service's spec until now, or nil.
//
// It keeps what is recorded for the same digest. If the registry does not respond, every worker stays eligible, and a notice says so.
func (p *Pinner) RecordPlatforms(ctx context.Context, service, current *api.ServiceSpec) (notices []string) {
	image := service.GetTask().GetImage()
	_, digest, hasDigest := strings.Cut(image, "@")
	_, isResolved := p.resolvers.Load(trimDigest(image))
	stated, earlier := service.GetPlacement().GetImagePlatforms(), current.GetPlacement().GetImagePlatforms()
	var platforms *api.ImagePlatforms
	switch {
	case !hasDigest:
	case stated.GetDigest() == digest:
		platforms = stated
	case earlier.GetDigest() == digest:
		platforms = earlier
	case p.Policy != ResolveNever && (isResolved || image != current.GetTask().GetImage()):
		description, err := p.describeImageOnce(ctx, image, isResolved)
		if err != nil {
			notices = []string{fmt.Sprintf("read the platforms of image %q: %v; its tasks may go to workers of any architecture", image, err)}
		} else if len(description.architectures) > 0 {
			platforms = &api.ImagePlatforms{Digest: digest, Architectures: description.architectures}
		}
	}
	if service.Placement == nil && platforms != nil {
		service.Placement = &api.Placement{}
	}
	if service.Placement != nil {
		service.Placement.ImagePlatforms = platforms
	}
	return notices
}

// listArchitectures returns the sorted architectures of the Linux builds of an image, or nil if one of them has none. file is the
// configuration of any of those builds.
func listArchitectures(descriptor *remote.Descriptor, file *v1.ConfigFile) ([]string, error) {
	if !descriptor.MediaType.IsIndex() {
		if file.Architecture == "" {
			return nil, nil
		}
		return []string{file.Architecture}, nil
	}
	index, err := descriptor.ImageIndex()
	if err != nil {
		return nil, err
	}
	manifest, err := index.IndexManifest()
	if err != nil {
		return nil, err
	}
	var architectures []string
	for _, entry := range manifest.Manifests {
		switch {
		case entry.Platform == nil || entry.Platform.Architecture == "":
			// An engine may select this entry on any machine.
			return nil, nil
		case entry.Platform.OS == "linux":
			architectures = append(architectures, entry.Platform.Architecture)
		}
	}
	slices.Sort(architectures)
	return slices.Compact(architectures), nil
}
