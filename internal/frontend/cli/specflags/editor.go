package specflags

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/compose"
)

// Editor turns the flags of `service create` and `service update` into edits of a spec, so that a flag that is
// absent changes nothing.
type Editor struct {
	flags *pflag.FlagSet
	// forUpdate selects the names --env-add and --env-rm instead of --env.
	forUpdate bool
	// removals apply first. Each returns an error if it finds nothing to remove.
	removals []func(*api.ServiceSpec) error
	// fileEdits come from environment files, which edits override.
	fileEdits, edits []func(*api.ServiceSpec)
	mode             compose.Mode
	// The flags for capabilities take effect together, whatever their order.
	addedCapabilities, droppedCapabilities []string
	// Notices names what has no effect, or not the one that it has in Swarm.
	Notices []string
}

// NewEditor defines all spec flags in flags. forUpdate selects the names of `service update`.
func NewEditor(flags *pflag.FlagSet, forUpdate bool) *Editor {
	editor := &Editor{flags: flags, forUpdate: forUpdate}
	editor.defineServiceFlags()
	editor.defineCommandFlags()
	editor.defineTaskFlags()
	editor.defineContainerFlags()
	editor.defineHealthFlags()
	editor.definePlacementFlags()
	editor.defineRestartFlags()
	editor.defineScheduleFlags()
	editor.defineRolloutFlags("update", func(spec *api.ServiceSpec) *api.UpdatePolicy { return getOrAllocate(&spec.Update) })
	editor.defineRolloutFlags("rollback", func(spec *api.ServiceSpec) *api.UpdatePolicy { return getOrAllocate(&spec.Rollback) })
	return editor
}

// Apply edits spec as the parsed flags say.
func (e *Editor) Apply(spec *api.ServiceSpec) error {
	if err := e.checkConflicts(); err != nil {
		return &app.ExitError{Code: app.ExitUsage, Err: err}
	}
	current := spec.Task.CloneVT()
	getOrAllocate(&spec.Task)
	// Each removal is tried on the unedited spec, so that one that is given twice is no error.
	unedited := spec.CloneVT()
	for _, remove := range e.removals {
		if err := remove(unedited.CloneVT()); err != nil {
			return err
		}
		_ = remove(spec)
	}
	for _, edit := range slices.Concat(e.fileEdits, e.edits) {
		edit(spec)
	}
	keepUnstatedSettings(spec.Task, current)
	slices.SortStableFunc(spec.Labels, func(left, right *api.Label) int { return strings.Compare(left.Key, right.Key) })
	if !e.forUpdate {
		e.mode.Apply(spec)
	}
	if err := compose.CompileSchedule(spec); err != nil {
		return &app.ExitError{Code: app.ExitUsage, Err: err}
	}
	e.AddNotice(compose.ListIneffectiveSettings(spec)...)
	notices, err := compose.ApplySwarmRules(spec, current)
	e.AddNotice(notices...)
	return err
}

// keepUnstatedSettings gives the networks and mounts that flags have stated again the settings of current that those flags
// have not stated, or cannot state.
func keepUnstatedSettings(task, current *api.TaskSpec) {
	for _, earlier := range current.GetNetworks() {
		for _, attachment := range task.Networks {
			attachment.Internal = attachment.Internal || attachment.Name == earlier.Name && earlier.Internal
		}
	}
	for _, earlier := range current.GetContainer().GetMounts() {
		for _, mount := range task.GetContainer().GetMounts() {
			if mount.Type == earlier.Type && mount.Source == earlier.Source && mount.Target == earlier.Target {
				mount.External, mount.Scope = earlier.External, cmp.Or(mount.Scope, earlier.Scope)
				keepVolumeKeys(mount, earlier)
			}
		}
	}
}

// keepVolumeKeys keeps mount on the data that it had. It does not keep sharing=all, which no value could then undo, and
// whose omission the managers check.
func keepVolumeKeys(mount, earlier *api.Mount) {
	if mount.ResolveVolumeScope() == api.MountScope_MOUNT_SCOPE_DISPOSABLE {
		return
	}
	if mount.Volume = cmp.Or(mount.Volume, earlier.Volume); !mount.StatesInstance() {
		mount.Instance, mount.InstanceMode = earlier.Instance, earlier.InstanceMode
	}
}

func (e *Editor) checkConflicts() (err error) {
	e.flags.Visit(func(flag *pflag.Flag) {
		if strings.HasPrefix(flag.Name, "health-") && e.flags.Changed("no-healthcheck") {
			err = errors.New("--no-healthcheck conflicts with --" + flag.Name)
		}
	})
	if probes := slices.DeleteFunc([]string{"health-cmd", "health-http", "health-tcp"}, func(name string) bool { return !e.flags.Changed(name) }); len(probes) > 1 {
		return fmt.Errorf("--%s conflicts with --%s, because a task has one health check", probes[0], probes[1])
	}
	return cmp.Or(err, compose.CheckCapabilities(e.addedCapabilities, e.droppedCapabilities))
}

// HasEdits reports whether any spec flag was given.
func (e *Editor) HasEdits() bool { return len(e.removals)+len(e.fileEdits)+len(e.edits) > 0 }

// AddNotice appends the notices that are neither empty nor present to Notices.
func (e *Editor) AddNotice(notices ...string) {
	for _, notice := range notices {
		if notice != "" && !slices.Contains(e.Notices, notice) {
			e.Notices = append(e.Notices, notice)
		}
	}
}

// getOrAllocate returns *field after allocating it if it is nil.
func getOrAllocate[T any](field **T) *T {
	if *field == nil {
		*field = new(T)
	}
	return *field
}

func defineEdit[T any](e *Editor, kind flagvalue.Type[T], name, usage string, edit func(*api.ServiceSpec, T)) {
	kind.Bind(e.flags, name, usage, func(value T) {
		e.edits = append(e.edits, func(spec *api.ServiceSpec) { edit(spec, value) })
	})
}

// defineAddition defines a repeatable flag: "name" or "name,shorthand" for a new service, and --name-add for an update.
func defineAddition[T any](e *Editor, kind flagvalue.Type[T], name, usage string, edit func(*api.ServiceSpec, T)) {
	if longName, _, _ := strings.Cut(name, ","); e.forUpdate {
		name = longName + "-add"
	}
	if kind.ListKeys == nil {
		kind = kind.Repeatable()
	}
	defineEdit(e, kind, name, usage, edit)
}

// defineRemoval defines --name-rm for an update. remove reports whether it found anything.
func defineRemoval[T any](e *Editor, kind flagvalue.Type[T], name, usage string, remove func(*api.ServiceSpec, T) bool) {
	if !e.forUpdate {
		return
	}
	name, _, _ = strings.Cut(name, ",")
	type removal = func(*api.ServiceSpec) error
	flagvalue.Type[removal]{Name: kind.Name, Parse: func(text string) (removal, error) {
		value, err := kind.Parse(text)
		return func(spec *api.ServiceSpec) error {
			if remove(spec, value) {
				return nil
			}
			return &client.RejectedError{
				Code: api.ResultCode_RESULT_CODE_NOT_FOUND, Message: fmt.Sprintf("--%s-rm %q matches nothing in service %q", name, text, spec.Name),
			}
		}, err
	}}.Repeatable().Bind(e.flags, name+"-rm", usage, func(parsed removal) { e.removals = append(e.removals, parsed) })
}

// defineList defines the flags that add an item to a list, or replace the one with its key, and that remove one by its key.
func defineList[T any](e *Editor, kind flagvalue.Type[T], name, usage string, getKey func(T) string, getList func(*api.ServiceSpec) *[]T) {
	defineAddition(e, kind.KeyedBy(getKey), name, usage, func(s *api.ServiceSpec, v T) { *getList(s) = lists.Set(*getList(s), v, getKey) })
	subject, _, _ := strings.Cut(usage, ",")
	defineRemoval(e, flagvalue.List, name, subject+" to remove, without any =VALUE",
		func(s *api.ServiceSpec, key string) bool { return lists.Remove(getList(s), key, getKey) })
}

func defineSwitch(e *Editor, name, usage string, edit func(*api.ServiceSpec)) {
	defineEdit(e, flagvalue.Switch, name, usage, func(spec *api.ServiceSpec, enabled bool) {
		if enabled {
			edit(spec)
		}
	})
}
