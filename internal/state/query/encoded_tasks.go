package query

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// tasksFieldNumber is that of api.QueryResult.Tasks. A result with tasks has no field with a higher number.
const tasksFieldNumber = 6

// EncodedTasks holds the tasks of one result as an encoded field. The encoding of the whole result is that of the rest,
// followed by these bytes. A message for each task of a large service would be most of a manager's garbage.
type EncodedTasks struct {
	encoded []byte
	// scratch describes one task at a time.
	scratch api.TaskInfo
}

// Bytes returns the encoded field, which is valid until Reset.
func (e *EncodedTasks) Bytes() []byte { return e.encoded }

// Reset prepares e for another result, and keeps its memory.
func (e *EncodedTasks) Reset() {
	e.encoded = e.encoded[:0]
	e.scratch.Reset()
}

// appendTask returns the size of info.
func (e *EncodedTasks) appendTask(info *api.TaskInfo) int {
	size := info.SizeVT()
	e.encoded = protowire.AppendVarint(protowire.AppendTag(e.encoded, tasksFieldNumber, protowire.BytesType), uint64(size))
	start := len(e.encoded)
	e.encoded = slices.Grow(e.encoded, size)[:start+size]
	// The generated code fails only for well-known types, which the schema does not use.
	_, _ = info.MarshalToSizedBufferVT(e.encoded[start:])
	return size
}

func (p *pageBuilder) addTask(t *store.Task) {
	if p.encodedTasks == nil {
		p.addTaskInfo(p.describeTask(t, new(api.TaskInfo)))
	} else {
		p.addTaskInfo(p.describeTask(t, &p.encodedTasks.scratch))
	}
}

func (p *pageBuilder) addTaskInfo(info *api.TaskInfo) {
	if p.encodedTasks == nil {
		addItem(p, &p.result.Tasks, info)
		return
	}
	p.remainingItems--
	p.remainingBytes -= p.encodedTasks.appendTask(info)
}
