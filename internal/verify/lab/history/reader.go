package history

import (
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// File holds the records of one start of one process. The first one is the header.
type File struct {
	Records []Record
}

// Header returns the file's header.
func (f *File) Header() *Header { return f.Records[0].Header }

// Load reads history files. A path is a directory, which is searched recursively for the files of Writer,
// one such file, or the output of Export. Each file may be compressed with gzip.
func Load(paths ...string) ([]*File, error) {
	var filePaths []string
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && (path == root || isBinary(path)) {
				filePaths = append(filePaths, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	loaded := make([][]*File, len(filePaths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range filePaths {
		group.Go(func() (err error) {
			loaded[i], err = loadPath(path)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(loaded...), err
}

func isBinary(path string) bool {
	return filepath.Ext(strings.TrimSuffix(path, ".gz")) == fileExtension
}

func loadPath(path string) (files []*File, err error) {
	addRecord := func(record Record) error {
		if record.Header != nil {
			if record.Header.Version != formatVersion {
				return fmt.Errorf("the history has format version %d, expected %d", record.Header.Version, formatVersion)
			}
			files = append(files, &File{})
		}
		if len(files) == 0 {
			return errors.New("the history does not start with a header")
		}
		file := files[len(files)-1]
		file.Records = append(file.Records, record)
		return nil
	}
	if isBinary(path) {
		err = trace.ReadFile(path, func(reader io.Reader) error { return decodeRecords(reader, addRecord) })
		return files, err
	}
	err = trace.ReadLines(path, func(line []byte) error {
		var record Record
		if err := json.Unmarshal(line, &record); err != nil {
			return err
		}
		return addRecord(record)
	})
	return files, err
}

// decodeRecords accepts a truncated last write, which a killed or still running process leaves.
func decodeRecords(reader io.Reader, visit func(Record) error) error {
	decoder := gob.NewDecoder(reader)
	var now clock.Time
	for {
		var batch []Record
		if err := decoder.Decode(&batch); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, record := range batch {
			now += record.Time
			record.Time = now
			if err := visit(record); err != nil {
				return err
			}
		}
	}
}

// Export writes files to path as JSON Lines, one after the other.
func Export(path string, files []*File) error {
	return trace.WriteLines(path, func(encoder *json.Encoder) error {
		for _, file := range files {
			for i := range file.Records {
				if err := encoder.Encode(&file.Records[i]); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
