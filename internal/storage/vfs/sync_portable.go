//go:build !linux

package vfs

func (f diskFile) SyncData() error { return f.Sync() }

func (f diskFile) StartWriteback(int64) (isComplete bool, err error) { return true, f.Sync() }
