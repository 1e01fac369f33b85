package dockertest

import (
	"archive/tar"
	"cmp"
	"compress/gzip"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing/fstest"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// ProgramPath is the path of the test program in the images of BuildProgramImage.
const ProgramPath = "/program"

// BuildExecutable returns the statically linked executable of a Go package.
func BuildExecutable(importPath string) ([]byte, error) {
	directory, err := os.MkdirTemp("", "executable")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "executable")
	command := exec.Command("go", "build", "-ldflags=-s -w", "-buildvcs=false", "-race=false", "-o", path, importPath)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build %s: %w\n%s", importPath, err, output)
	}
	return os.ReadFile(path)
}

// BuildProgram returns the executable of the test program, whose package documents its arguments.
var BuildProgram = sync.OnceValues(func() ([]byte, error) {
	return BuildExecutable("github.com/quorate/quorate/internal/verify/dockertest/program")
})

// BuildImage returns an image for this machine's architecture, with one layer that holds files. They must not change afterwards,
// because each read of the layer archives them again. A buffer for the archive would pause the process (see Registry.storeLayers).
func BuildImage(files fs.FS, config v1.Config) (v1.Image, error) {
	openArchive := func() (io.ReadCloser, error) {
		reader, writer := io.Pipe()
		go func() {
			archive := tar.NewWriter(writer)
			writer.CloseWithError(cmp.Or(archive.AddFS(files), archive.Close()))
		}()
		return reader, nil
	}
	// The library compresses the layer again at each read, which takes minutes for a large image under the race detector.
	layer, layerErr := tarball.LayerFromOpener(openArchive, tarball.WithCompressionLevel(gzip.NoCompression))
	image, configErr := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: runtime.GOARCH, Config: config, RootFS: v1.RootFS{Type: "layers"},
	})
	if err := cmp.Or(layerErr, configErr); err != nil {
		return nil, err
	}
	return mutate.AppendLayers(image, layer)
}

// BuildProgramImage returns an image whose only file and entrypoint is the test program.
func BuildProgramImage(config v1.Config) (v1.Image, error) {
	executable, err := BuildProgram()
	if err != nil {
		return nil, err
	}
	if config.Entrypoint == nil {
		config.Entrypoint = []string{ProgramPath}
	}
	return BuildImage(fstest.MapFS{ProgramPath[1:]: {Data: executable, Mode: 0o755}}, config)
}

// PushProgram is PushImage of BuildProgramImage.
func (r *Registry) PushProgram(nameAndTag string, config v1.Config) (string, error) {
	image, err := BuildProgramImage(config)
	if err != nil {
		return "", err
	}
	return r.PushImage(nameAndTag, image)
}
