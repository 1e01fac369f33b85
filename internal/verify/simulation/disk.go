package simulation

import (
	"errors"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/verify/faultfs"
)

const (
	keyDirectoryPath  = consensustest.KeyDirectoryPath
	dataDirectoryPath = "/data"
)

var errDiskFailed = errors.New("simulated disk failure")

// disk is a crashable file system whose writes can be made to fail.
type disk struct {
	memory *faultfs.MemFS
	// writeCount counts the writes, syncs, renames and removals. All from number failAt on fail, unless that is 0.
	writeCount, failAt int
}

func newDisk() *disk {
	created := &disk{memory: faultfs.NewCrashableMem()}
	lo.Must0(storage.CreateDirectory(created.memory, keyDirectoryPath))
	return created
}

func (d *disk) hasFailed() bool { return d.failAt != 0 && d.writeCount >= d.failAt }

func (d *disk) countWrite() error {
	if d.writeCount++; d.hasFailed() {
		return errDiskFailed
	}
	return nil
}

func (d *disk) mountFS() vfs.FS {
	return faultfs.InjectErrors(d.memory, func(operation faultfs.Operation) error {
		if operation.IsWrite() && operation != faultfs.Close {
			return d.countWrite()
		}
		return nil
	})
}

// losePower discards everything that was not synced, or else makes all of it durable. Keeping a random part is left
// to the tests of package storage, because MemFS draws that part in map order.
func (d *disk) losePower(keepsUnsynced bool) {
	config := faultfs.CrashOptions{}
	if keepsUnsynced {
		config = faultfs.CrashOptions{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}
	}
	d.memory = d.memory.CrashClone(config)
}

// directoryImage maps the paths of files to their contents.
type directoryImage map[string][]byte

func (d *disk) copyDirectory(path string) directoryImage {
	image := directoryImage{}
	names, _ := d.memory.List(path)
	for _, name := range names {
		if child := filepath.Join(path, name); lo.Must(d.memory.Stat(child)).IsDir() {
			maps.Copy(image, d.copyDirectory(child))
		} else {
			image[child] = lo.Must(storage.ReadFile(d.memory, child))
		}
	}
	return image
}

// replaceDirectory durably replaces the content of path with image.
func (d *disk) replaceDirectory(path string, image directoryImage) {
	lo.Must0(d.memory.RemoveAll(path))
	lo.Must0(storage.CreateDirectory(d.memory, path))
	for _, file := range slices.Sorted(maps.Keys(image)) {
		lo.Must0(storage.CreateDirectory(d.memory, filepath.Dir(file)))
		lo.Must0(storage.WriteFile(d.memory, file, image[file]))
	}
}

// damageFile flips a bit of one file of the data directory, truncates it or removes it.
func (d *disk) damageFile(random *rand.Rand) {
	image := d.copyDirectory(dataDirectoryPath)
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(image)), func(path string) bool { return len(image[path]) == 0 })
	if len(paths) == 0 {
		return
	}
	path := paths[random.IntN(len(paths))]
	switch offset := random.IntN(len(image[path])); random.IntN(4) {
	case 0:
		delete(image, path)
	case 1:
		image[path] = image[path][:offset]
	default:
		image[path][offset] ^= 1 << random.IntN(8)
	}
	d.replaceDirectory(dataDirectoryPath, image)
}
