package docker

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/moby/sys/mountinfo"

	"github.com/quorate/quorate/api"
)

// The engine mounts the device of a volume over an empty directory, and counts the containers that use it. Docker 20.10 loses that count
// when it restarts with --live-restore. The exit of one container can then unmount the device while another starts, which gets the
// empty directory. See journal/volume-store.md.

// activeMountsMessage is that engine's refusal to remove a volume whose count is wrong.
const activeMountsMessage = "volume has active mounts"

// listDeviceVolumes returns the names of the volumes of spec that mount a device.
func listDeviceVolumes(spec *api.TaskSpec) (names []string) {
	for _, specMount := range spec.GetContainer().GetMounts() {
		if isNamedVolume(specMount) && specMount.MountsDevice() {
			names = append(names, specMount.Source)
		}
	}
	return names
}

// checkDeviceVolumes fails if the process with pid, which has not run the task's command yet, lacks the device of one of names.
func checkDeviceVolumes(pid int, names []string) error {
	if len(names) == 0 {
		return nil
	}
	mountTable, err := os.Open(fmt.Sprintf("/proc/%d/mountinfo", pid))
	if err != nil {
		return ignoreInvisibleProcess(err)
	}
	defer mountTable.Close()
	return checkMountTable(mountTable, names)
}

func checkMountTable(mountTable io.Reader, names []string) error {
	mounts, err := mountinfo.GetMountsFromReader(mountTable, nil)
	for _, mounted := range mounts {
		for _, name := range names {
			if strings.HasSuffix(mounted.Root, "/"+name+"/_data") {
				return fmt.Errorf("the engine has not mounted the data of volume %q; restart the engine if this repeats", name)
			}
		}
	}
	return err
}
