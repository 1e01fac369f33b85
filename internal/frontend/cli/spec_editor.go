package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/compose"
)

// specEditor turns the flags of `service create` and `service update` into edits of a spec, so that a flag that is
// absent changes nothing.
type specEditor struct {
	flags *pflag.FlagSet
	// forUpdate selects the names --env-add and --env-rm instead of --env.
	forUpdate bool
	// removals apply first. Each returns an error if it finds nothing to remove.
	removals []func(*api.ServiceSpec) error
	// fileEdits come from environment files, which edits override.
	fileEdits, edits []func(*api.ServiceSpec)
	mode             compose.Mode
	// notices names what has no effect, or not the one that it has in Swarm.
	notices []string
}

func newSpecEditor(flags *pflag.FlagSet, forUpdate bool) *specEditor {
	editor := &specEditor{flags: flags, forUpdate: forUpdate}
	editor.defineServiceFlags()
	editor.defineCommandFlags()
	editor.defineTaskFlags()
	editor.defineContainerFlags()
	editor.defineHealthFlags()
	editor.definePlacementFlags()
	editor.defineRestartFlags()
	editor.defineRolloutFlags("update", func(spec *api.ServiceSpec) *api.UpdatePolicy { return getOrAllocate(&spec.Update) })
	editor.defineRolloutFlags("rollback", func(spec *api.ServiceSpec) *api.UpdatePolicy { return getOrAllocate(&spec.Rollback) })
	return editor
}

func (e *specEditor) apply(spec *api.ServiceSpec) error {
	if err := e.checkConflicts(); err != nil {
		return &exitError{exitUsage, err}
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
	slices.SortStableFunc(spec.Labels, func(left, right *api.Label) int { return strings.Compare(left.Key, right.Key) })
	if !e.forUpdate {
		e.mode.Apply(spec)
	}
	notices, err := compose.ApplySwarmRules(spec, current)
	e.addNotice(notices...)
	return err
}

func (e *specEditor) checkConflicts() (err error) {
	e.flags.Visit(func(flag *pflag.Flag) {
		if strings.HasPrefix(flag.Name, "health-") && e.flags.Changed("no-healthcheck") {
			err = errors.New("--no-healthcheck conflicts with --" + flag.Name)
		}
	})
	return err
}

func (e *specEditor) hasEdits() bool { return len(e.removals)+len(e.fileEdits)+len(e.edits) > 0 }

func (e *specEditor) addNotice(notices ...string) {
	for _, notice := range notices {
		if notice != "" && !slices.Contains(e.notices, notice) {
			e.notices = append(e.notices, notice)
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

func defineEdit[T any](e *specEditor, kind valueType[T], name, usage string, edit func(*api.ServiceSpec, T)) {
	kind.bind(e.flags, name, usage, func(value T) {
		e.edits = append(e.edits, func(spec *api.ServiceSpec) { edit(spec, value) })
	})
}

// defineAddition defines a repeatable flag: "name" or "name,shorthand" for a new service, and --name-add for an update.
func defineAddition[T any](e *specEditor, kind valueType[T], name, usage string, edit func(*api.ServiceSpec, T)) {
	if longName, _, _ := strings.Cut(name, ","); e.forUpdate {
		name = longName + "-add"
	}
	defineEdit(e, kind, name, usage, edit)
}

// defineRemoval defines --name-rm for an update. remove reports whether it found anything.
func defineRemoval[T any](e *specEditor, kind valueType[T], name, usage string, remove func(*api.ServiceSpec, T) bool) {
	if !e.forUpdate {
		return
	}
	name, _, _ = strings.Cut(name, ",")
	type removal = func(*api.ServiceSpec) error
	valueType[removal]{kind.name, func(text string) (removal, error) {
		value, err := kind.parse(text)
		return func(spec *api.ServiceSpec) error {
			if remove(spec, value) {
				return nil
			}
			return &client.RejectedError{
				Code: api.ResultCode_RESULT_CODE_NOT_FOUND, Message: fmt.Sprintf("--%s-rm %q matches nothing in service %q", name, text, spec.Name),
			}
		}, err
	}}.bind(e.flags, name+"-rm", usage, func(parsed removal) { e.removals = append(e.removals, parsed) })
}

// defineList defines the flags that add an item to a list, or replace the one with its key, and that remove one by its key.
func defineList[T any](e *specEditor, kind valueType[T], name, usage string, getKey func(T) string, getList func(*api.ServiceSpec) *[]T) {
	defineAddition(e, kind, name, usage, func(s *api.ServiceSpec, v T) { *getList(s) = setItem(*getList(s), v, getKey) })
	subject, _, _ := strings.Cut(usage, ",")
	defineRemoval(e, listValue, name, subject+" to remove, without any =VALUE",
		func(s *api.ServiceSpec, key string) bool { return removeItems(getList(s), key, getKey) })
}

func defineSwitch(e *specEditor, name, usage string, edit func(*api.ServiceSpec)) {
	defineEdit(e, switchValue, name, usage, func(spec *api.ServiceSpec, enabled bool) {
		if enabled {
			edit(spec)
		}
	})
}
