package volumecopy

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

// isPortableAttribute is false for an extended attribute that belongs to one host or one file system. Those are neither copied nor removed.
func isPortableAttribute(name string) bool {
	switch name {
	case "security.selinux", "security.evm":
		return false
	case "trusted.SGI_ACL_FILE", "trusted.SGI_ACL_DEFAULT":
		// XFS shows each ACL under a second name. Another file system would keep that value after the ACL has changed.
		return false
	}
	// Any other namespace, such as btrfs, holds the settings of one file system.
	namespace, _, _ := strings.Cut(name, ".")
	return slices.Contains([]string{"user", "trusted", "security", "system"}, namespace)
}

// isOpenForIO is false if the descriptor has O_PATH, which the system calls for metadata accept only as a path.
func (i *inode) isOpenForIO() bool {
	return getType(&i.status) == unix.S_IFREG || getType(&i.status) == unix.S_IFDIR
}

// readSized calls read for the size, and then for the content.
func readSized(read func([]byte) (int, error)) ([]byte, error) {
	for {
		size, err := read(nil)
		if err != nil || size == 0 {
			return nil, err
		}
		buffer := make([]byte, size)
		if size, err = read(buffer); !errors.Is(err, unix.ERANGE) {
			return buffer[:max(size, 0)], err
		}
	}
}

func (i *inode) listAttributeNames() ([]string, error) {
	list, err := readSized(func(buffer []byte) (int, error) {
		if i.isOpenForIO() {
			return unix.Flistxattr(i.descriptor, buffer)
		}
		return unix.Listxattr(formatDescriptorPath(i.descriptor), buffer)
	})
	if errors.Is(err, unix.EOPNOTSUPP) || err == nil && len(list) == 0 {
		return nil, nil
	}
	return slices.DeleteFunc(strings.Split(string(list), "\x00"), func(name string) bool { return !isPortableAttribute(name) }), err
}

func (i *inode) readMetadata() (*workerpb.TransferMetadata, error) {
	seconds, nanoseconds := i.status.Mtim.Unix()
	metadata := &workerpb.TransferMetadata{
		Uid: i.status.Uid, Gid: i.status.Gid, Permissions: i.status.Mode &^ unix.S_IFMT, ModifiedSeconds: seconds, ModifiedNanoseconds: nanoseconds,
	}
	names, err := i.listAttributeNames()
	if err != nil {
		return nil, err
	}
	byteCount := 0
	for _, name := range names {
		value, err := readSized(func(buffer []byte) (int, error) {
			return unix.Getxattr(formatDescriptorPath(i.descriptor), name, buffer)
		})
		if errors.Is(err, unix.ENODATA) {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("read the extended attribute %q: %w", name, err)
		}
		if byteCount += len(name) + len(value); byteCount > maxAttributeBytes {
			return nil, fmt.Errorf("the extended attributes exceed %d bytes", maxAttributeBytes)
		}
		metadata.Attributes = append(metadata.Attributes, &workerpb.TransferAttribute{Name: []byte(name), Value: value})
	}
	return metadata, nil
}

// writeMetadata sets the owner first, because that clears the set-ID bits and the capabilities of a file.
func (i *inode) writeMetadata(metadata *workerpb.TransferMetadata) error {
	if err := unix.Fchownat(i.descriptor, "", int(metadata.Uid), int(metadata.Gid), unix.AT_EMPTY_PATH); err != nil {
		return fmt.Errorf("set the owner: %w", err)
	}
	if err := i.replaceAttributes(metadata.Attributes); err != nil {
		return err
	}
	var err error
	if permissions := metadata.Permissions & 0o7777; i.isOpenForIO() {
		err = unix.Fchmod(i.descriptor, permissions)
	} else if getType(&i.status) != unix.S_IFLNK {
		err = unix.Chmod(formatDescriptorPath(i.descriptor), permissions)
	}
	if err != nil {
		return fmt.Errorf("set the mode: %w", err)
	}
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, {Sec: metadata.ModifiedSeconds, Nsec: metadata.ModifiedNanoseconds}}
	if err := unix.UtimesNanoAt(i.descriptor, "", times, unix.AT_EMPTY_PATH); err != nil {
		return fmt.Errorf("set the modification time: %w", err)
	}
	return nil
}

// replaceAttributes also removes what a new inode has inherited from the default ACL of its directory.
func (i *inode) replaceAttributes(attributes []*workerpb.TransferAttribute) error {
	names, err := i.listAttributeNames()
	if err != nil {
		return err
	}
	for _, name := range names {
		if !slices.ContainsFunc(attributes, func(kept *workerpb.TransferAttribute) bool { return bytes.Equal(kept.Name, []byte(name)) }) {
			if err := unix.Removexattr(formatDescriptorPath(i.descriptor), name); err != nil {
				return fmt.Errorf("remove the extended attribute %q: %w", name, err)
			}
		}
	}
	for _, attribute := range attributes {
		if name := string(attribute.Name); isPortableAttribute(name) {
			if err := unix.Setxattr(formatDescriptorPath(i.descriptor), name, attribute.Value, 0); err != nil {
				return fmt.Errorf("set the extended attribute %.64q: %w", name, err)
			}
		}
	}
	return nil
}
