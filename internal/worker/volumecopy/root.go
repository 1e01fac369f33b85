package volumecopy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// root confines access to one directory, even while another process rearranges it. It is stricter than os.Root, which follows
// symbolic links within the directory and opens device files.
type root struct {
	descriptor int
	// descriptorDirectory is /proc/self/fd.
	descriptorDirectory int
}

func openRoot(directory string) (*root, error) {
	descriptor, err := unix.Open(directory, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: directory, Err: err}
	}
	descriptorDirectory, err := unix.Open("/proc/self/fd", unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		closeDescriptor(descriptor)
		return nil, &fs.PathError{Op: "open", Path: "/proc/self/fd", Err: err}
	}
	return &root{descriptor, descriptorDirectory}, nil
}

func (r *root) close() {
	closeDescriptor(r.descriptor)
	closeDescriptor(r.descriptorDirectory)
}

// closeDescriptor ignores the result, because the syncQueue reports failed writes.
func closeDescriptor(descriptor int) { _ = unix.Close(descriptor) }

// checkPath accepts "." and clean relative paths without "..".
func checkPath(name string) error {
	if len(name) > maxPathBytes {
		return fmt.Errorf("the path has %d bytes, limit %d", len(name), maxPathBytes)
	}
	if path.Clean(name) != name || path.IsAbs(name) || name == ".." || strings.HasPrefix(name, "../") {
		return errors.New("the path is not a clean relative path")
	}
	return nil
}

func joinPath(directory, name string) string {
	if directory == "." {
		return name
	}
	return directory + "/" + name
}

// splitPath reverses joinPath.
func splitPath(name string) (directory, base string) {
	if index := strings.LastIndexByte(name, '/'); index >= 0 {
		return name[:index], name[index+1:]
	}
	return ".", name
}

// openBeneath opens name below directory. It follows no symbolic link, and crosses no mount point.
func openBeneath(directory int, name string, flags uint64) (int, error) {
	return unix.Openat2(directory, name, &unix.OpenHow{
		Flags: flags | unix.O_CLOEXEC | unix.O_NOFOLLOW, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV,
	})
}

// errReplaced is the error for an entry that does not have the expected type.
var errReplaced = errors.New("the entry has another type than expected")

// hasVanished reports whether err can result from the concurrent removal or replacement of an entry.
func hasVanished(err error) bool {
	return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) || errors.Is(err, errReplaced)
}

// inode is an open entry. Only a regular file or a directory is opened for I/O, and anything else with O_PATH.
type inode struct {
	descriptor int
	status     unix.Stat_t
}

func getType(status *unix.Stat_t) uint32 { return status.Mode & unix.S_IFMT }

// openInode opens name below directory if it has expectedType. It checks the type before the open that could reach a device's driver.
// accessMode applies to a regular file.
func (r *root) openInode(directory int, name string, expectedType uint32, accessMode int) (opened inode, err error) {
	flags := uint64(unix.O_PATH)
	if expectedType == unix.S_IFDIR {
		flags = unix.O_RDONLY | unix.O_DIRECTORY
	}
	if opened.descriptor, err = openBeneath(directory, name, flags); err != nil {
		return opened, err
	}
	if err = unix.Fstat(opened.descriptor, &opened.status); err == nil && getType(&opened.status) != expectedType {
		err = errReplaced
	}
	if err == nil && expectedType != unix.S_IFREG {
		return opened, nil
	}
	defer closeDescriptor(opened.descriptor)
	if err == nil {
		opened.descriptor, err = unix.Openat(r.descriptorDirectory, strconv.Itoa(opened.descriptor), accessMode|unix.O_CLOEXEC, 0)
	}
	return opened, err
}

// listDirectory returns the entries of the open directory with descriptor, in no order.
func listDirectory(descriptor int) ([]fs.DirEntry, error) {
	duplicate, err := openBeneath(descriptor, ".", unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(duplicate), formatDescriptorPath(descriptor))
	defer file.Close()
	return file.ReadDir(-1)
}

// formatDescriptorPath returns a path that resolves to exactly the inode of descriptor, even if that is a symbolic link.
func formatDescriptorPath(descriptor int) string { return "/proc/self/fd/" + strconv.Itoa(descriptor) }

// removeTree removes name below directory with all that it contains. A missing entry is no error.
func removeTree(directory int, name string) error {
	if err := unix.Unlinkat(directory, name, 0); !errors.Is(err, unix.EISDIR) {
		return ignoreMissing(err)
	}
	descriptor, err := openBeneath(directory, name, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer closeDescriptor(descriptor)
	entries, err := listDirectory(descriptor)
	for index := 0; index < len(entries) && err == nil; index++ {
		err = removeTree(descriptor, entries[index].Name())
	}
	if err != nil {
		return err
	}
	return unix.Unlinkat(directory, name, unix.AT_REMOVEDIR)
}

func ignoreMissing(err error) error {
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

// annotatePath adds name to err, which may be nil. The cause comes first, because a report has room for only 256 bytes.
func annotatePath(name string, err error) error {
	if err == nil || errors.Is(err, ErrConnection) {
		return err
	}
	return fmt.Errorf("%w, at %.200q", err, name)
}
