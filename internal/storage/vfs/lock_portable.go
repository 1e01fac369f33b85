//go:build !unix

package vfs

import (
	"errors"
	"io"
)

// Lock is unsupported, because only managers and workers call it, and they need Linux.
func (diskFS) Lock(string) (io.Closer, error) { return nil, errors.ErrUnsupported }
