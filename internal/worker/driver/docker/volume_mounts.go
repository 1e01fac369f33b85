package docker

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/moby/moby/api/types/volume"
	"github.com/moby/sys/mountinfo"

	"github.com/quorate/quorate/api"
)

// The engine mounts the device of a volume over an empty directory, and counts the containers that use it. Docker 20.10 loses that count
// when it restarts with --live-restore. The exit of one container can then unmount the device while another starts, which gets the
// empty directory. The device can also stay mounted after the last container. See journal/volume-store.md.

// activeMountsMessage is that engine's refusal to remove a volume whose count is wrong.
const activeMountsMessage = "volume has active mounts"

// errOutdatedMount is the error for a volume whose mount point shows another directory than its mount specifies.
var errOutdatedMount = errors.New("the engine still has a previous directory of it mounted; stop the containers that use it, or else restart the engine")

// explainActiveMounts adds the remedy to the engine's refusal to remove the previous definition of a volume.
func explainActiveMounts(err error) error {
	if strings.Contains(err.Error(), activeMountsMessage) {
		return errOutdatedMount
	}
	return err
}

// checkBoundDirectory fails if existing binds a directory that has been replaced since the engine mounted it, as by a restore from a
// backup. A new container would get the previous directory. A path that the agent cannot inspect passes.
func checkBoundDirectory(existing *volume.Volume) error {
	options := strings.Split(existing.Options["o"], ",")
	if existing.Driver != "local" || !slices.Contains(options, "bind") && !slices.Contains(options, "rbind") {
		return nil
	}
	// The two tests of the mount point exclude a mount or an unmount by the engine around its Stat.
	wasMounted, _ := mountinfo.Mounted(existing.Mountpoint)
	mounted, mountedErr := os.Stat(existing.Mountpoint)
	isMounted, _ := mountinfo.Mounted(existing.Mountpoint)
	device, deviceErr := os.Stat(existing.Options["device"])
	if wasMounted && isMounted && mountedErr == nil && deviceErr == nil && !os.SameFile(mounted, device) {
		return errOutdatedMount
	}
	return nil
}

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
