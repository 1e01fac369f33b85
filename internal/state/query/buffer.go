package query

import "github.com/quorate/quorate/api"

// Buffer is the memory for the tasks of one result. A page of a large service is a megabyte of them, which would
// otherwise be most of a manager's garbage. Each query that is given a Buffer overwrites the previous one's result.
type Buffer struct {
	// tasks holds the messages that have been allocated, and usedCount how many of them the current result has.
	tasks     []*api.TaskInfo
	usedCount int
}

// allocateTask returns a message with undefined content.
func (b *Buffer) allocateTask() *api.TaskInfo {
	if b.usedCount == len(b.tasks) {
		b.tasks = append(b.tasks, new(api.TaskInfo))
	}
	b.usedCount++
	return b.tasks[b.usedCount-1]
}
