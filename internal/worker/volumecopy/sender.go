package volumecopy

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Sender sends one directory over one connection. After an error it can only be closed.
type Sender struct {
	root   *root
	frames *frameStream
	// index is nil before the first pass.
	index *directoryNode
	// trustsStamps is false if every pass reads all files.
	trustsStamps    bool
	timestampMargin time.Duration
	maxIndexBytes   int64

	copiedBytes, totalBytes atomic.Int64
}

// NewSender returns a sender of directory to the target that runs Receive on stream.
func NewSender(stream Stream, directory string) (*Sender, error) {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return nil, err
	}
	r, err := openRoot(directory)
	if err != nil {
		return nil, err
	}
	s := &Sender{root: r, frames: &frameStream{stream: stream}, timestampMargin: timestampMargin}
	s.maxIndexBytes = int64(system.Totalram) * int64(system.Unit) / indexMemoryDivisor
	if s.trustsStamps, err = r.hasReliableTimestamps(); err != nil {
		r.close()
		return nil, err
	}
	return s, nil
}

// Close releases the directory, but not the stream.
func (s *Sender) Close() { s.root.close() }

// GetProgress may be called during a pass.
func (s *Sender) GetProgress() Progress {
	copiedBytes := s.copiedBytes.Load()
	return Progress{CopiedBytes: copiedBytes, TotalBytes: max(s.totalBytes.Load(), copiedBytes)}
}

// SendChanges runs a pass beside the directory's writers. It returns the number of bytes sent, once the target has synced them.
func (s *Sender) SendChanges(ctx context.Context) (sentBytes int64, _ error) {
	earlierBytes := s.frames.writtenBytes
	err := s.runPass(ctx, stepSync)
	return s.frames.writtenBytes - earlierBytes, err
}

// Finish runs the last pass, during which nothing may write the directory. After nil, the target has an equal and durable copy.
func (s *Sender) Finish(ctx context.Context) error { return s.runPass(ctx, stepFinish) }

func (s *Sender) runPass(ctx context.Context, lastStep workerpb.TransferStep) error {
	p := &pass{Sender: s, jobs: newJobGroup(ctx), isFirst: s.index == nil, isLast: lastStep == stepFinish}
	defer p.jobs.fail(nil)
	if p.isFirst {
		var indexBytes atomic.Int64
		p.jobs.runJob(func() error { return p.measureDirectory(".", &indexBytes) })
		err := p.jobs.waitForJobs()
		if err == nil && indexBytes.Load() > s.maxIndexBytes {
			err = fmt.Errorf("the index of the volume would take %d MiB, and may take only %d MiB of this worker's memory; copy the data yourself",
				indexBytes.Load()>>20, s.maxIndexBytes>>20)
		}
		if err == nil {
			s.index, err = readManifest(s.frames, 2*indexBytes.Load()+manifestSlackBytes)
		}
		if err != nil {
			return err
		}
	}
	if err := p.sendTree(); err != nil {
		return err
	}
	// A caller that has cancelled the pass may have let a writer start.
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if err := s.frames.writeStep(lastStep); err != nil {
		return err
	}
	response, _, err := s.frames.readFrame(nil)
	if err == nil && response.Step != lastStep {
		return fmt.Errorf("the target responded to %v with %v", lastStep, response.Step)
	}
	if err == nil && p.isFirst {
		s.totalBytes.Store(s.copiedBytes.Load())
	}
	return err
}

func measureContent(status *unix.Stat_t) int64 { return min(status.Size, status.Blocks*512) }

// measureDirectory adds the content below directory to the total, and the size of its index to indexBytes. The pass that follows
// reports any error.
func (p *pass) measureDirectory(directory string, indexBytes *atomic.Int64) error {
	entries, _ := p.root.listPath(directory)
	for chunk := range slices.Chunk(entries, namesPerJob) {
		p.jobs.startJob(func() error {
			parent, err := openBeneath(p.root.descriptor, directory, unix.O_PATH|unix.O_DIRECTORY)
			if err != nil {
				return nil //nolint:nilerr // See above.
			}
			defer closeDescriptor(parent)
			var contentBytes, entryBytes int64
			for _, entry := range chunk {
				var status unix.Stat_t
				if entryBytes += int64(indexBytesPerEntry + len(directory) + len(entry.Name())); entry.IsDir() {
					p.jobs.startJob(func() error { return p.measureDirectory(joinPath(directory, entry.Name()), indexBytes) })
				} else if unix.Fstatat(parent, entry.Name(), &status, unix.AT_SYMLINK_NOFOLLOW) == nil {
					contentBytes += measureContent(&status) / int64(max(status.Nlink, 1))
				}
			}
			p.totalBytes.Add(contentBytes)
			indexBytes.Add(entryBytes + contentBytes/blockBytes*int64(encodedBlockBytes))
			return nil
		})
	}
	return nil
}
