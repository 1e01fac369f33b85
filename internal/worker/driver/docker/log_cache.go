package docker

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/containerd/errdefs"
	"github.com/moby/moby/api/pkg/stdcopy"
	"github.com/moby/moby/client"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/internal/worker/driver/logstore"
)

// The engine caches what it sends to a log server. It starts the log driver again to read the cache of a stopped container, which fails
// while that server is down. The driver then reads the files itself. Each entry in them is a protobuf message between two copies of its size.

const (
	logCacheFileName = "container-cached.log"
	// maxLogEntryBytes is far above maxMessageBytes.
	maxLogEntryBytes = 1 << 20
	// engineTimestampLayout is that of the engine's responses.
	engineTimestampLayout = logstore.TimestampLayout
)

// The field numbers of an entry, and of the metadata of a long line's part.
const (
	entrySourceField, entryTimeField, entryLineField, entryPartField = 1, 2, 3, 5
	partIsLastField                                                  = 1
)

// openMessages returns the container's output in the format of the engine's response. It may include messages before options.Since.
func (d *Driver) openMessages(ctx context.Context, t *task, options client.ContainerLogsOptions, hasExited bool) (io.ReadCloser, error) {
	messages, err := d.getEngine().ContainerLogs(ctx, t.containerID, options)
	if !hasExited || !errdefs.IsInternal(err) {
		return messages, err
	}
	paths := d.listLogCacheFiles(ctx, t)
	if len(paths) == 0 {
		return nil, err
	}
	reader, writer := io.Pipe()
	go func() {
		var err error
		for index := 0; index < len(paths) && err == nil; index++ {
			err = copyLogCacheFile(writer, paths[index], t.HasTerminal)
		}
		writer.CloseWithError(err)
	}()
	return reader, nil
}

// listLogCacheFiles returns the files of the container's cache, oldest first, or none if the agent cannot reach them.
func (d *Driver) listLogCacheFiles(ctx context.Context, t *task) (paths []string) {
	engine, err := d.getEngine().Info(ctx, client.InfoOptions{})
	if err != nil {
		return nil
	}
	newest := filepath.Join(engine.Info.DockerRootDir, "containers", t.containerID, logCacheFileName)
	for path := newest; ; path = fmt.Sprint(newest, ".", len(paths)) {
		// The engine removes a rotated file only after it has compressed it.
		_, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			path += ".gz"
			_, err = os.Stat(path)
		}
		if err != nil {
			slices.Reverse(paths)
			return paths
		}
		paths = append(paths, path)
	}
}

func copyLogCacheFile(output io.Writer, path string, hasTerminal bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var content io.Reader = file
	if filepath.Ext(path) == ".gz" {
		if content, err = gzip.NewReader(file); err != nil {
			return err
		}
	}
	for entries := bufio.NewReader(content); ; {
		var size uint32
		if err := binary.Read(entries, binary.BigEndian, &size); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || size > maxLogEntryBytes {
			return cmp.Or(err, fmt.Errorf("%s has an entry of %d bytes, and the limit is %d", path, size, maxLogEntryBytes))
		}
		entry := make([]byte, int(size)+binary.Size(size))
		if _, err := io.ReadFull(entries, entry); err != nil {
			return fmt.Errorf("read an entry of %s: %w", path, err)
		}
		if err := writeLogEntry(output, entry[:size], hasTerminal); err != nil {
			return err
		}
	}
}

func writeLogEntry(output io.Writer, entry []byte, hasTerminal bool) error {
	fields, err := parseLogFields(entry)
	part, partErr := parseLogFields(fields[entryPartField])
	if err = cmp.Or(err, partErr); err != nil {
		return fmt.Errorf("the engine's log cache has a malformed entry: %w", err)
	}
	timeNs, _ := protowire.ConsumeVarint(fields[entryTimeField])
	message := append(time.Unix(0, int64(timeNs)).UTC().AppendFormat(nil, engineTimestampLayout), fields[entryLineField]...)
	if isLast, _ := protowire.ConsumeVarint(part[partIsLastField]); fields[entryPartField] == nil || isLast != 0 {
		message = append(message, '\n')
	}
	if !hasTerminal {
		stream := stdcopy.Stdout
		if string(fields[entrySourceField]) == "stderr" {
			stream = stdcopy.Stderr
		}
		message = append(binary.BigEndian.AppendUint32([]byte{byte(stream), 0, 0, 0}, uint32(len(message))), message...)
	}
	_, err = output.Write(message)
	return err
}

// parseLogFields returns the values of the fields of message by their numbers, without tags and lengths.
func parseLogFields(message []byte) (values [entryPartField + 1][]byte, _ error) {
	for len(message) > 0 {
		number, wireType, size := protowire.ConsumeField(message)
		if size < 0 {
			return values, protowire.ParseError(size)
		}
		_, _, tagSize := protowire.ConsumeTag(message)
		value := message[tagSize:size]
		if wireType == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		if message = message[size:]; int(number) < len(values) {
			values[number] = value
		}
	}
	return values, nil
}
