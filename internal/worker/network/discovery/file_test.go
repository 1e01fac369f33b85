package discovery

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/worker/guard"
)

// savedMirror is a mirror of 200 names with its file.
type savedMirror struct {
	*Mirror
	t      *testing.T
	epoch  *linktest.Epoch
	path   string
	root   *directory.Node
	height uint64
}

func newSavedMirror(t *testing.T) *savedMirror {
	s := &savedMirror{
		Mirror: NewMirror(certificate.PublicKey{}), t: t, epoch: linktest.NewEpoch(t), path: filepath.Join(t.TempDir(), "endpoints"),
	}
	s.Subscribe(selections, guard.Position{})
	s.changeNames(200)
	return s
}

// changeNames accepts and saves a new value for the first nameCount names, and returns the file's content.
func (s *savedMirror) changeNames(nameCount int) []byte {
	s.height++
	names := s.root.FindNested(selections[0].Scope)
	for index := range nameCount {
		names = names.Set(fmt.Sprint("name", index), fmt.Appendf(nil, "%200d", s.height), nil)
	}
	s.root = s.root.Set(selections[0].Scope, nil, names)
	s.root.Seal(s.height)
	lo.Must(s.AcceptUpdate(certifyRoot(s.epoch, s.root, s.height, s.height-1, 0, 1, 2), s.epoch.Trust.Current()))
	require.NoError(s.t, s.Save(s.path, s.epoch.Trust.ClusterID()))
	return lo.Must(os.ReadFile(s.path))
}

func (s *savedMirror) expectEqualAfterLoad() {
	s.t.Helper()
	loaded := NewMirror(certificate.PublicKey{})
	require.NoError(s.t, loaded.Load(s.path, s.epoch.Trust.ClusterID()))
	require.Equal(s.t, s.newest, loaded.newest)
	// A request has the digest and the height of each copy.
	require.True(s.t, s.CreateRequest().EqualVT(loaded.CreateRequest()))
}

func TestChangeWritesInProportionToItsSize(t *testing.T) {
	s := newSavedMirror(t)
	first := lo.Must(os.ReadFile(s.path))
	const changeCount = 100
	previous, writtenBytes := first, 0
	for range changeCount {
		current := s.changeNames(1)
		writtenBytes += len(bytes.TrimPrefix(current, previous))
		previous = current
		require.Less(t, len(current), 3*len(first))
		s.expectEqualAfterLoad()
	}
	require.Less(t, writtenBytes/changeCount, len(first)/10)

	s.Subscribe(nil, guard.Position{})
	require.NoError(t, s.Save(s.path, s.epoch.Trust.ClusterID()))
	s.expectEqualAfterLoad()
}

func TestOnlyTheLastRecordMayBePartial(t *testing.T) {
	s := newSavedMirror(t)
	content := s.changeNames(1)
	partial := fmt.Appendf(nil, `%s{"format_version":1,"clu`, content)
	require.NoError(t, os.WriteFile(s.path, partial, 0o600))
	s.expectEqualAfterLoad()

	require.NoError(t, os.WriteFile(s.path, fmt.Appendf(partial, "\n%s", content), 0o600))
	require.ErrorContains(t, NewMirror(certificate.PublicKey{}).Load(s.path, s.epoch.Trust.ClusterID()), "line 3")
}

func TestSaveReplacesARemovedFile(t *testing.T) {
	s := newSavedMirror(t)
	require.NoError(t, os.Remove(s.path))
	s.changeNames(1)
	s.expectEqualAfterLoad()
}
