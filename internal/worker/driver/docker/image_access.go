package docker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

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
	// AdoptedServices had a container of the image when a driver opened. They say nothing about other services.
	AdoptedServices []string `json:"adopted_services,omitempty"`
	// DownloadedAt is zero unless the engine lacked the image before this worker pulled it.
	DownloadedAt time.Time `json:"downloaded_at,omitzero"`
}

func (a imageAccess) admitsService(service string) bool {
	return a.IsPublic || slices.Contains(a.Services, service) || slices.Contains(a.AdoptedServices, service)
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
	// writeMutex serializes the writers. mutex guards usedAt, and images, which is replaced and never modified.
	writeMutex, mutex sync.Mutex
	images            map[string]imageAccess
	// usedAt is when a task last asked for each image.
	usedAt map[string]time.Time
}

func openImageAccessStore(directory string) (*imageAccessStore, error) {
	store := &imageAccessStore{path: filepath.Join(directory, "image-access.json"), usedAt: map[string]time.Time{}}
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

func (s *imageAccessStore) markUsed(imageID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.usedAt[imageID] = time.Now()
}

// getAccess also marks the image as used.
func (s *imageAccessStore) getAccess(imageID string) imageAccess {
	s.markUsed(imageID)
	return s.peekAccess(imageID)
}

func (s *imageAccessStore) peekAccess(imageID string) imageAccess {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.images[imageID]
}

// listRemovableImages returns the images that this worker has downloaded and not used since usedBefore, oldest first.
func (s *imageAccessStore) listRemovableImages(usedBefore time.Time) (imageIDs []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.usedAt, func(_ string, usedAt time.Time) bool { return usedAt.Before(usedBefore) })
	for imageID, access := range s.images {
		if !access.DownloadedAt.IsZero() && s.usedAt[imageID].IsZero() {
			imageIDs = append(imageIDs, imageID)
		}
	}
	slices.SortFunc(imageIDs, func(left, right string) int { return s.images[left].DownloadedAt.Compare(s.images[right].DownloadedAt) })
	return imageIDs
}

// completedPull is a pull that the registry has allowed.
type completedPull struct {
	imageID, service        string
	isAnonymous, isDownload bool
}

// recordPull admits the pull's service to its image, or everyone if it had no credentials. It drops the images that
// listImageIDs omits, which bounds the file.
func (s *imageAccessStore) recordPull(
	ctx context.Context, pull completedPull, listImageIDs func(context.Context) ([]string, error),
) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	access := s.getAccess(pull.imageID)
	switch {
	case access.IsPublic, !pull.isAnonymous && slices.Contains(access.Services, pull.service):
		return nil
	case pull.isAnonymous:
		access.IsPublic, access.Services, access.AdoptedServices = true, nil, nil
	default:
		access.Services = slices.Concat(access.Services, []string{pull.service})
	}
	if pull.isDownload {
		access.DownloadedAt = time.Now()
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
	images[pull.imageID] = access
	return s.saveImages(images)
}

// admitAdoptedServices admits services, by image ID, to the images that they already run. The record of their pull may
// have been lost, or be of a release that kept none.
func (s *imageAccessStore) admitAdoptedServices(services map[string][]string) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	images, hasChanged := map[string]imageAccess{}, false
	maps.Copy(images, s.images)
	for imageID, names := range services {
		for _, service := range names {
			if access := images[imageID]; !access.admitsService(service) {
				access.AdoptedServices = slices.Concat(access.AdoptedServices, []string{service})
				images[imageID], hasChanged = access, true
			}
		}
	}
	if !hasChanged {
		return nil
	}
	return s.saveImages(images)
}

// saveImages replaces s.images, also if it cannot write the file. The caller holds writeMutex.
func (s *imageAccessStore) saveImages(images map[string]imageAccess) error {
	s.mutex.Lock()
	s.images = images
	s.mutex.Unlock()
	content, err := json.Marshal(imageAccessFile{FormatVersion: imageAccessVersion, Images: images})
	if err != nil {
		return err
	}
	return renameio.WriteFile(s.path, content, 0o600)
}
