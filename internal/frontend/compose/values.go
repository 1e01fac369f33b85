package compose

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// serviceConverter converts one service. After an error it goes on with zero values, and keeps the first error of each key.
type serviceConverter struct {
	// defaults is the result of readStackDefaults.
	defaults        *api.ServiceSpec
	name, stackName string
	project         *project
	notices         *noticeSet
	problems        []error
	failedKeys      []string
}

func (c *serviceConverter) checkError(key string, err error) {
	if err != nil && !slices.Contains(c.failedKeys, key) {
		c.problems, c.failedKeys = append(c.problems, fmt.Errorf("services.%s.%s: %w", c.name, key, err)), append(c.failedKeys, key)
	}
}

func (c *serviceConverter) failKey(key, format string, arguments ...any) {
	c.checkError(key, fmt.Errorf(format, arguments...))
}

func (c *serviceConverter) failUndeclared(key, name string) {
	c.failKey(key, "%s is not declared under the top-level key %s", spec.Quote(name), key)
}

func (c *serviceConverter) failRestriction(key, value string) {
	c.checkError(key, newRestrictionError(value))
}

// convertCPUs returns thousandths of a CPU. In a float32, 0.1 is slightly more than 100 of them and must not be rounded up.
func (c *serviceConverter) convertCPUs(key string, cpus float32) uint32 {
	millis := float64(cpus) * 1000
	if millis >= 1 {
		millis = math.Round(millis)
	}
	return c.convertNumber(key, millis, cpus)
}

// convertNumber rounds value, which is written as text in the file, up to an integer.
func (c *serviceConverter) convertNumber(key string, value float64, text any) uint32 {
	if !(value >= 0 && value <= math.MaxUint32) {
		c.failKey(key, "%v is negative or too large", text)
		return 0
	}
	return uint32(math.Ceil(value))
}

func (c *serviceConverter) convertCount(key string, count uint64) uint32 {
	return c.convertNumber(key, float64(count), int64(count))
}

func (c *serviceConverter) convertDuration(key string, duration types.Duration) uint32 {
	const limit = math.MaxUint32 * time.Millisecond
	if time.Duration(duration) > limit {
		c.failKey(key, "%v is above the limit of %v", duration, limit.Truncate(time.Hour))
	}
	return c.convertNumber(key, float64(duration)/float64(time.Millisecond), duration)
}

// selectSynonym returns the value of a setting that has both a key below deploy and one of single-host Compose.
func selectSynonym[T comparable](c *serviceConverter, key string, value T, deployKey string, deployValue T) T {
	var zero T
	if value != zero && deployValue != zero && value != deployValue {
		c.failKey(key, "%v differs from %s, which is %v: remove one of the two keys", value, deployKey, deployValue)
	}
	return cmp.Or(deployValue, value)
}

// convertOptional converts a value that may be absent.
func convertOptional[T any](key string, value *T, convert func(string, T) uint32) *uint32 {
	if value == nil {
		return nil
	}
	return new(convert(key, *value))
}

// convertOrZero converts a value whose default is selected by 0.
func convertOrZero[T any](key string, value *T, convert func(string, T) uint32) uint32 {
	if value == nil {
		return 0
	}
	return convert(key, *value)
}

// convertChoice looks text up in choices, in any letter case. Empty text selects the zero value.
func convertChoice[T any](c *serviceConverter, key, text string, choices map[string]T) T {
	value, found := choices[strings.ReplaceAll(strings.ToLower(text), "_", "-")]
	if !found && text != "" {
		c.failKey(key, "%s is not one of %s", spec.Quote(text), strings.Join(slices.Sorted(maps.Keys(choices)), ", "))
	}
	return value
}
