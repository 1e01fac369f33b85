package spec

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

var propagationModes = []string{"", "private", "rprivate", "shared", "rshared", "slave", "rslave"}

// checkFiles checks the mounts, configs and secret files of a task, and that no two have the same path.
func checkFiles(task *api.TaskSpec) error {
	var paths []string
	claimPath := func(subject, target string) error {
		cleaned := path.Clean(target)
		if cleaned == "/" {
			return fmt.Errorf("%s is the root directory", subject)
		}
		if slices.Contains(paths, cleaned) {
			return fmt.Errorf("two mounts, configs or secrets have the target %s", Quote(cleaned))
		}
		paths = append(paths, cleaned)
		return checkAbsolutePath(subject, target)
	}
	credentialCount := 0
	return cmp.Or(
		checkEach("secrets", task.GetSecrets(), func(secret *api.SecretReference) error {
			if secret.GetRegistryCredentials() {
				credentialCount++
				return checkCount("secrets with registry credentials", credentialCount, 1)
			}
			return cmp.Or(claimPath("secret target", secret.GetPath()), checkFileAccess(secret.GetUid(), secret.GetGid(), secret.GetMode()))
		}),
		checkEach("configs", task.GetContainer().GetConfigs(), func(config *api.ConfigFile) error {
			return cmp.Or(ValidateName("config", config.GetName()), claimPath("config target", config.GetPath()),
				checkLine("config target", config.GetTarget(), maxPathLength), checkFileAccess(config.GetUid(), config.GetGid(), config.GetMode()))
		}),
		checkEach("mounts", task.GetContainer().GetMounts(), func(mount *api.Mount) error {
			if err := checkMount(mount); err != nil {
				return fmt.Errorf("mount at %s: %w", Quote(mount.GetTarget()), err)
			}
			return claimPath("mount target", mount.GetTarget())
		}),
	)
}

func checkAbsolutePath(subject, text string) error {
	if !path.IsAbs(text) {
		return fmt.Errorf("%s %s is not an absolute path", subject, Quote(text))
	}
	return checkLine(subject, text, maxPathLength)
}

// checkFileAccess rejects the set-user-ID and set-group-ID bits, because the file is created on the worker's host.
func checkFileAccess(uid, gid, mode uint32) error {
	if mode > 0o777 {
		return fmt.Errorf("file mode 0%o is above 0777", mode)
	}
	if id := max(uid, gid); id > math.MaxInt32 {
		return fmt.Errorf("user or group ID %d is above %d", id, math.MaxInt32)
	}
	return nil
}

func checkMount(mount *api.Mount) error {
	source := mount.GetSource()
	isTemplate := strings.Contains(source, "{{")
	if isTemplate && (mount.GetType() != api.MountType_MOUNT_TYPE_VOLUME || mount.GetExternal()) {
		return errors.New("a source that needs a grant cannot contain a placeholder")
	}
	// allowed gets the fields that apply to the mount's type.
	allowed := &api.Mount{Type: mount.GetType(), Target: mount.GetTarget(), ReadOnly: mount.GetReadOnly()}
	if _, isKnown := api.MountScope_name[int32(mount.GetScope())]; !isKnown {
		return fmt.Errorf("unknown mount scope %d", int32(mount.GetScope()))
	}
	if mount.GetType() != api.MountType_MOUNT_TYPE_TMPFS {
		allowed.Scope = mount.GetScope()
	}
	if err := checkVolumeKeys(mount); err != nil {
		return err
	}
	allowed.Volume, allowed.Instance, allowed.InstanceMode, allowed.SharingAll = mount.GetVolume(), mount.GetInstance(), mount.GetInstanceMode(), mount.GetSharingAll()
	var err error
	switch mount.GetType() {
	case api.MountType_MOUNT_TYPE_VOLUME:
		allowed.Source, allowed.NoCopy, allowed.External = source, mount.GetNoCopy(), mount.GetExternal()
		allowed.VolumeDriver, allowed.VolumeOptions = mount.GetVolumeDriver(), mount.GetVolumeOptions()
		if isTemplate {
			err = checkLine("volume name", source, maxLabelKeyLength)
		} else if source != "" || mount.GetExternal() {
			err = ValidateName("volume", source)
		}
		err = cmp.Or(err, checkLine("volume driver", mount.GetVolumeDriver(), maxImageLength), checkOptions("volume options", mount.GetVolumeOptions()))
	case api.MountType_MOUNT_TYPE_BIND:
		allowed.Source, allowed.Propagation = source, mount.GetPropagation()
		if err = checkAbsolutePath("source", source); !slices.Contains(propagationModes, mount.GetPropagation()) {
			err = fmt.Errorf("unknown propagation %s, expected one of %s", Quote(mount.GetPropagation()), strings.Join(propagationModes[1:], ", "))
		}
	case api.MountType_MOUNT_TYPE_TMPFS:
		allowed.TmpfsSizeBytes, allowed.TmpfsMode = mount.GetTmpfsSizeBytes(), mount.GetTmpfsMode()
		if err = checkByteSize("tmpfs size", mount.GetTmpfsSizeBytes()); mount.GetTmpfsMode() > 0o7777 {
			err = fmt.Errorf("tmpfs mode 0%o is above 07777", mount.GetTmpfsMode())
		}
	default:
		err = fmt.Errorf("unknown mount type %d", int32(mount.GetType()))
	}
	if err == nil && !allowed.EqualVT(mount) {
		return errors.New("it has an option of another mount type")
	}
	return err
}
