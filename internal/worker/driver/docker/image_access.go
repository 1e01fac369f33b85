package docker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"github.com/google/renameio/v2"
)

// The engine lets anyone run an image that it has, so the driver records which services the registry has admitted.

const imageAccessVersion = 1

// imageAccess says who may run one cached image without asking its registry.
type imageAccess struct {
	// IsPublic is set by a pull without credentials.
	IsPublic bool `json:"is_public,omitempty"`
	// Services have pulled the image with credentials.
	Services []string `json:"services,omitempty"`
}

func (a imageAccess) admitsService(service string) bool {
	return a.IsPublic || slices.Contains(a.Services, service)
}

// denialPattern matches a registry's refusal in the engine's errors, most of which have the HTTP status 500.
var denialPattern = regexp.MustCompile(`(?i)denied|unauthorized|forbidden|authoriz\w+ failed|authentication required|` +
	`no basic auth credentials`)

// allowsFallback reports whether service may run image although its pull has failed with pullErr.
func (a imageAccess) allowsFallback(service string, image *localImage, pullErr error) bool {
	switch {
	case a.admitsService(service):
		return true
	case len(a.Services) > 0:
		return false
	}
	// This worker has not pulled the image. It is open to all, unless it came from a registry that refuses the service.
	return !image.isFromRegistry || !denialPattern.MatchString(pullErr.Error())
}

// imageAccessFile is the stored form of an imageAccessStore.
type imageAccessFile struct {
	FormatVersion int `json:"format_version"`
	// Images has image IDs as keys, since one image can have many names.
	Images map[string]imageAccess `json:"images"`
}

// imageAccessStore is safe for concurrent use.
type imageAccessStore struct {
	path string
	// writeMutex serializes the writers, and mutex guards images, which is replaced and never modified.
	writeMutex, mutex sync.Mutex
	images            map[string]imageAccess
}

func openImageAccessStore(directory string) (*imageAccessStore, error) {
	store := &imageAccessStore{path: filepath.Join(directory, "image-access.json")}
	content, err := os.ReadFile(store.path)
	if errors.Is(err, fs.ErrNotExist) {
		return store, nil
	}
	var file imageAccessFile
	if err == nil {
		err = json.Unmarshal(content, &file)
	}
	if err == nil && file.FormatVersion != imageAccessVersion {
		err = fmt.Errorf("format version is %d, expected %d", file.FormatVersion, imageAccessVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s, which can be deleted: %w", store.path, err)
	}
	store.images = file.Images
	return store, nil
}

func (s *imageAccessStore) getAccess(imageID string) imageAccess {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.images[imageID]
}

// recordPull admits service to an image, or everyone if the pull had no credentials. It drops the images that
// listImageIDs omits, which bounds the file.
func (s *imageAccessStore) recordPull(
	ctx context.Context, imageID, service string, isAnonymous bool, listImageIDs func(context.Context) ([]string, error),
) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	access := s.getAccess(imageID)
	switch {
	case access.IsPublic, !isAnonymous && access.admitsService(service):
		return nil
	case isAnonymous:
		access = imageAccess{IsPublic: true}
	default:
		access.Services = slices.Concat(access.Services, []string{service})
	}
	cachedIDs, err := listImageIDs(ctx)
	if err != nil {
		return err
	}
	images := map[string]imageAccess{}
	for _, cachedID := range cachedIDs {
		if cached, found := s.images[cachedID]; found {
			images[cachedID] = cached
		}
	}
	images[imageID] = access
	s.mutex.Lock()
	s.images = images
	s.mutex.Unlock()
	content, err := json.Marshal(imageAccessFile{FormatVersion: imageAccessVersion, Images: images})
	if err != nil {
		return err
	}
	return renameio.WriteFile(s.path, content, 0o600)
}
