// Package volumecopy makes a directory on one worker equal to a directory on another, while tasks keep writing the latter.
//
// A Sender runs passes over the source directory. It keeps an index of what the target has, with a hash of each block, so a later
// pass reads only the files that may have changed, and sends only the blocks that have. The last pass runs without writers. Receive
// applies the frames on the target, and first describes what an earlier connection has left there, so that a transfer resumes.
//
// Neither side trusts the directory that it reads or the frames that it receives: root.go confines every access to one directory.
// The package decides nothing, and its caller authenticates the peer. See docs/internals/volume-moves.md.
package volumecopy

import "errors"

// ErrConnection matches the errors that end only one connection. Any other error would recur with the next one.
var ErrConnection = errors.New("the connection has failed")

// ErrComplete is the result of a pass if an earlier connection has finished the copy.
var ErrComplete = errors.New("the copy is complete")

// Progress measures the first pass, in bytes of file content.
type Progress struct {
	CopiedBytes, TotalBytes int64
}
