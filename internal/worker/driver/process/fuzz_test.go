package process

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
)

// FuzzOpenLedger stops short of opening a driver, which would signal the process IDs in the input.
func FuzzOpenLedger(f *testing.F) {
	f.Add(lo.Must(json.Marshal(entry{FormatVersion: entryVersion, ID: 1, Service: "web", Spec: []byte{1}, SpecHash: certificate.Hash{1}, Started: true})))
	f.Fuzz(func(t *testing.T, record []byte) {
		directory := t.TempDir()
		log := lo.Must(storage.ResetLog(vfs.Default, directory))
		_, err := log.Append(record)
		if errors.Join(err, log.Sync(), log.Close()) != nil {
			return
		}
		opened, entries, err := openLedger(directory)
		if err != nil {
			return
		}
		require.NoError(t, opened.log.Close())
		for id, stored := range entries {
			if stored.ID != id || stored.Removed {
				t.Fatalf("task %d has the entry %+v", id, stored)
			}
		}
	})
}

func FuzzDecodeRecordedEntry(f *testing.F) {
	f.Add(lo.Must(json.Marshal(processRecord{Entry: entry{FormatVersion: entryVersion, ID: 1, Service: "web", Spec: []byte{1}}})))
	f.Fuzz(func(t *testing.T, record []byte) {
		decoded, isValid := decodeProcessRecord(bytes.NewReader(record))
		if !isValid {
			return
		}
		encoded := lo.Must(json.Marshal(processRecord{Entry: decoded.Entry}))
		again, isValid := decodeProcessRecord(bytes.NewReader(encoded))
		if !isValid || !bytes.Equal(lo.Must(json.Marshal(processRecord{Entry: again.Entry})), encoded) {
			t.Fatalf("%s decodes to %+v", encoded, again)
		}
	})
}
