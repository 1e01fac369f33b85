package images

import (
	"context"
	"strings"
	"sync"

	"github.com/quorate/quorate/api"
)

// Policy says when a Pinner asks a registry.
type Policy int

// The policies, as in `docker stack deploy --resolve-image`.
const (
	// ResolveAlways follows a tag that has moved.
	ResolveAlways Policy = iota
	// ResolveChanged keeps a service's digest while its tag is the same.
	ResolveChanged
	// ResolveNever does the same, and leaves any other tag to the workers.
	ResolveNever
)

// Pinner gives the images of one deploy their digests. It resolves each tag once, so that services with the same tag get
// the same code. It is safe for concurrent use.
type Pinner struct {
	Policy Policy
	// EditsCurrentSpec is set if each spec is an edited copy of the current one, so that a mount that it lacks was removed
	// on purpose. Otherwise ProtectVolumes restores the mounts that it has generated, which a stack file does not list.
	EditsCurrentSpec bool
	// resolvers maps an image to a func() (string, error).
	resolvers sync.Map
	// imageReaders maps an image with a digest to a func() (imageDescription, error).
	imageReaders sync.Map
}

// PinImage sets the digest or UnresolvedImage in task, which must describe containers: see api.TaskSpec.SelectsContainers.
// current is the service's task spec until now, or nil.
func (p *Pinner) PinImage(ctx context.Context, task, current *api.TaskSpec) error {
	if _, _, err := parseImage(task.Image); err != nil {
		return err
	}
	if p.Policy != ResolveAlways && strings.HasPrefix(current.GetImage(), task.Image+"@") {
		task.Image = current.Image
	}
	if task.UnresolvedImage = p.Policy == ResolveNever && !task.HasImageDigest(); task.UnresolvedImage {
		return nil
	}
	image := task.Image
	resolve, _ := p.resolvers.LoadOrStore(image, sync.OnceValues(func() (string, error) { return ResolveDigest(ctx, image) }))
	pinned, err := resolve.(func() (string, error))()
	if err == nil {
		task.Image = pinned
	}
	return err
}
