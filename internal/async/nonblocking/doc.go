// Package nonblocking reads and writes non-blocking descriptors on Linux without telling the Go scheduler about the
// system call. In a mostly idle process, each ordinary system call wakes the runtime's monitor thread, which then
// polls. That costs a quarter of an idle manager's CPU time (journal/manager-cpu.md).
package nonblocking
