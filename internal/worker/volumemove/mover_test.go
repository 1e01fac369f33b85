package volumemove

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/volumecopy"
	"github.com/quorate/quorate/internal/worker/volumestore"
)

const oldCopyID, newCopyID = 7, 8

// emptyEngine has no volumes.
type emptyEngine struct{ driver.VolumeEngine }

func (emptyEngine) GetOwner() string                                    { return "test" }
func (emptyEngine) HasVolume(context.Context, *api.Mount) (bool, error) { return false, nil }
func (emptyEngine) GetContainerRoot(context.Context) (uid, gid int, _ error) {
	return os.Getuid(), os.Getgid(), nil
}

type testWorker struct {
	*Mover
	t          *testing.T
	openStore  *volumestore.Store
	hasChanged wait.Signal
}

func newTestWorker(t *testing.T) *testWorker {
	w, key := &testWorker{t: t, hasChanged: wait.NewSignal()}, certificate.GenerateKey()
	var err error
	w.openStore, err = volumestore.Open(volumestore.Config{Directory: t.TempDir(), DataDirectory: t.TempDir(), WorkerKey: key.Public(), Engine: emptyEngine{}})
	require.NoError(t, err)
	w.Mover = New(Config{Key: key, Logger: slog.New(slog.DiscardHandler), OnChange: w.hasChanged.Notify})
	t.Cleanup(func() {
		w.Close()
		require.NoError(t, w.openStore.Close())
	})
	return w
}

func (w *testWorker) assignOrders(orders ...*statepb.MoveOrder) {
	for index, order := range orders {
		orders[index] = order.CloneVT()
	}
	w.SetOrders(w.openStore, orders)
}

func (w *testWorker) waitForUpdate(isExpected func(*statepb.MoveUpdate) bool) {
	w.t.Helper()
	for timeout := time.After(time.Minute); !isExpected(w.ListUpdates()[0]); {
		select {
		case <-w.hasChanged:
		case <-timeout:
			w.t.Fatalf("timeout, and the last update is %v", w.ListUpdates()[0])
		}
	}
}

func (w *testWorker) getKey() []byte {
	key := w.config.Key.Public()
	return key[:]
}

func (w *testWorker) getFilePath(copyID uint64, suffix string) string {
	return filepath.Join(w.openStore.GetDirectory(), api.FormatCopyID(copyID)+suffix, "data", "file")
}

// prepareMove returns the order of a move for which target listens.
func prepareMove(t *testing.T) (source, target *testWorker, order *statepb.MoveOrder) {
	source, target = newTestWorker(t), newTestWorker(t)
	volumes := []*statepb.MarkedVolume{{Definition: &api.VolumeDefinition{Name: "data", Source: "data"}, Numbers: []uint32{1}}}
	require.NoError(t, source.openStore.ExecuteOrder(t.Context(), &statepb.CopyOrder{Marker: &statepb.CopyMarker{CopyId: oldCopyID, Volumes: volumes}, MayCreate: true}))
	require.NoError(t, os.WriteFile(source.getFilePath(oldCopyID, ""), []byte("first"), 0o600))
	order = &statepb.MoveOrder{
		Id: 1, SourceWorkerKey: source.getKey(), TargetWorkerKey: target.getKey(), TargetAddress: "127.0.0.1",
		Copies: []*statepb.MovedCopy{{SourceCopyId: oldCopyID, Marker: &statepb.CopyMarker{CopyId: newCopyID, Volumes: volumes}}},
	}
	target.assignOrders(order)
	order.TargetPort = target.ListUpdates()[0].Port
	return source, target, order
}

func TestCopyGetsItsMarkerAfterTheLastPassAndThenStaysUnchanged(t *testing.T) {
	source, target, order := prepareMove(t)
	source.assignOrders(order)
	source.waitForUpdate((*statepb.MoveUpdate).GetIsConverged)
	require.FileExists(t, target.getFilePath(newCopyID, ".incoming"))
	require.False(t, target.ListUpdates()[0].IsComplete)

	require.NoError(t, os.WriteFile(source.getFilePath(oldCopyID, ""), []byte("last"), 0o600))
	order.Phase = api.MovePhase_MOVE_PHASE_FINISHING
	source.assignOrders(order)
	target.assignOrders(order)
	target.waitForUpdate((*statepb.MoveUpdate).GetIsComplete)

	// The target's agent restarts, and the source tries to send something else.
	target.Close()
	target.assignOrders(order)
	target.waitForUpdate((*statepb.MoveUpdate).GetIsComplete)
	order.TargetPort = target.ListUpdates()[0].Port
	require.NoError(t, os.WriteFile(source.getFilePath(oldCopyID, ""), []byte("later"), 0o600))
	require.ErrorIs(t, sendAs(t, source, order, order.Id, newCopyID), volumecopy.ErrComplete)
	content, err := os.ReadFile(target.getFilePath(newCopyID, ""))
	require.NoError(t, err)
	require.Equal(t, "last", string(content))
}

// sendAs runs one pass with the key of w, whatever the orders say.
func sendAs(t *testing.T, w *testWorker, order *statepb.MoveOrder, moveID, copyID uint64) error {
	config, err := transport.NewPinnedTLSConfig(protocolName, w.config.Key, func(certificate.PublicKey) bool { return true })
	require.NoError(t, err)
	raw, err := net.Dial("tcp", net.JoinHostPort(order.TargetAddress, strconv.Itoa(int(order.TargetPort))))
	require.NoError(t, err)
	defer raw.Close()
	c, err := openConnection(t.Context(), raw, tls.Client, config)
	require.NoError(t, err)
	sender, err := volumecopy.NewSender(c, w.openStore.GetDirectory())
	require.NoError(t, err)
	defer sender.Close()
	if err = volumecopy.WriteRequest(c, moveID, copyID); err == nil {
		_, err = sender.SendChanges(t.Context())
	}
	return err
}

func TestTargetAcceptsOnlyTheSourceAndTheCopiesOfItsOrder(t *testing.T) {
	source, target, order := prepareMove(t)
	otherSource, otherOrder := newTestWorker(t), order.CloneVT()
	otherOrder.Id, otherOrder.SourceWorkerKey, otherOrder.Copies[0].Marker.CopyId = 2, otherSource.getKey(), 9
	target.assignOrders(order, otherOrder)
	require.ErrorIs(t, sendAs(t, newTestWorker(t), order, order.Id, newCopyID), volumecopy.ErrConnection)
	require.ErrorIs(t, sendAs(t, otherSource, order, order.Id, newCopyID), volumecopy.ErrConnection)
	require.ErrorIs(t, sendAs(t, source, order, order.Id, 9), volumecopy.ErrConnection)
	require.NoError(t, sendAs(t, source, order, order.Id, newCopyID))
}

func TestSourceSendsOnlyToTheKeyOfItsOrder(t *testing.T) {
	source, target, order := prepareMove(t)
	order.TargetWorkerKey = newTestWorker(t).getKey()
	source.assignOrders(order)
	source.waitForUpdate(func(update *statepb.MoveUpdate) bool { return update.Problem != "" || update.IsConverged })
	require.Contains(t, source.ListUpdates()[0].Problem, "unexpected key")
	require.NoFileExists(t, target.getFilePath(newCopyID, ".incoming"))
}

func TestIncompleteCopySurvivesARestartButNotTheEndOfItsMove(t *testing.T) {
	source, target, order := prepareMove(t)
	source.assignOrders(order)
	source.waitForUpdate((*statepb.MoveUpdate).GetIsConverged)
	source.Close()
	target.Close()
	target.assignOrders(order)
	target.removeIncompleteCopies(target.openStore)
	require.FileExists(t, target.getFilePath(newCopyID, ".incoming"))
	target.assignOrders()
	target.background.Wait()
	require.NoFileExists(t, target.getFilePath(newCopyID, ".incoming"))
}

func TestMoveFromAReadOnlyDiskFailsBeforeTheTasksStop(t *testing.T) {
	source, _, order := prepareMove(t)
	directory := filepath.Join(source.openStore.GetDirectory(), api.FormatCopyID(oldCopyID))
	if err := unix.Mount(directory, directory, "", unix.MS_BIND, ""); err != nil {
		prerequisite.SkipMissing(t, "a bind mount needs root")
	}
	t.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) })
	require.NoError(t, unix.Mount("", directory, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	source.assignOrders(order)
	source.waitForUpdate(func(update *statepb.MoveUpdate) bool { return update.Failure != "" || update.IsConverged })
	require.Contains(t, source.ListUpdates()[0].Failure, unix.EROFS.Error())
}

// The task changes two bytes for every five that the limit admits, so each pass sends 40% of the one before it.
func TestLastPassUnderABandwidthLimitTakesAtMostOneSecond(t *testing.T) {
	for _, bandwidthLimit := range []uint64{64 << 10, 256 << 10, 1 << 20, 50 << 20} {
		previousBytes, sentBytes := int64(0), 200*int64(bandwidthLimit)
		for passCount := 1; !hasConverged(passCount, sentBytes, previousBytes, bandwidthLimit); passCount++ {
			previousBytes, sentBytes = sentBytes, sentBytes*2/5
		}
		require.LessOrEqual(t, float64(sentBytes*2/5)/float64(bandwidthLimit), 1.0, "seconds of the last pass at %d bytes per second", bandwidthLimit)
	}
}

func TestPassesConvergeIfTheTasksChangeDataAtMostOfTheBandwidthLimit(t *testing.T) {
	const bandwidthLimit = 1 << 20
	for _, percent := range []int64{60, 80, 89} {
		previousBytes, sentBytes := int64(0), int64(1000*bandwidthLimit)
		for passCount := 1; !hasConverged(passCount, sentBytes, previousBytes, bandwidthLimit); passCount++ {
			previousBytes, sentBytes = sentBytes, sentBytes*percent/100
		}
		require.LessOrEqual(t, sentBytes, int64(bandwidthLimit), "bytes of the pass before the stop at %d%% of the limit", percent)

		// The move waits for a job, and each pass has the changes of the previous one and its pause.
		for range 100 {
			duration := time.Duration(sentBytes) * time.Second / bandwidthLimit
			sentBytes = int64((duration + getIdlePause(duration, sentBytes, bandwidthLimit)).Seconds() * float64(bandwidthLimit*percent/100))
			require.LessOrEqual(t, sentBytes, int64(45*bandwidthLimit), "bytes of a pass during the wait at %d%% of the limit", percent)
		}
	}
}

func TestSourceCancelsAMoveWhoseTargetStallsAfterTheStop(t *testing.T) {
	source, _, order := prepareMove(t)
	source.stallTimeout = time.Millisecond
	source.assignOrders(order)
	source.waitForUpdate((*statepb.MoveUpdate).GetIsConverged)
	require.Empty(t, source.ListUpdates()[0].Failure, "the timeout does not apply while the tasks run")

	// Without the new phase, the target never confirms the last pass.
	order.Phase = api.MovePhase_MOVE_PHASE_FINISHING
	source.assignOrders(order)
	source.waitForUpdate(func(update *statepb.MoveUpdate) bool { return update.Failure == errStalled.Error() })
}
