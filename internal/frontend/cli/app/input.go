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

// ReadInput is ReadFile, with "-" for standard input.
func (a *App) ReadInput(path string, maxBytes int) ([]byte, error) {
	if path == "-" {
		return readAll(a.Stdin, "standard input", maxBytes)
	}
	return ReadFile(path, maxBytes)
}

func readAll(reader io.Reader, name string, maxBytes int) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(reader, int64(maxBytes)+1))
	if err == nil && len(content) > maxBytes {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes", name, maxBytes)
	}
	return content, err
}
