package client

import (
	"archive/tar"
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"
)

// archiveBufferBytes fills a message of an exec session.
const archiveBufferBytes = 32 << 10

var errEmptyArchive = errors.New("the task has sent an empty archive")

// extractArchive writes the entry name of archive, and the entries below it, to target. The archive is untrusted: any other entry
// is an error, and no symbolic link or special file is created.
func extractArchive(archive io.Reader, name, target string, reportSkip func(name string)) error {
	reader := tar.NewReader(archive)
	header, err := reader.Next()
	if errors.Is(err, io.EOF) {
		// The reason, such as a missing file, follows the archive.
		if _, err = io.Copy(io.Discard, archive); err == nil {
			err = errEmptyArchive
		}
	}
	switch {
	case err != nil:
		return err
	case path.Clean(header.Name) != name:
		return fmt.Errorf("the task has sent the entry %.128q, expected %q", header.Name, name)
	case header.Typeflag == tar.TypeDir:
		return extractDirectory(archive, reader, header, target, reportSkip)
	case header.Typeflag == tar.TypeSymlink:
		return fmt.Errorf("%q is a symbolic link to %.128q: copy that path instead", name, header.Linkname)
	case header.Typeflag != tar.TypeReg:
		return fmt.Errorf("%q is neither a regular file nor a directory", name)
	}
	if info, err := os.Lstat(target); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists, and is not a regular file", target)
	}
	root, err := os.OpenRoot(filepath.Dir(target))
	if err != nil {
		return err
	}
	defer root.Close()
	files := &stagedFiles{root: root}
	defer files.discard()
	if err := files.addFile(filepath.Base(target), header, reader); err != nil {
		return err
	}
	return files.install(archive)
}

func extractDirectory(archive io.Reader, reader *tar.Reader, first *tar.Header, target string, reportSkip func(name string)) error {
	// The owner needs these rights to create the entries.
	getMode := func(header *tar.Header) fs.FileMode { return header.FileInfo().Mode().Perm() | 0o700 }
	if err := os.Mkdir(target, getMode(first)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	root, err := os.OpenRoot(target)
	if err != nil {
		return err
	}
	defer root.Close()
	prefix := strings.TrimPrefix(path.Clean(first.Name)+"/", "./")
	files := &stagedFiles{root: root}
	defer files.discard()
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return files.install(archive)
		} else if err != nil {
			return err
		}
		name, hasPrefix := strings.CutPrefix(path.Clean(header.Name), prefix)
		linkedName := strings.TrimPrefix(path.Clean(header.Linkname), prefix)
		switch {
		case !hasPrefix || !filepath.IsLocal(name):
			err = fmt.Errorf("the task has sent the entry %.128q, which is outside of the copied directory", header.Name)
		case header.Typeflag == tar.TypeDir:
			err = root.MkdirAll(name, getMode(header))
		case header.Typeflag == tar.TypeReg:
			err = files.addFile(name, header, reader)
		case header.Typeflag == tar.TypeLink && files.temporaryNames[linkedName] != "":
			// A hard link may name only a file that this copy has written.
			err = files.addLink(name, linkedName)
		default:
			reportSkip(prefix + name)
		}
		if err != nil {
			return err
		}
	}
}

// stagedFiles holds the files of a copy under temporary names. tar pads a file that it cannot read to its end with zeros, and reports
// that only at its exit.
type stagedFiles struct {
	root *os.Root
	// renames has the temporary and the final names, in the order of the archive. temporaryNames has the last for each final name.
	renames        [][2]string
	temporaryNames map[string]string
}

// addName returns the temporary name of name.
func (s *stagedFiles) addName(name string) string {
	if s.temporaryNames == nil {
		s.temporaryNames = map[string]string{}
	}
	temporaryName := filepath.Join(filepath.Dir(name), ".quorate-"+rand.Text())
	s.renames, s.temporaryNames[name] = append(s.renames, [2]string{temporaryName, name}), temporaryName
	return temporaryName
}

// addFile applies the umask to the file's permissions.
func (s *stagedFiles) addFile(name string, header *tar.Header, content io.Reader) error {
	temporaryName := s.addName(name)
	file, err := s.root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, header.FileInfo().Mode().Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close(), s.root.Chtimes(temporaryName, header.ModTime, header.ModTime))
}

func (s *stagedFiles) addLink(name, linkedName string) error {
	existingName := s.temporaryNames[linkedName]
	return s.root.Link(existingName, s.addName(name))
}

// install gives the files their names, once the rest of archive has ended without an error.
func (s *stagedFiles) install(archive io.Reader) error {
	if _, err := io.Copy(io.Discard, archive); err != nil {
		return err
	}
	// A rename onto a directory fails, and the earlier ones cannot be undone.
	for _, names := range s.renames {
		if info, err := s.root.Lstat(names[1]); err == nil && info.IsDir() {
			return fmt.Errorf("%.256q is a directory, and the task has sent a file with that name: no file has been replaced", filepath.Join(s.root.Name(), names[1]))
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, names := range s.renames {
		if err := s.root.Rename(names[0], names[1]); err != nil {
			return err
		}
	}
	return nil
}

// discard also follows install, because a rename leaves the temporary name if the final one is already that file.
func (s *stagedFiles) discard() {
	for _, names := range s.renames {
		_ = s.root.Remove(names[0])
	}
}

// writeArchive writes the file or directory at source under name, without owners. It follows source if that is a symbolic link.
// stageFile returns the name of the entry for each one that is no directory.
func writeArchive(output io.Writer, source, name string, stageFile func(name string) string, reportSkip func(name string)) error {
	source, err := filepath.EvalSymlinks(source)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(output, archiveBufferBytes)
	writer := tar.NewWriter(buffered)
	err = filepath.Walk(source, func(entryPath string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		relativePath, err := filepath.Rel(source, entryPath)
		entryName := path.Join(name, filepath.ToSlash(relativePath))
		switch {
		case err != nil || entryName == ".":
			// The existing directory keeps its mode.
			return err
		case info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) != 0:
			reportSkip(entryPath)
			return nil
		case !info.IsDir():
			entryName = stageFile(entryName)
		}
		return writeArchiveEntry(writer, entryPath, entryName, info)
	})
	if err != nil {
		return err
	}
	return errors.Join(writer.Close(), buffered.Flush())
}

func writeArchiveEntry(writer *tar.Writer, source, name string, info fs.FileInfo) (err error) {
	// The default format has a size from 8 GiB on only in a PAX record, which BusyBox ignores. It then parses the content as entries.
	header := &tar.Header{Format: tar.FormatGNU, Name: name, Mode: int64(info.Mode().Perm()), ModTime: info.ModTime().Truncate(time.Second)}
	switch {
	case info.IsDir():
		// Without the final "/.", GNU tar would delete a file or a symbolic link with that name. The owner needs all rights to
		// create the entries.
		header.Typeflag, header.Name, header.Mode = tar.TypeDir, name+"/.", header.Mode|0o700
		return writer.WriteHeader(header)
	case !info.Mode().IsRegular():
		header.Typeflag = tar.TypeSymlink
		if header.Linkname, err = os.Readlink(source); err != nil {
			return err
		}
		return writer.WriteHeader(header)
	}
	file, err := os.Open(source)
	if err != nil {
		return err
	}
	defer file.Close()
	header.Typeflag, header.Size = tar.TypeReg, info.Size()
	if err := writer.WriteHeader(header); err != nil {
		return err
	}
	if _, err = io.CopyN(writer, file, header.Size); errors.Is(err, io.EOF) {
		return fmt.Errorf("%s has become shorter during the copy", source)
	}
	return err
}
