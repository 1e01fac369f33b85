package spec

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// CheckContradictions rejects a valid task that gives one setting two values, of which the engine would silently choose
// one. It applies from feature level 5.
func CheckContradictions(task *api.TaskSpec) error {
	container := task.GetContainer()
	for _, capability := range container.GetCapAdd() {
		if slices.Contains(container.GetCapDrop(), capability) {
			return fmt.Errorf("capability %s is both added and dropped: remove one of the two", Quote(capability))
		}
	}
	return cmp.Or(
		checkUniqueValues("environment variable", task.GetEnv(), func(entry string) (string, string) {
			name, value, _ := strings.Cut(entry, "=")
			return name, value
		}),
		checkUniqueValues("ulimit", container.GetUlimits(), func(limit *api.Ulimit) (string, [2]int64) {
			return limit.GetName(), [2]int64{limit.GetSoft(), limit.GetHard()}
		}),
	)
}

// checkUniqueValues quotes no value, which may be a password.
func checkUniqueValues[T any, V comparable](subject string, items []T, split func(T) (name string, value V)) error {
	valuesByName := make(map[string]V, len(items))
	for _, item := range items {
		name, value := split(item)
		if earlier, found := valuesByName[name]; found && earlier != value {
			return fmt.Errorf("%s %s is set twice with different values: remove one", subject, Quote(name))
		}
		valuesByName[name] = value
	}
	return nil
}
