package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/verify/faultfs"
)

const journalPath = "journal"

func openJournalRecords(fs vfs.FS) (journal *Journal, records [][]byte, err error) {
	journal, err = OpenJournal(fs, journalPath, func(record []byte) error {
		records = append(records, record)
		return nil
	})
	return journal, records, err
}

// createTwoGenerations returns a closed journal whose second file holds the last two of records.
func createTwoGenerations(t testing.TB) (fs *faultfs.MemFS, records [][]byte) {
	fs, records = faultfs.NewCrashableMem(), [][]byte{newRecord(0, 8), newRecord(1, 8), newRecord(2, 8), newRecord(3, 8)}
	journal := lo.Must(ResetJournal(fs, journalPath, records[0]))
	require.NoError(t, errors.Join(journal.Append(records[1]), journal.Rotate(records[2]), journal.Append(records[3]), journal.Close()))
	return fs, records
}

func TestJournalKeepsItsCurrentGenerationAcrossPowerLossAtEveryWrite(t *testing.T) {
	random, memory := rand.New(rand.NewPCG(1, 0)), faultfs.NewCrashableMem()
	written, requiredStart, syncedCount := [][]byte{newRecord(0, 8)}, 0, 1
	require.NoError(t, lo.Must(ResetJournal(memory, journalPath, written[0])).Close())
	cutPowerAtEveryWrite(memory, func(fs vfs.FS) {
		journal, _, err := openJournalRecords(fs)
		require.NoError(t, err)
		for generationStart := 0; len(written) < 150; {
			record := newRecord(len(written), 8+random.IntN(1<<random.IntN(15)))
			if written = append(written, record); random.IntN(4) == 0 {
				// Until this write, the previous generation is required too.
				requiredStart, generationStart = generationStart, len(written)-1
				require.NoError(t, journal.Rotate(record))
			} else {
				require.NoError(t, journal.Append(record))
			}
			if syncedCount = len(written); random.IntN(8) == 0 {
				require.NoError(t, journal.Close())
				journal, _, err = openJournalRecords(fs)
				require.NoError(t, err)
			}
		}
	}, func(fs *faultfs.MemFS) {
		journal, records, err := openJournalRecords(fs)
		require.NoError(t, err)
		records = slices.DeleteFunc(records, func(record []byte) bool { return getRecordIndex(record) < requiredStart })
		expectRecords(t, records, written[requiredStart:max(syncedCount, requiredStart+len(records))])
		next := newRecord(1<<20, 100)
		require.NoError(t, journal.Append(next))
		_, recovered, err := openJournalRecords(fs.CrashClone(faultfs.CrashOptions{}))
		require.NoError(t, err)
		expectRecords(t, recovered[len(recovered)-len(records)-1:], append(records, next))
	})
}

func TestInterruptedResetNeverExposesAnOlderGeneration(t *testing.T) {
	memory, old := createTwoGenerations(t)
	record := newRecord(9, 8)
	cutPowerAtEveryWrite(memory, func(fs vfs.FS) { lo.Must(ResetJournal(fs, journalPath, record)) }, func(fs *faultfs.MemFS) {
		switch _, records, err := openJournalRecords(fs); {
		case errors.Is(err, ErrDamaged):
		case len(records) == 1:
			expectRecords(t, records, [][]byte{record})
		default:
			expectRecords(t, records, old)
		}
	})
}

func expectCurrentGenerationOrDamage(t *testing.T, fs vfs.FS, current [][]byte) {
	t.Helper()
	if _, records, err := openJournalRecords(fs); !errors.Is(err, ErrDamaged) {
		require.NoError(t, err)
		expectRecords(t, records[max(len(records)-len(current), 0):], current)
	}
}

func TestDamagedJournalNeverLosesARecordSilently(t *testing.T) {
	fs, records := createTwoGenerations(t)
	for _, path := range ListJournalFiles(journalPath) {
		forEachBitFlip(t, fs, path, 0, len(lo.Must(ReadFile(fs, path))), func(damaged *faultfs.MemFS, _ string) {
			expectCurrentGenerationOrDamage(t, damaged, records[2:])
		})
		zeroed, removed := cloneFS(fs), cloneFS(fs)
		editFile(t, zeroed, path, func(content []byte) []byte { return make([]byte, len(content)) })
		expectCurrentGenerationOrDamage(t, zeroed, records[2:])
		require.NoError(t, RemoveFile(removed, path))
		expectCurrentGenerationOrDamage(t, removed, records[2:])
	}
}

func TestDamageAfterAPowerLossNeverLosesTheLastRecordSilently(t *testing.T) {
	for _, size := range []int{100, 2 * memoryJournalSlotBytes} {
		for name, finish := range map[string]func(*Journal, *faultfs.MemFS, []byte) error{
			"append": func(j *Journal, _ *faultfs.MemFS, record []byte) error { return j.Append(record) },
			"rotate": func(j *Journal, _ *faultfs.MemFS, record []byte) error { return j.Rotate(record) },
			"append and reopen": func(j *Journal, fs *faultfs.MemFS, record []byte) error {
				require.NoError(t, errors.Join(j.Append(record), j.Close()))
				_, _, err := openJournalRecords(fs)
				return err
			},
		} {
			t.Run(fmt.Sprint(name, " ", size), func(t *testing.T) {
				fs, _ := createTwoGenerations(t)
				journal, _, err := openJournalRecords(fs)
				last := newRecord(4, size)
				require.NoError(t, errors.Join(err, journal.Append(newRecord(5, 8)), finish(journal, fs, last)))
				const sectorBytes = 512
				for _, path := range ListJournalFiles(journalPath) {
					for offset := 0; offset < len(lo.Must(ReadFile(fs, path))); offset += sectorBytes {
						damaged := fs.CrashClone(faultfs.CrashOptions{})
						editFile(t, damaged, path, func(content []byte) []byte {
							clear(content[min(offset, len(content)):min(offset+sectorBytes, len(content))])
							return content
						})
						expectCurrentGenerationOrDamage(t, damaged, [][]byte{last})
					}
				}
			})
		}
	}
}

func TestRepairOfTheLastRecordIsDurable(t *testing.T) {
	fs, records := createTwoGenerations(t)
	editFile(t, fs, ListJournalFiles(journalPath)[1], func(content []byte) []byte {
		content[bytes.LastIndex(content, records[3])] ^= 1
		return content
	})
	for range 3 {
		journal, recovered, err := openJournalRecords(fs)
		require.NoError(t, err)
		expectRecords(t, recovered, records)
		records = append(records, newRecord(len(records), 8))
		require.NoError(t, errors.Join(journal.Append(records[len(records)-1]), journal.Close()))
	}
}

func TestJournalWriteCostsOneSyncOrTwoIfLargeAndChangesNoMetadata(t *testing.T) {
	path, counts := filepath.Join(t.TempDir(), journalPath), map[faultfs.Operation]int{}
	journal := lo.Must(ResetJournal(faultfs.InjectErrors(vfs.Default, func(op faultfs.Operation) error {
		counts[op]++
		return nil
	}), path, newRecord(0, 8)))
	defer journal.Close()
	clear(counts)
	for range 3 {
		require.NoError(t, errors.Join(journal.Append(newRecord(1, JournalGenerationBytes)), journal.Rotate(newRecord(2, 1000))))
	}
	if len(counts) != 2 || counts[faultfs.SyncData] != 9 {
		t.Errorf("3 small and 3 large records took the operations %v, expected only writes and 9 fdatasyncs", counts)
	}
	for _, file := range ListJournalFiles(path) {
		if info := lo.Must(os.Stat(file)); info.Size() != int64(getMinJournalFileBytes(vfs.Default)) || info.Mode().Perm() != 0o600 {
			t.Errorf("%s has %d bytes and mode %v, expected its first size and mode 0600", file, info.Size(), info.Mode())
		}
	}
	if _, err := OpenJournal(vfs.Default, path, nil); err == nil {
		t.Error("the journal was opened twice")
	}
}

func FuzzOpenJournal(f *testing.F) {
	fs, written := createTwoGenerations(f)
	paths := ListJournalFiles(journalPath)
	f.Add(lo.Must(ReadFile(fs, paths[0])), lo.Must(ReadFile(fs, paths[1])))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		fs := faultfs.NewMem()
		require.NoError(t, errors.Join(WriteFile(fs, paths[0], first), WriteFile(fs, paths[1], second)))
		journal, records, err := openJournalRecords(fs)
		if err != nil {
			return
		}
		require.NoError(t, errors.Join(journal.Append(written[0]), journal.Close()))
		_, reopened, err := openJournalRecords(fs)
		require.NoError(t, err)
		expectRecords(t, reopened, append(records, written[0]))
	})
}

func BenchmarkJournalAppend(b *testing.B) {
	record := newRecord(0, 2<<10)
	journal := lo.Must(ResetJournal(vfs.Default, filepath.Join(b.TempDir(), journalPath), record))
	defer journal.Close()
	for b.Loop() {
		write := journal.Append
		if journal.Size() > JournalGenerationBytes {
			write = journal.Rotate
		}
		require.NoError(b, write(record))
	}
}
