package cli

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/docker/go-units"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/api"
)

// parsedFlag is a flag that parses each occurrence and passes the value to a callback.
type parsedFlag[T any] struct {
	typeName string
	parse    func(string) (T, error)
	store    func(T)
}

func (f parsedFlag[T]) String() string { return "" }

func (f parsedFlag[T]) Type() string { return f.typeName }

func (f parsedFlag[T]) Set(text string) error {
	value, err := f.parse(text)
	if err == nil {
		f.store(value)
	}
	return err
}

// valueType is a kind of flag value: its name in the help text, and its parser.
type valueType[T any] struct {
	name  string
	parse func(string) (T, error)
}

// bind defines the flag "name" or "name,shorthand".
func (t valueType[T]) bind(flags *pflag.FlagSet, name, usage string, store func(T)) {
	name, shorthand, _ := strings.Cut(name, ",")
	if flag := flags.VarPF(parsedFlag[T]{t.name, t.parse, store}, name, shorthand, usage); t.name == "bool" {
		flag.NoOptDefVal = "true"
	}
}

var (
	stringValue   = valueType[string]{"string", func(text string) (string, error) { return text, nil }}
	listValue     = valueType[string]{"list", stringValue.parse}
	switchValue   = valueType[bool]{"bool", strconv.ParseBool}
	countValue    = valueType[uint32]{"uint", parseCount}
	durationValue = valueType[uint32]{"duration", parseMilliseconds}
	cpuValue      = valueType[uint32]{"decimal", parseCPUMillis}
	memoryValue   = valueType[uint32]{"bytes", parseMebibytes}
	ratioValue    = valueType[uint32]{"float", parsePartsPerMillion}
	labelValue    = valueType[*api.Label]{"list", parseLabel}
)

// newChoiceValue accepts the keys of choices in any letter case.
func newChoiceValue[T any](choices map[string]T) valueType[T] {
	names := strings.Join(slices.Sorted(maps.Keys(choices)), "|")
	return valueType[T]{names, func(text string) (T, error) {
		value, found := choices[strings.ToLower(text)]
		if !found {
			return value, fmt.Errorf("expected one of %s", names)
		}
		return value, nil
	}}
}

func parseCount(text string) (uint32, error) {
	count, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("expected an integer from 0 to %d", uint32(math.MaxUint32))
	}
	return uint32(count), nil
}

func parsePort(text string) (uint32, error) {
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil || port == 0 {
		return 0, fmt.Errorf("port %q is not an integer from 1 to 65535", text)
	}
	return uint32(port), nil
}

// roundUp converts a quantity to whole units. It rounds up, because 0 often selects a default.
func roundUp(value float64, description string) (uint32, error) {
	// The tolerance absorbs the error of decimal fractions, such as 1.1 * 1000.
	rounded := math.Ceil(value * (1 - 1e-12))
	if !(value >= 0 && rounded <= math.MaxUint32) {
		return 0, fmt.Errorf("expected 0 to %d %s", uint32(math.MaxUint32), description)
	}
	return uint32(rounded), nil
}

func parseMilliseconds(text string) (uint32, error) {
	duration, err := time.ParseDuration(strings.ToLower(text))
	if err != nil {
		return 0, errors.New("expected a duration with a unit, such as 500ms, 10s or 1m30s")
	}
	return roundUp(float64(duration)/float64(time.Millisecond), "milliseconds")
}

func parseCPUMillis(text string) (uint32, error) {
	cpus, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return 0, errors.New("expected a number of CPUs, such as 0.5")
	}
	return roundUp(cpus*1000, "thousandths of a CPU")
}

func parseByteSize(text string) (uint64, error) {
	size, err := units.RAMInBytes(text)
	if err != nil || size < 0 {
		return 0, errors.New("expected a size, such as 512M or 2GiB")
	}
	return uint64(size), nil
}

func parseMebibytes(text string) (uint32, error) {
	size, err := parseByteSize(text)
	if err != nil {
		return 0, err
	}
	return roundUp(float64(size)/units.MiB, "MiB")
}

func parsePartsPerMillion(text string) (uint32, error) {
	ratio, err := strconv.ParseFloat(text, 64)
	if err != nil || !(ratio >= 0 && ratio <= 1) {
		return 0, errors.New("expected a ratio from 0 to 1")
	}
	return uint32(math.Round(ratio * 1e6)), nil
}

func parseLabel(text string) (*api.Label, error) {
	key, value, _ := strings.Cut(text, "=")
	if key == "" {
		return nil, errors.New("expected KEY=VALUE")
	}
	return &api.Label{Key: key, Value: value}, nil
}

// setLabel adds or replaces label, and keeps labels sorted by key.
func setLabel(labels []*api.Label, label *api.Label) []*api.Label {
	labels = setItem(labels, label, (*api.Label).GetKey)
	slices.SortFunc(labels, func(a, b *api.Label) int { return strings.Compare(a.Key, b.Key) })
	return labels
}

// setItem replaces the item that has the same key, or appends item.
func setItem[T any, K comparable](items []T, item T, getKey func(T) K) []T {
	if index := slices.IndexFunc(items, func(other T) bool { return getKey(other) == getKey(item) }); index >= 0 {
		items[index] = item
		return items
	}
	return append(items, item)
}

// removeItems deletes the items that have key, and reports whether there were any.
func removeItems[T any, K comparable](items *[]T, key K, getKey func(T) K) bool {
	countBefore := len(*items)
	*items = slices.DeleteFunc(*items, func(item T) bool { return getKey(item) == key })
	return len(*items) < countBefore
}

// removeDuplicates keeps the first occurrence of each name.
func removeDuplicates(names []string) []string {
	counts := map[string]int{}
	return slices.DeleteFunc(names, func(name string) bool { counts[name]++; return counts[name] > 1 })
}
