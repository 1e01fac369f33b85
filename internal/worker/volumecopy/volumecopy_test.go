package volumecopy

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

type pipeStream struct{ net.Conn }

func (pipeStream) Flush() error { return nil }

// transfer is a sender with its receiver.
type transfer struct {
	*Sender
	connection net.Conn
	result     chan error
}

func startReceiver(t *testing.T, target string) (net.Conn, chan error) {
	near, far := net.Pipe()
	result := make(chan error, 1)
	go func() {
		defer far.Close()
		result <- Receive(t.Context(), pipeStream{far}, target, func() error { return nil })
	}()
	t.Cleanup(func() { _ = near.Close() })
	return near, result
}

func startTransfer(t *testing.T, source, target string) *transfer {
	connection, result := startReceiver(t, target)
	sender, err := NewSender(pipeStream{connection}, source)
	require.NoError(t, err)
	t.Cleanup(sender.Close)
	return &transfer{sender, connection, result}
}

func (tr *transfer) sendChanges(t *testing.T) int64 {
	t.Helper()
	sentBytes, err := tr.SendChanges(t.Context())
	if errors.Is(err, ErrConnection) {
		require.NoError(t, <-tr.result)
	}
	require.NoError(t, err)
	return sentBytes
}

func (tr *transfer) finishAndCompare(t *testing.T, source, target string) {
	t.Helper()
	err := tr.Finish(t.Context())
	_ = tr.connection.Close()
	require.NoError(t, errors.Join(err, <-tr.result))
	require.Equal(t, describeTree(t, source), describeTree(t, target))
}

// describeTree uses none of the package's code.
func describeTree(t *testing.T, directory string) map[string]string {
	descriptions, firstLinks := map[string]string{}, map[uint64]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		require.NoError(t, err)
		var status unix.Stat_t
		require.NoError(t, unix.Lstat(path, &status))
		name := strings.TrimPrefix(path, directory)
		if firstLinks[status.Ino] == "" {
			firstLinks[status.Ino] = name
		}
		text := fmt.Sprintf("mode %o owner %d:%d time %d first link %q", status.Mode, status.Uid, status.Gid, status.Mtim.Nano(), firstLinks[status.Ino])
		if target, err := os.Readlink(path); err == nil {
			text += " to " + target
		} else if status.Mode&unix.S_IFMT == unix.S_IFREG {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			text += fmt.Sprintf(" size %d hash %x", len(content), sha256.Sum256(content))
		}
		buffer := make([]byte, 1024)
		length, err := unix.Llistxattr(path, buffer)
		require.NoError(t, err)
		for _, attribute := range slices.Sorted(strings.FieldsFuncSeq(string(buffer[:length]), func(r rune) bool { return r == 0 })) {
			length, err := unix.Lgetxattr(path, attribute, buffer)
			require.NoError(t, err)
			text += fmt.Sprintf(" %s=%x", attribute, buffer[:length])
		}
		descriptions[name] = text
		return nil
	}))
	return descriptions
}

func makeContent(seed byte, length int) []byte {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func writeAt(path string, offset int64, content []byte) error {
	if status, err := os.Lstat(path); err == nil && !status.Mode().IsRegular() {
		return fs.ErrInvalid
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, offset)
	return errors.Join(err, file.Close())
}

// defaultACL grants the user 7 all permissions.
var defaultACL = []byte("\x02\x00\x00\x00\x01\x00\x07\x00\xff\xff\xff\xff\x02\x00\x07\x00\x07\x00\x00\x00\x04\x00\x05\x00\xff\xff\xff\xff" +
	"\x10\x00\x07\x00\xff\xff\xff\xff\x20\x00\x05\x00\xff\xff\xff\xff")

// changeTree attempts one random change. Most paths are invalid for most changes, so it ignores errors. Symbolic links lead nowhere.
func changeTree(random *rand.Rand, directory string) {
	drawPath := func() string {
		path := directory
		for range 1 + random.IntN(3) {
			path = filepath.Join(path, []string{"a", "b", "c", "\xff\n"}[random.IntN(4)])
		}
		return path
	}
	drawSize := func() int { return random.IntN([]int{1, 100, 3 * blockBytes, 40 * blockBytes}[random.IntN(4)]) }
	switch path := drawPath(); random.IntN(18) {
	case 0, 1, 2, 3:
		_ = writeAt(path, int64(drawSize()), makeContent(byte(random.Int()), drawSize()))
	case 4, 5:
		_ = os.MkdirAll(path, 0o755)
	case 6:
		// RemoveAll opens the parent, which blocks if that is a pipe.
		if _, err := os.Lstat(path); err == nil {
			_ = os.RemoveAll(path)
		}
	case 7, 8:
		_ = os.Rename(path, drawPath())
	case 9, 10:
		_ = os.Link(path, drawPath())
	case 11:
		_ = os.Symlink(fmt.Sprint("missing/", random.Int()), path)
	case 12:
		_ = os.Truncate(path, int64(drawSize()))
	case 13:
		_ = os.Lchown(path, random.IntN(3), random.IntN(3))
		_ = unix.Chmod(path, 0o700|random.Uint32N(0o10000))
	case 14:
		name := []string{"user.a", "trusted.b"}[random.IntN(2)]
		if unix.Lremovexattr(path, name) != nil {
			_ = unix.Lsetxattr(path, name, makeContent(1, random.IntN(3)), 0)
		}
	case 15:
		_ = unix.Lsetxattr(path, "system.posix_acl_default", defaultACL, 0)
	case 16:
		_ = unix.Mknod(path, []uint32{unix.S_IFIFO, unix.S_IFSOCK, unix.S_IFCHR}[random.IntN(3)]|0o640, 0)
	case 17:
		if status, err := os.Lstat(path); err == nil && status.Mode().IsRegular() {
			descriptor, _ := unix.Open(path, unix.O_WRONLY, 0)
			_ = unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(drawSize()), int64(1+drawSize()))
			closeDescriptor(descriptor)
		}
	}
}

// testMargin exceeds a tick of the kernel's coarse clock.
const testMargin = 25 * time.Millisecond

func TestRandomChangesBetweenAndDuringPasses(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, source, target := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), t.TempDir()
			applyChanges := func(count int) {
				for range count {
					changeTree(random, source)
				}
			}
			applyChanges(150)
			tr := startTransfer(t, source, target)
			for range 4 {
				if random.IntN(4) == 0 {
					_ = tr.connection.Close()
					require.ErrorIs(t, <-tr.result, ErrConnection)
					// A power loss can leave anything.
					changeTree(random, target)
					tr = startTransfer(t, source, target)
				}
				tr.timestampMargin = testMargin
				time.Sleep(testMargin)
				hasChanged := make(chan struct{})
				go func() {
					defer close(hasChanged)
					applyChanges(int(seed%2) * 60)
				}()
				tr.sendChanges(t)
				<-hasChanged
				applyChanges(30)
			}
			tr.finishAndCompare(t, source, target)
		})
	}
}

func TestOnlyChangedBlocksAreSentAgain(t *testing.T) {
	source, target := t.TempDir(), t.TempDir()
	const size = 600 * blockBytes
	require.NoError(t, writeAt(source+"/table", 0, makeContent(1, size)))
	tr := startTransfer(t, source, target)
	require.Greater(t, tr.sendChanges(t), int64(size))
	require.Equal(t, Progress{size, size}, tr.GetProgress())

	require.NoError(t, writeAt(source+"/table", 300*blockBytes+5, []byte("changed")))
	require.InDelta(t, blockBytes, tr.sendChanges(t), 500)

	_ = tr.connection.Close()
	require.ErrorIs(t, <-tr.result, ErrConnection)
	require.NoError(t, writeAt(target+"/table", 0, []byte("lost in a crash")))
	tr = startTransfer(t, source, target)
	require.InDelta(t, blockBytes, tr.sendChanges(t), 500, "a new connection resumes")
	tr.finishAndCompare(t, source, target)
}

func TestChangesThatTimestampsDoNotShow(t *testing.T) {
	source, target := t.TempDir(), t.TempDir()
	for _, name := range []string{"/mapped", "/backdated", "/unchanged"} {
		require.NoError(t, writeAt(source+name, 0, makeContent(1, pageBytes)))
	}
	file, err := os.OpenFile(source+"/mapped", os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, errors.Join(err, file.Close()))
	mapping[0]++
	tr := startTransfer(t, source, target)
	tr.timestampMargin = testMargin
	time.Sleep(testMargin)
	tr.sendChanges(t)
	require.Equal(t, tr.trustsStamps, tr.index.files["unchanged"].object.stamp != stamp{}, "the last pass skips an unchanged file")
	require.Zero(t, tr.index.files["mapped"].object.stamp)

	// This write changes no timestamp if the page is still dirty. That depends on whether the target's sync has covered it.
	mapping[0]++
	require.NoError(t, unix.Munmap(mapping))
	status, err := os.Stat(source + "/backdated")
	require.NoError(t, errors.Join(err, writeAt(source+"/backdated", 0, []byte("changed"))))
	require.NoError(t, os.Chtimes(source+"/backdated", status.ModTime(), status.ModTime()))
	tr.finishAndCompare(t, source, target)
}

func TestRecentlyChangedFileHasNoStamp(t *testing.T) {
	source := t.TempDir()
	require.NoError(t, writeAt(source+"/file", 0, []byte("a second write could get the same time")))
	tr := startTransfer(t, source, t.TempDir())
	tr.timestampMargin = time.Hour
	tr.sendChanges(t)
	require.Zero(t, tr.index.files["file"].object.stamp)
	require.Zero(t, tr.index.stamp)
}

func TestHolesSurvive(t *testing.T) {
	source, target := t.TempDir(), t.TempDir()
	require.NoError(t, writeAt(source+"/sparse", 1<<40, makeContent(1, pageBytes)))
	require.NoError(t, writeAt(source+"/zeros", 0, make([]byte, 1<<20)))
	tr := startTransfer(t, source, target)
	require.NoError(t, tr.Finish(t.Context()))
	var sparse, zeros unix.Stat_t
	require.NoError(t, errors.Join(unix.Stat(target+"/sparse", &sparse), unix.Stat(target+"/zeros", &zeros)))
	require.EqualValues(t, 1<<40+pageBytes, sparse.Size)
	require.LessOrEqual(t, sparse.Blocks*512, int64(2*pageBytes))
	require.GreaterOrEqual(t, zeros.Blocks*512, int64(1<<20), "preallocated space stays allocated")
}

func TestTargetWritesOnlyItsDirectory(t *testing.T) {
	type entries = []*workerpb.TransferEntry
	metadata, extents := &workerpb.TransferMetadata{Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid()), Permissions: 0o777}, []*workerpb.TransferExtent{{Length: 1}}
	makeFile := func(path string, isNew bool) *workerpb.TransferEntry {
		return &workerpb.TransferEntry{Path: []byte(path), Type: unix.S_IFREG, IsNew: isNew, Extents: extents, Metadata: metadata}
	}
	makeSymlink := func(target string) *workerpb.TransferEntry {
		return &workerpb.TransferEntry{Path: []byte("link"), Type: unix.S_IFLNK, IsNew: true, SymlinkTarget: []byte(target), Metadata: metadata}
	}
	makeLink := func(path string) *workerpb.TransferEntry {
		return &workerpb.TransferEntry{Path: []byte("hard"), Type: unix.S_IFREG, LinkPath: []byte(path)}
	}
	parent := t.TempDir()
	outside := parent + "/outside"
	require.NoError(t, errors.Join(os.Mkdir(outside, 0o700), writeAt(outside+"/file", 0, []byte("private"))))
	expected := describeTree(t, outside)
	for name, sent := range map[string]entries{
		"parent":                      {makeFile("../outside/file", false)},
		"removal of the parent":       {{Path: []byte("..")}},
		"removal of the root":         {{Path: []byte(".")}},
		"empty path":                  {{}},
		"absolute path":               {makeFile(outside+"/file", true)},
		"directory link":              {makeSymlink(outside), makeFile("link/new", true)},
		"link within the path":        {makeSymlink(parent), makeFile("link/outside/new", true)},
		"removal through a link":      {makeSymlink("../outside"), {Path: []byte("link/file")}},
		"file link":                   {makeSymlink(outside + "/file"), makeFile("link", false)},
		"metadata through a link":     {makeSymlink(outside), {Path: []byte("link"), Type: unix.S_IFDIR, Metadata: metadata}},
		"hard link":                   {makeLink("../outside/file")},
		"hard link through a link":    {makeSymlink(outside), makeLink("link/file")},
		"hard link to a link":         {makeSymlink(outside + "/file"), makeLink("link"), makeFile("hard", false)},
		"block device":                {{Path: []byte("disk"), Type: unix.S_IFBLK, IsNew: true}},
		"type with further mode bits": {{Path: []byte("disk"), Type: unix.S_IFCHR | 0o777, IsNew: true}},
		"write to a pipe":             {{Path: []byte("pipe"), Type: unix.S_IFIFO, IsNew: true}, makeFile("pipe", false)},
		"extent beyond the data":      {{Path: []byte("file"), Type: unix.S_IFREG, IsNew: true, Extents: []*workerpb.TransferExtent{{Length: 2}}}},
	} {
		t.Run(name, func(t *testing.T) {
			target, err := os.MkdirTemp(parent, "target") //nolint:usetesting // It must be beside the other directory.
			require.NoError(t, err)
			connection, result := startReceiver(t, target)
			frames := &frameStream{stream: pipeStream{connection}}
			_, err = readManifest(frames, 0)
			require.NoError(t, err)
			require.NoError(t, frames.writeFrame(&workerpb.TransferFrame{Step: stepOrdered, Entries: sent}, []byte("x")))
			_ = connection.Close()
			require.NotErrorIs(t, <-result, ErrConnection, "the entry is refused")
			require.Equal(t, expected, describeTree(t, outside))
			require.DirExists(t, target)
		})
	}
}

func TestIndexIsBounded(t *testing.T) {
	source := t.TempDir()
	require.NoError(t, errors.Join(writeAt(source+"/a", 0, nil), writeAt(source+"/b", 0, nil)))
	tr := startTransfer(t, source, t.TempDir())
	tr.maxIndexBytes = indexBytesPerEntry + 10
	require.ErrorContains(t, tr.Finish(t.Context()), "of this worker's memory")
}

func TestManifestIsBounded(t *testing.T) {
	target := t.TempDir()
	require.NoError(t, errors.Join(writeAt(target+"/a", 0, nil), writeAt(target+"/b", 0, nil)))
	connection, _ := startReceiver(t, target)
	_, err := readManifest(&frameStream{stream: pipeStream{connection}}, indexBytesPerEntry+10)
	require.ErrorIs(t, err, errManifestTooLarge)
}

func TestPassLeavesTheDirtyPagesOfOtherProgramsAlone(t *testing.T) {
	source, target := t.TempDir(), t.TempDir()
	unrelated, err := os.Create(filepath.Join(t.TempDir(), "unrelated"))
	require.NoError(t, err)
	defer unrelated.Close()
	_, err = unrelated.Write(makeContent(1, pageBytes))
	require.NoError(t, err)
	startTransfer(t, source, target).sendChanges(t)
	var pages unix.Cachestat_t
	if err := unix.Cachestat(uint(unrelated.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
		prerequisite.SkipMissing(t, "cachestat needs Linux 6.5")
	}
	require.NotZero(t, pages.Dirty, "the pass has written back a file outside its directory")
}
