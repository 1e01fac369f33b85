package resolver

import (
	"errors"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// ProcessesKey is the key of a list of TaskProcess.
const ProcessesKey Key = "0"

// TaskProcess lets the resolver omit a task that has exited while no agent runs.
type TaskProcess struct {
	PID int `json:"pid"`
	// BitIndex is the position of the task's bit in the record with ProbeKey. The lowest bit of a byte is its first.
	BitIndex int `json:"bit_index"`
}

func (d Directory) listExitedProcesses() (exited []TaskProcess) {
	var processes []TaskProcess
	d.readRecord(ProcessesKey, &processes)
	for _, process := range processes {
		if errors.Is(unix.Kill(process.PID, 0), unix.ESRCH) {
			exited = append(exited, process)
		}
	}
	return exited
}

func serveProbes(directory Directory, probes net.PacketConn) error {
	var exited []TaskProcess
	var checkedAt time.Time
	for {
		probe := make([]byte, StateQueryBytes)
		length, sender, err := probes.ReadFrom(probe)
		if err != nil {
			return err
		}
		if length == StateQueryBytes {
			// The sender repeats its query.
			_, _ = probes.WriteTo(directory.respondToStateQuery(probe), sender)
			continue
		}
		if time.Since(checkedAt) >= processCheckInterval {
			exited, checkedAt = directory.listExitedProcesses(), time.Now()
		}
		var report []byte
		directory.readRecord(ProbeKey, &report)
		for _, process := range exited {
			if process.BitIndex/8 < len(report) {
				report[process.BitIndex/8] &^= 1 << (process.BitIndex % 8)
			}
		}
		var suffix []byte
		if source, isUDP := sender.(*net.UDPAddr); isUDP && len(report) > 0 {
			directory.readRecord(GetProbeSuffixKey(source.AddrPort().Addr().Unmap()), &suffix)
		}
		// The sender counts a response that cannot be sent as lost.
		_, _ = probes.WriteTo(slices.Concat(probe[:ProbeBytes], report, suffix), sender)
	}
}
