package app

import (
	"fmt"
	"io"
	"os"
)

// ReadFile reads a file of at most maxBytes.
func ReadFile(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readAll(file, path, maxBytes)
}

// ReadInput is ReadFile, with "-" for standard input. A signal ends its wait for a pipe or a terminal.
func (a *App) ReadInput(path string, maxBytes int) ([]byte, error) {
	var content []byte
	done := make(chan error, 1)
	go func() {
		var err error
		if path == "-" {
			content, err = readAll(a.Stdin, "standard input", maxBytes)
		} else {
			content, err = ReadFile(path, maxBytes)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return content, err
	case <-a.Interrupted:
		return nil, fmt.Errorf("a signal interrupted the read of %q", path)
	}
}

func readAll(reader io.Reader, name string, maxBytes int) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(reader, int64(maxBytes)+1))
	if err == nil && len(content) > maxBytes {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes", name, maxBytes)
	}
	return content, err
}
