package simulation

import (
	"testing"
	"time"
)

// A and Z were each down for a while, so B has written more journal records than either. The checker fails if any
// manager rejoins.
func TestDataDirectoryOfAPeerCausesNoRejoin(t *testing.T) {
	for name, recipients := range map[string][]int{
		"one copy":     {managerA},
		"two copies":   {managerA, managerZ},
		"three copies": {managerA, managerZ, managerC},
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithSnapshots(t)
			for _, index := range recipients {
				s.cutPower(index)
				s.commitCommands(20, managerB)
				s.startAllProcesses()
				s.requireLiveness()
			}
			s.runFor(time.Second)
			s.cutPower(recipients...)
			image := s.machines[managerB].disk.copyDirectory(dataDirectoryPath)
			for _, index := range recipients {
				s.machines[index].disk.replaceDirectory(dataDirectoryPath, image)
			}
			// The second start finds the records of two managers in one log.
			for range 2 {
				s.startAllProcesses()
				s.requireLiveness()
				s.cutPower(recipients...)
			}
		})
	}
}
