package specflags

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/docker/cli/opts"
	"github.com/docker/cli/opts/swarmopts"
	"github.com/docker/go-units"
	"github.com/moby/moby/api/types/mount"
	"github.com/moby/moby/api/types/swarm"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/compose"
	"github.com/quorate/quorate/internal/state/spec"
)

// Docker's own packages parse these values.
var (
	addressValue    = flagvalue.Type[string]{Name: "list", Parse: opts.ValidateIPAddress}
	hostValue       = flagvalue.Type[string]{Name: "list", Parse: opts.ValidateExtraHost}
	byteSizeValue   = flagvalue.Type[uint64]{Name: "bytes", Parse: flagvalue.ParseByteSize}
	ulimitValue     = flagvalue.Type[*api.Ulimit]{Name: "ulimit", Parse: parseUlimit}
	mountValue      = flagvalue.Type[*api.Mount]{Name: "mount", Parse: parseMount}
	networkValue    = flagvalue.Type[*api.NetworkAttachment]{Name: "network", Parse: parseNetwork}
	publishValue    = flagvalue.Type[[]*api.Port]{Name: "port", Parse: parsePublishedPorts, ListKeys: listPortMappings}
	portFilterValue = flagvalue.Type[func(*api.Port) bool]{Name: "port", Parse: parsePortFilter}
	secretValue     = flagvalue.Type[*api.SecretReference]{Name: "secret", Parse: parseSecretReference}
	configValue     = flagvalue.Type[*api.ConfigFile]{Name: "config", Parse: loadConfigFile}
)

func parseUlimit(text string) (*api.Ulimit, error) {
	limit, err := units.ParseUlimit(text)
	if err != nil {
		return nil, err
	}
	return &api.Ulimit{Name: limit.Name, Soft: limit.Soft, Hard: limit.Hard}, nil
}

// cutMountKeys returns text without the options that Docker's parser does not know, and a mount that has their values.
func cutMountKeys(text string) (rest string, stated *api.Mount, err error) {
	var dockerOptions []string
	stated = &api.Mount{}
	for _, option := range splitOptions(text) {
		if key := getOptionKey(option); slices.Contains(compose.MountKeys, key) {
			_, value, _ := strings.Cut(option, "=")
			if err := compose.SetMountKey(stated, key, value); err != nil {
				return "", nil, fmt.Errorf("%s: %w", key, err)
			}
		} else {
			dockerOptions = append(dockerOptions, `"`+strings.ReplaceAll(option, `"`, `""`)+`"`)
		}
	}
	return cmp.Or(strings.Join(dockerOptions, ","), text), stated, nil
}

func parseMount(text string) (*api.Mount, error) {
	if err := checkRepeatedOptions(text); err != nil {
		return nil, err
	}
	text, stated, err := cutMountKeys(text)
	if err != nil {
		return nil, err
	}
	var option opts.MountOpt
	if err := option.Set(text); err != nil {
		return nil, err
	}
	parsed := option.Value()[0]
	mountType, err := flagvalue.NewChoice(compose.MountTypes).Parse(string(parsed.Type))
	if err != nil {
		return nil, fmt.Errorf("type: %w", err)
	}
	bind, tmpfs := cmp.Or(parsed.BindOptions, &mount.BindOptions{}), cmp.Or(parsed.TmpfsOptions, &mount.TmpfsOptions{})
	volume := cmp.Or(parsed.VolumeOptions, &mount.VolumeOptions{})
	if volume.Subpath != "" || len(volume.Labels) > 0 || bind.NonRecursive || bind.ReadOnlyForceRecursive || bind.CreateMountpoint {
		return nil, errors.New("volume-subpath, volume-label, bind-recursive and bind-create-src are not supported")
	}
	driver := cmp.Or(volume.DriverConfig, &mount.Driver{})
	driverOptions, err := compose.ConvertLabels(driver.Options)
	return &api.Mount{
		Type: mountType, Source: parsed.Source, Target: parsed.Target, ReadOnly: parsed.ReadOnly, Propagation: string(bind.Propagation),
		NoCopy: volume.NoCopy, VolumeDriver: driver.Name, VolumeOptions: driverOptions,
		Scope: stated.Scope, Volume: stated.Volume, Instance: stated.Instance, InstanceMode: stated.InstanceMode, SharingAll: stated.SharingAll,
		TmpfsSizeBytes: uint64(tmpfs.SizeBytes), TmpfsMode: uint32(tmpfs.Mode),
	}, err
}

func parseNetwork(text string) (*api.NetworkAttachment, error) {
	var option opts.NetworkOpt
	if err := cmp.Or(checkRepeatedOptions(text), option.Set(text)); err != nil {
		return nil, err
	}
	parsed := option.Value()[0]
	if !reflect.DeepEqual(parsed, opts.NetworkAttachmentOpts{Target: parsed.Target, Aliases: parsed.Aliases}) {
		return nil, errors.New("only the options name and alias are supported")
	}
	if parsed.Target == "none" {
		return nil, errors.New("a task without a network is not supported: use an internal network in a stack file")
	}
	return &api.NetworkAttachment{Name: parsed.Target, Aliases: parsed.Aliases}, nil
}

// parsePublishedPorts accepts [PUBLISHED:]TARGET[/PROTOCOL], with ranges, and published=P,target=T[,protocol=udp][,mode=host].
func parsePublishedPorts(text string) (ports []*api.Port, err error) {
	var option swarmopts.PortOpt
	if err := cmp.Or(checkRepeatedOptions(text), option.Set(text)); err != nil {
		return nil, err
	}
	if count := len(option.Value()); count > compose.MaxPorts {
		return nil, fmt.Errorf("the range has %d ports, the limit is %d", count, compose.MaxPorts)
	}
	for _, port := range slices.SortedFunc(slices.Values(option.Value()), swarm.PortConfig.Compare) {
		protocol := strings.TrimPrefix(string(port.Protocol), "tcp")
		ports = append(ports, compose.NewPort(port.TargetPort, port.PublishedPort, protocol, port.PublishMode == swarm.PortConfigPublishModeHost))
	}
	return ports, nil
}

func listPortMappings(ports []*api.Port) []string { return lists.Map(ports, getPortMapping) }

// parsePortFilter accepts what parsePublishedPorts does. The filter matches any published number or mode that text omits.
func parsePortFilter(text string) (func(*api.Port) bool, error) {
	patterns, err := parsePublishedPorts(text)
	statesMode := strings.Contains(strings.ToLower(text), "mode=")
	statesHostMode := strings.Contains(strings.ToLower(text), "mode=host")
	return func(port *api.Port) bool {
		if statesMode && (statesHostMode && port.Ingress != 0 || !statesHostMode && port.Published != 0) {
			return false
		}
		return slices.ContainsFunc(patterns, func(pattern *api.Port) bool {
			return getPortMapping(pattern) == getPortMapping(port) || getPortMapping(pattern) == getPortTarget(port)
		})
	}, err
}

// parseFileReference accepts NAME and source=NAME[,target=PATH][,uid=ID][,gid=ID][,mode=MODE].
func parseFileReference(text string) (name, target string, access compose.FileAccess, err error) {
	if err := checkRepeatedOptions(text); err != nil {
		return "", "", access, err
	}
	var option swarmopts.SecretOpt
	if err := option.Set(text); err != nil {
		return "", "", access, fmt.Errorf("expected NAME or source=NAME[,target=PATH]: %w", err)
	}
	parsed := option.Value()[0]
	access, err = compose.ParseFileAccess(parsed.File.UID, parsed.File.GID, int64(parsed.File.Mode))
	return parsed.SecretName, parsed.File.Name, access, err
}

func parseSecretReference(text string) (*api.SecretReference, error) {
	name, target, access, err := parseFileReference(text)
	reference := compose.NewSecretReference(name, target, access)
	if reference.Target == name {
		reference.Target = ""
	}
	return reference, err
}

// loadConfigFile takes the options of a secret, and file=PATH. The name defaults to the file's.
func loadConfigFile(text string) (*api.ConfigFile, error) {
	options := strings.Split(text, ",")
	index := slices.IndexFunc(options, func(option string) bool { return strings.HasPrefix(option, "file=") })
	if index < 0 {
		return nil, errors.New("expected file=PATH,target=PATH, because a config exists only within a service")
	}
	filePath := strings.TrimPrefix(options[index], "file=")
	options = slices.Delete(options, index, index+1)
	if !slices.ContainsFunc(options, func(option string) bool { return getOptionKey(option) == "source" }) {
		options = append(options, "source="+filepath.Base(filePath))
	}
	name, target, access, err := parseFileReference(strings.Join(options, ","))
	if err != nil {
		return nil, err
	}
	content, err := app.ReadFile(filePath, spec.MaxServiceBytes)
	return &api.ConfigFile{Name: name, Target: path.Join("/", target), Content: content, Uid: access.UID, Gid: access.GID, Mode: access.Mode}, err
}
