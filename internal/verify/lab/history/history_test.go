package history

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

var exampleRecords = []Record{
	{Time: 500, Command: &Command{Request: Request{Event: 3, Status: StatusApplied}, ID: 1<<63 + 1, Receipt: []byte{1}}},
	{Time: 400, Worker: &WorkerEvent{Listing: &Listing{}}},
	{Time: 600, Fault: &Fault{}},
	{Time: 700, Block: &Block{Height: 2, Changes: []Change{{Task: Task{ID: 1, Service: "web", Worker: -1}, IsStart: true}}}},
}

func writeExample(t *testing.T, directory string) string {
	t.Helper()
	writer, err := Create(directory, certificate.Hash{1}, KindFleet, "fleet", 0)
	require.NoError(t, err)
	for _, record := range exampleRecords {
		writer.Append(record)
		writer.Flush()
	}
	require.NoError(t, writer.Close())
	return writer.Path
}

func TestEachStartHasItsOwnFileAndExportKeepsEverything(t *testing.T) {
	directory := t.TempDir()
	writeExample(t, directory)
	writeExample(t, directory)
	files, err := Load(directory)
	if err != nil || len(files) != 2 {
		t.Fatalf("Load = %d files, %v; expected 2", len(files), err)
	}
	if !reflect.DeepEqual(files[1].Records[1:], exampleRecords) {
		t.Errorf("records = %+v, expected %+v", files[1].Records[1:], exampleRecords)
	}
	path := filepath.Join(directory, "all.jsonl.gz")
	require.NoError(t, Export(path, files))
	if reloaded, err := Load(path); err != nil || !reflect.DeepEqual(reloaded, files) {
		t.Errorf("the export differs (error %v)", err)
	}
}

func TestTruncatedFileYieldsAPrefix(t *testing.T) {
	path := writeExample(t, t.TempDir())
	whole, err := Load(path)
	require.NoError(t, err)
	info, err := os.Stat(path)
	require.NoError(t, err)
	for size := info.Size() - 1; size >= 0; size -= 7 {
		require.NoError(t, os.Truncate(path, size))
		files, err := Load(path)
		if err != nil || len(files) == 1 && !reflect.DeepEqual(files[0].Records, whole[0].Records[:len(files[0].Records)]) {
			t.Fatalf("at %d bytes, the records are no prefix (error %v)", size, err)
		}
	}
}
