package volumecopy

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestAttributesOfOneFileSystemAreNeitherSentNorSetNorRemoved(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"trusted.SGI_ACL_FILE", "trusted.other"} {
		if err := unix.Setxattr(directory, name, []byte("old"), 0); err != nil {
			prerequisite.SkipMissing(t, "trusted attributes need root, and a file system other than XFS")
		}
	}
	r, err := openRoot(directory)
	require.NoError(t, err)
	defer r.close()
	opened, err := r.openInode(r.descriptor, ".", unix.S_IFDIR, unix.O_RDONLY)
	require.NoError(t, err)
	defer closeDescriptor(opened.descriptor)
	metadata, err := opened.readMetadata()
	require.NoError(t, err)
	require.Len(t, metadata.Attributes, 1)

	// A source of release 0.5.0 sends these.
	require.NoError(t, opened.replaceAttributes([]*workerpb.TransferAttribute{
		{Name: []byte("trusted.SGI_ACL_DEFAULT"), Value: []byte("new")}, {Name: []byte("btrfs.compression"), Value: []byte("zstd")},
	}))
	list := make([]byte, 256)
	length, err := unix.Listxattr(directory, list)
	require.NoError(t, err)
	require.Contains(t, string(list[:length]), "trusted.SGI_ACL_FILE")
	require.NotRegexp(t, "SGI_ACL_DEFAULT|trusted.other", string(list[:length]))
}
