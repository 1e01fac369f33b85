package storage

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/storage/vfs"
)

// newRecordSource returns incompressible records with log-normal sizes of median 2 KiB and at most 4 MiB.
// With sigma 2 the mean is 15 KiB and the 99th percentile 210 KiB.
func newRecordSource(sigma float64) func() []byte {
	source, content := rand.NewChaCha8([32]byte{}), make([]byte, 8<<20)
	_, _ = source.Read(content)
	random := rand.New(source)
	return func() []byte {
		size := min(1+int(2048*math.Exp(sigma*random.NormFloat64())), 4<<20)
		return content[random.IntN(4<<20):][:size]
	}
}

// measureOperation reports the latency percentiles of operation, and the process's CPU time.
func measureOperation(b *testing.B, operation func()) {
	var before, after unix.Rusage
	var latencies []time.Duration
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
	for b.Loop() {
		start := time.Now()
		operation()
		latencies = append(latencies, time.Since(start))
	}
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-us")
	b.ReportMetric(float64(latencies[b.N-1].Microseconds()), "max-us")
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/float64(b.N), "cpu-us/op")
}

// BenchmarkAppendAndSync writes a block and a vote per sync, and keeps between 16 and 32 MiB.
func BenchmarkAppendAndSync(b *testing.B) {
	for name, sigma := range map[string]float64{"even": 0, "uneven": 2} {
		b.Run(name, func(b *testing.B) {
			log, err := CreateLog(vfs.Default, b.TempDir())
			require.NoError(b, err)
			defer log.Close()
			getBlock, vote, size := newRecordSource(sigma), newRecord(1, 400), 0
			var position, retained Position
			var block []byte
			measureOperation(b, func() {
				if size > 16<<20 {
					require.NoError(b, errors.Join(log.RemoveBefore(retained), log.Rotate()))
					size, retained = 0, Position{Segment: position.Segment + 1}
				}
				block = getBlock()
				position, err = log.Append(block)
				_, voteErr := log.Append(vote)
				require.NoError(b, errors.Join(err, voteErr, log.Sync()))
				size += len(block)
			})
			if stored, err := log.Read(position); !bytes.Equal(stored, block) {
				b.Fatalf("Read returned another record, or error %v", err)
			}
		})
	}
}

// BenchmarkReplay opens a log of 8,000 uneven records, about 120 MB, from the page cache.
func BenchmarkReplay(b *testing.B) {
	directory, getRecord, expectedBytes := b.TempDir(), newRecordSource(2), 0
	log, err := CreateLog(vfs.Default, directory)
	require.NoError(b, err)
	for index := range 8000 {
		record := getRecord()
		expectedBytes += len(record)
		_, err := log.Append(record)
		require.NoError(b, err)
		if index%100 == 99 {
			require.NoError(b, log.Sync())
		}
	}
	require.NoError(b, log.Close())
	b.SetBytes(int64(expectedBytes))
	measureOperation(b, func() {
		replayedBytes := 0
		log, err := OpenLog(vfs.Default, directory, func(_ Position, record []byte) error {
			replayedBytes += len(record)
			return nil
		})
		require.NoError(b, err)
		if err := log.Close(); err != nil || replayedBytes != expectedBytes {
			b.Fatalf("replayed %d bytes, expected %d; Close returned %v", replayedBytes, expectedBytes, err)
		}
	})
}

func BenchmarkMarkStore(b *testing.B) {
	mark, err := OpenMark(vfs.Default, filepath.Join(b.TempDir(), "mark"))
	require.NoError(b, err)
	defer mark.Close()
	measureOperation(b, func() { require.NoError(b, mark.Store(newRecord(1, 32))) })
}

func BenchmarkWriteFile(b *testing.B) {
	path := filepath.Join(b.TempDir(), "file")
	measureOperation(b, func() { require.NoError(b, WriteFile(vfs.Default, path, newRecord(1, 32))) })
}
