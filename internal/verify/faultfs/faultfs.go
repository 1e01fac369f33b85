// Package faultfs provides file systems that lose power or fail, for tests. The simulation of both is Pebble's, so it
// shares no assumption with the storage layer. No other package imports Pebble.
package faultfs

import (
	pebblefs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorate/quorate/internal/storage/vfs"
)

// MemFS is a vfs.FS in memory.
type MemFS struct {
	importedFS
	memory *pebblefs.MemFS
}

func wrapMemory(memory *pebblefs.MemFS) *MemFS { return &MemFS{importedFS{FS: memory}, memory} }

// NewMem returns an empty MemFS that does not support CrashClone.
func NewMem() *MemFS { return wrapMemory(pebblefs.NewMem()) }

// NewCrashableMem returns an empty MemFS that records what has been synced.
func NewCrashableMem() *MemFS { return wrapMemory(pebblefs.NewCrashableMem()) }

// CrashOptions selects the unsynced data that survives a power loss. The zero value keeps none.
type CrashOptions = pebblefs.CrashCloneCfg

// CrashClone returns a copy of m as it would be after a power loss.
func (m *MemFS) CrashClone(options CrashOptions) *MemFS {
	return wrapMemory(m.memory.CrashClone(options))
}

// Operation identifies a method of vfs.FS or vfs.File.
type Operation errorfs.OpKind

// These are the operations of vfs.File that tests tell apart.
const (
	Sync     = Operation(errorfs.OpFileSync)
	SyncData = Operation(errorfs.OpFileSyncData)
	Close    = Operation(errorfs.OpFileClose)
)

// IsWrite reports whether o can change the file system, which includes Sync, SyncData and Close.
func (o Operation) IsWrite() bool { return errorfs.OpKind(o).ReadOrWrite() == errorfs.OpIsWrite }

// ErrInjected is an error for the function that is passed to InjectErrors.
var ErrInjected = errorfs.ErrInjected

// InjectErrors returns a view of fs that calls inject before each operation. If inject returns an error, the operation
// fails with it and has no effect.
func InjectErrors(fs vfs.FS, inject func(Operation) error) vfs.FS {
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error { return inject(Operation(operation.Kind)) })
	return importedFS{FS: errorfs.Wrap(exportedFS{source: fs}, injector), isOnDisk: fs.IsOnDisk()}
}
