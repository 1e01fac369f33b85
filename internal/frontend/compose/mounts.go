package compose

import (
	"cmp"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"
	"github.com/docker/go-units"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

const (
	// secretsDirectory is where a container finds a secret whose target is a relative path.
	secretsDirectory = "/run/secrets"
	defaultFileMode  = 0o444
)

// MountTypes has the supported types of mount, by their names in Docker.
var MountTypes = map[string]api.MountType{
	"volume": api.MountType_MOUNT_TYPE_VOLUME, "bind": api.MountType_MOUNT_TYPE_BIND, "tmpfs": api.MountType_MOUNT_TYPE_TMPFS,
}

func (c *serviceConverter) convertMounts(config types.ServiceConfig) (mounts []*api.Mount) {
	for _, volume := range config.Volumes {
		tmpfs := cmp.Or(volume.Tmpfs, &types.ServiceVolumeTmpfs{})
		mount := &api.Mount{
			Type: convertChoice(c, "volumes.type", volume.Type, MountTypes), Source: volume.Source, Target: volume.Target, ReadOnly: volume.ReadOnly,
			NoCopy:         cmp.Or(volume.Volume, &types.ServiceVolumeVolume{}).NoCopy,
			Propagation:    cmp.Or(volume.Bind, &types.ServiceVolumeBind{}).Propagation,
			TmpfsSizeBytes: uint64(tmpfs.Size), TmpfsMode: tmpfs.Mode,
		}
		c.checkDecimalMode(tmpfs.Mode)
		if mount.Type == api.MountType_MOUNT_TYPE_VOLUME && volume.Source != "" {
			declared, found := c.project.Volumes[volume.Source]
			if !found {
				c.failUndeclared("volumes", volume.Source)
			}
			mount.Source, mount.External = getObjectName(c.stackName, volume.Source, declared.Name, declared.External), bool(declared.External)
			mount.VolumeDriver, mount.VolumeOptions = declared.Driver, c.convertOptions("volumes", declared.DriverOpts)
			c.applyMountKeys(mount, declared.Extensions)
		}
		c.applyMountKeys(mount, volume.Extensions)
		mounts = append(mounts, mount)
	}
	for _, entry := range config.Tmpfs {
		mounts = append(mounts, c.parseTmpfs(entry))
	}
	return mounts
}

// parseTmpfs accepts TARGET[:OPTION,...].
func (c *serviceConverter) parseTmpfs(entry string) *api.Mount {
	target, options, _ := strings.Cut(entry, ":")
	mount := &api.Mount{Type: api.MountType_MOUNT_TYPE_TMPFS, Target: target}
	for option := range strings.SplitSeq(options, ",") {
		switch name, value, _ := strings.Cut(option, "="); name {
		case "", "rw", "noexec", "nosuid", "nodev":
			// These are the engine's defaults.
		case "ro":
			mount.ReadOnly = true
		case "size":
			if strings.HasSuffix(value, "%") {
				c.failKey("tmpfs", "size=%s is a percentage, which depends on the worker: give a size such as 64m", spec.Quote(value))
			}
			size, err := units.RAMInBytes(value)
			c.checkError("tmpfs", err)
			mount.TmpfsSizeBytes = uint64(size)
		case "mode":
			mode, err := strconv.ParseUint(value, 8, 32)
			c.checkError("tmpfs", err)
			mount.TmpfsMode = uint32(mode)
		default:
			c.notices.add("tmpfs options other than size, mode and ro have no effect", c.name)
		}
	}
	return mount
}

// FileAccess is the owner and the permission bits of a secret's or a config's file. Zero values select the defaults.
type FileAccess struct{ UID, GID, Mode uint32 }

// ParseFileAccess converts the options uid, gid and mode. An empty ID is 0.
func ParseFileAccess(uid, gid string, mode int64) (FileAccess, error) {
	user, userErr := strconv.ParseUint(cmp.Or(uid, "0"), 10, 32)
	group, groupErr := strconv.ParseUint(cmp.Or(gid, "0"), 10, 32)
	if userErr != nil || groupErr != nil || mode < 1 || mode > 0o777 {
		return FileAccess{}, fmt.Errorf("uid is %s, gid is %s and mode is 0%o, expected numeric IDs and an octal mode from 01 to 0777", spec.Quote(uid), spec.Quote(gid), mode)
	}
	if mode == defaultFileMode {
		mode = 0
	}
	return FileAccess{uint32(user), uint32(group), uint32(mode)}, nil
}

func (c *serviceConverter) convertFileAccess(key string, config types.FileReferenceConfig) FileAccess {
	access, err := ParseFileAccess(config.UID, config.GID, int64(*cmp.Or(config.Mode, new(types.FileMode(defaultFileMode)))))
	c.checkError(key, err)
	c.checkDecimalMode(access.Mode)
	return access
}

// checkDecimalMode adds a notice for a mode that was probably written in octal digits without the leading 0, such as 400.
// Such a mode gives the owner less than others, or permits writing without reading.
func (c *serviceConverter) checkDecimalMode(mode uint32) {
	decimal, owner, group, others := strconv.Itoa(int(mode)), mode>>6&7, mode>>3&7, mode&7
	isImplausible := (group|others)&^owner != 0 || owner&6 == 2 || group&6 == 2 || others&6 == 2
	if len(decimal) >= 3 && !strings.ContainsAny(decimal, "89") && isImplausible {
		c.notices.add(fmt.Sprintf("a mode without a leading 0 is decimal, so %s means 0%o (write 0%[1]s for the octal mode)", decimal, mode), c.name)
	}
}

// NewSecretReference returns a reference to the secret name. As in Swarm, a relative target starts at /run/secrets.
func NewSecretReference(name, target string, access FileAccess) *api.SecretReference {
	if !path.IsAbs(target) {
		target = path.Join(secretsDirectory, target)
	}
	reference := &api.SecretReference{Name: name, Target: path.Base(target), Uid: access.UID, Gid: access.GID, Mode: access.Mode}
	if directory := path.Dir(path.Clean(target)); directory != secretsDirectory {
		reference.Directory = directory
	}
	return reference
}

func (c *serviceConverter) convertSecrets(configs []types.ServiceSecretConfig) (references []*api.SecretReference) {
	for _, config := range configs {
		declared, found := c.project.Secrets[config.Source]
		if !found {
			c.failUndeclared("secrets", config.Source)
		}
		references = append(references, NewSecretReference(getObjectName(c.stackName, config.Source, declared.Name, declared.External),
			cmp.Or(config.Target, config.Source), c.convertFileAccess("secrets", types.FileReferenceConfig(config))))
	}
	return references
}

func (c *serviceConverter) convertConfigs(configs []types.ServiceConfigObjConfig) (files []*api.ConfigFile) {
	for _, config := range configs {
		declared, found := c.project.Configs[config.Source]
		access := c.convertFileAccess("configs", types.FileReferenceConfig(config))
		file := &api.ConfigFile{
			Name: getObjectName(c.stackName, config.Source, declared.Name, false), Target: path.Join("/", cmp.Or(config.Target, config.Source)),
			Content: []byte(declared.Content), Uid: access.UID, Gid: access.GID, Mode: access.Mode,
		}
		switch {
		case !found:
			c.failUndeclared("configs", config.Source)
		case bool(declared.External):
			c.failKey("configs", "%s is external, and a config exists only within a service: declare it with file or content", spec.Quote(config.Source))
		case declared.File != "":
			var err error
			file.Content, err = readFile(declared.File, spec.MaxServiceBytes)
			c.checkError("configs", err)
		case declared.Environment != "" && declared.Content == "":
			c.failKey("configs", "environment variable %s is unset or empty", declared.Environment)
		}
		files = append(files, file)
	}
	return files
}
