package client

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

// buildArchive takes "NAME/" for a directory, "NAME -> TARGET" for a symbolic link, "NAME = TARGET" for a hard link and
// "NAME" for a file with the content "new".
func buildArchive(t *testing.T, entries ...string) []byte {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, entry := range entries {
		name, target, isLink := strings.Cut(entry, " -> ")
		header := &tar.Header{Name: name, Mode: 0o4755, Typeflag: tar.TypeReg, Size: 3}
		if isLink {
			header.Typeflag, header.Linkname, header.Size = tar.TypeSymlink, target, 0
		} else if name, target, isHardLink := strings.Cut(entry, " = "); isHardLink {
			header = &tar.Header{Name: name, Typeflag: tar.TypeLink, Linkname: target}
		} else if strings.HasSuffix(name, "/") {
			header.Typeflag, header.Size = tar.TypeDir, 0
		}
		require.NoError(t, writer.WriteHeader(header))
		_, err := writer.Write([]byte("new")[:header.Size])
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return archive.Bytes()
}

// readRegularFiles returns the content of each regular file below directory, by its relative path.
func readRegularFiles(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			require.Zero(t, info.Mode()&fs.ModeSetuid, path)
			var content []byte
			content, err = os.ReadFile(path)
			contents[strings.TrimPrefix(path, directory+"/")] = string(content)
		}
		return err
	}))
	return contents
}

func TestExtractionWritesNothingOutsideOfTheCopy(t *testing.T) {
	for _, test := range []struct {
		name, entries, expectedError, expectedFile string
	}{
		{"data", "./data/,./data/sub/,./data/sub/x", "", "copy/sub/x"},
		{".", "./,./x", "", "copy/x"},
		{"data", "../x", "expected \"data\"", ""},
		{"data", "./data/,../x", "outside of the copied directory", ""},
		{"data", "./data/,./data/../x", "outside of the copied directory", ""},
		{"data", "./data/,./x", "outside of the copied directory", ""},
		{".", "./,../x", "outside of the copied directory", ""},
		{".", "./,OUTER/x", "outside of the copied directory", ""},
		{"data", "./data/,./data/link -> ..,./data/link/x", "no such file", ""},
		{"data", "./data/,./data/existing-link/x", "escapes", ""},
		{"data", "./data/,./data/x,./data/y = ../x,./data/z = OUTER/x,./data/v = ./data/existing-link", "", "copy/x"},
		{"data", "./data -> OUTER/x", "symbolic link", ""},
	} {
		outer := t.TempDir()
		target := filepath.Join(outer, "copy")
		require.NoError(t, errors.Join(os.Mkdir(target, 0o700), os.Symlink("..", target+"/existing-link"), os.WriteFile(outer+"/x", []byte("old"), 0o600)))
		archive := buildArchive(t, strings.Split(strings.ReplaceAll(test.entries, "OUTER", outer), ",")...)
		err := extractArchive(bytes.NewReader(archive), test.name, target, func(string) {})
		expected := map[string]string{"x": "old"}
		if test.expectedError == "" {
			require.NoError(t, err, test.entries)
			expected[test.expectedFile] = "new"
		} else {
			require.ErrorContains(t, err, test.expectedError, test.entries)
		}
		require.Equal(t, expected, readRegularFiles(t, outer), test.entries)
	}
}

func TestFailedExtractionKeepsTheExistingFile(t *testing.T) {
	archive, failure := buildArchive(t, "./x"), errors.New("the session has ended")
	// The second length is the whole archive, after which tar reports a failure.
	for _, length := range []int{513, len(archive)} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(directory+"/x", []byte("old"), 0o600))
		err := extractArchive(io.MultiReader(bytes.NewReader(archive[:length]), iotest.ErrReader(failure)), "x", directory+"/x", nil)
		require.ErrorIs(t, err, failure)
		require.Equal(t, map[string]string{"x": "old"}, readRegularFiles(t, directory))
	}
}

func TestFailedExtractionOfADirectoryReplacesNoFile(t *testing.T) {
	archive, failure := buildArchive(t, "./", "./x", "./y = ./x", "./z"), errors.New("tar has padded a file")
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/x", []byte("old"), 0o600))
	require.ErrorIs(t, extractArchive(io.MultiReader(bytes.NewReader(archive), iotest.ErrReader(failure)), ".", directory, nil), failure)
	require.Equal(t, map[string]string{"x": "old"}, readRegularFiles(t, directory))
}

func TestExtractionOfAFileOntoADirectoryReplacesNoFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, errors.Join(os.WriteFile(directory+"/x", []byte("old"), 0o600), os.Mkdir(directory+"/y", 0o700)))
	err := extractArchive(bytes.NewReader(buildArchive(t, "./", "./x", "./y")), ".", directory, nil)
	require.Equal(t, map[string]string{"x": "old"}, readRegularFiles(t, directory))
	require.ErrorContains(t, err, "is a directory")
}

func TestSourcePathIsSplitAsByCp(t *testing.T) {
	for source, expected := range map[string][2]string{
		"/etc/hosts": {"/etc/", "hosts"}, "/etc/": {"/", "etc"}, "/etc/.": {"/etc/", "."}, "/": {"/", "."}, "file": {".", "file"}, "a/..": {"a/..", "."},
	} {
		directory, name := splitSourcePath(source)
		require.Equal(t, expected, [2]string{directory, name}, source)
	}
}

func TestExtractionKeepsEveryNameOfAFileWithHardLinks(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/b", []byte("old"), 0o600))
	archive := buildArchive(t, "./data/", "./data/a", "./data/b = ./data/a", "./data/a = ./data/a", "./data/sub/", "./data/sub/c = ./data/a")
	require.NoError(t, extractArchive(bytes.NewReader(archive), "data", directory, func(name string) { t.Errorf("skipped %s", name) }))
	require.Equal(t, map[string]string{"a": "new", "b": "new", "sub/c": "new"}, readRegularFiles(t, directory))
}

func TestCopiedDirectoryReplacesNoFileOrSymbolicLink(t *testing.T) {
	prerequisite.RequireProgram(t, "tar")
	source := t.TempDir()
	require.NoError(t, os.WriteFile(source+"/x", []byte("new"), 0o600))
	for _, name := range []string{"file", "link", "absent"} {
		target := t.TempDir()
		require.NoError(t, errors.Join(os.WriteFile(target+"/file", []byte("old"), 0o600), os.Mkdir(target+"/data", 0o700), os.Symlink("data", target+"/link")))
		var archive bytes.Buffer
		require.NoError(t, writeArchive(&archive, source, name, path.Clean, nil))
		command := exec.CommandContext(t.Context(), "tar", "-x", "-o", "-f", "-", "-C", target)
		command.Stdin = &archive
		output, err := command.CombinedOutput()
		require.Equal(t, name == "file", err != nil, "%s: %v: %s", name, err, output)
		expected := map[string]map[string]string{
			"file": {"file": "old"}, "link": {"file": "old", "data/x": "new"}, "absent": {"file": "old", "absent/x": "new"},
		}
		require.Equal(t, expected[name], readRegularFiles(t, target), name)
	}
}

func TestTargetWithoutAFinalNameRequiresADirectory(t *testing.T) {
	for target, expected := range map[string]bool{"/a/": true, "/a/.": true, "/a/..": true, ".": true, "/a": false, "/a.": false, "/a/.b": false} {
		require.Equal(t, expected, requiresDirectory(target), target)
	}
}

func TestBusyBoxReadsTheSizeOfAFileOf8GiB(t *testing.T) {
	busybox, source := prerequisite.RequireProgram(t, "busybox"), t.TempDir()
	name := strings.Repeat("long-", 40) + "näme"
	require.NoError(t, errors.Join(os.WriteFile(source+"/"+name, nil, 0o600), os.Truncate(source+"/"+name, 8<<30)))
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(writeArchive(writer, source, ".", path.Clean, nil)) }()
	defer reader.Close()
	command := exec.CommandContext(t.Context(), busybox, "tar", "-t", "-v", "-f", "-")
	command.Stdin = io.LimitReader(reader, 64<<10)
	output, err := command.CombinedOutput()
	require.Error(t, err, "tar must notice that the content is incomplete: %s", output)
	require.Regexp(t, " 8589934592 .* "+name+"\n", string(output))
}
