package logcollector

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A collector locks its state file while it runs, and writes an End to it before its exit.

// End says that the first LogSize bytes of the log have the container's output up to Time.
type End struct {
	Time    time.Time `json:"time"`
	LogSize int64     `json:"log_size"`
}

// Encode returns the content of a state file.
func (e End) Encode() []byte {
	// It fails only for a year above 9999.
	encoded, _ := json.Marshal(e)
	return encoded
}

// ReadState returns a nil end while the collector of the file at path runs, and if it was killed.
func ReadState(path string) (end *End, isRunning bool, _ error) {
	state, err := os.Open(path)
	if err != nil {
		return nil, false, err
	}
	defer state.Close()
	if isRunning, err = lockState(state); isRunning || err != nil {
		return nil, isRunning, err
	}
	content, err := io.ReadAll(state)
	if err != nil || json.Unmarshal(content, &end) != nil {
		return nil, false, err
	}
	return end, false, nil
}

// HasStreamEnded reports whether the collector of the file at path has received all output, which it may not have written yet.
func HasStreamEnded(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Size() > 0
}

// lockState locks state, unless it is locked already.
func lockState(state *os.File) (isLocked bool, _ error) {
	err := unix.Flock(int(state.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return true, nil
	}
	return false, err
}
