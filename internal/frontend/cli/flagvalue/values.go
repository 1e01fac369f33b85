package flagvalue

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
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
)

// ParseSince accepts what Docker's --since does: a duration before now, Unix seconds, or a time, by default in now's zone.
func ParseSince(text string, now time.Time) (time.Time, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		return time.UnixMicro(int64(seconds * 1e6)), nil
	}
	if age, err := time.ParseDuration(text); err == nil {
		return now.Add(-age), nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if parsed, err := time.ParseInLocation(layout, text, now.Location()); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, errors.New("expected a duration such as 42m, or a time such as 2027-01-02T13:23:37Z")
}

// parsedFlag is a flag that parses each occurrence and passes the value to a callback.
type parsedFlag[T any] struct {
	kind  Type[T]
	store func(T)
	// textsByKey has the occurrences so far, by the results of Type.ListKeys.
	textsByKey map[string]string
}

func (f parsedFlag[T]) String() string { return "" }

func (f parsedFlag[T]) Type() string { return f.kind.Name }

func (f parsedFlag[T]) Set(text string) error {
	value, err := f.kind.Parse(text)
	if err != nil {
		return err
	}
	if f.kind.ListKeys != nil {
		for _, key := range f.kind.ListKeys(value) {
			if earlier, found := f.textsByKey[key]; found && earlier != text {
				return fmt.Errorf("the flag is given twice for %q, with different values: remove or correct one", key)
			}
			f.textsByKey[key] = text
		}
	}
	f.store(value)
	return nil
}

// Type is a kind of flag value: its name in the help text, and its parser.
type Type[T any] struct {
	Name  string
	Parse func(string) (T, error)
	// ListKeys is set for a flag that may be repeated. Two occurrences with a common key contradict each other.
	ListKeys func(T) []string
}

// Repeatable returns t for a flag that may be repeated with any values.
func (t Type[T]) Repeatable() Type[T] {
	t.ListKeys = func(T) []string { return nil }
	return t
}

// KeyedBy returns t for a flag that may be repeated with different keys.
func (t Type[T]) KeyedBy(getKey func(T) string) Type[T] {
	t.ListKeys = func(value T) []string { return []string{getKey(value)} }
	return t
}

func (f parsedFlag[T]) isRepeatable() bool { return f.kind.ListKeys != nil }

// IsRepeatable reports whether each occurrence of flag has an effect. Otherwise the last would replace the others.
func IsRepeatable(flag *pflag.Flag) bool {
	parsed, isParsed := flag.Value.(interface{ isRepeatable() bool })
	_, isSlice := flag.Value.(pflag.SliceValue)
	return isSlice || isParsed && parsed.isRepeatable() || flag.Value.Type() == "count" || strings.HasPrefix(flag.Value.Type(), "stringTo")
}

// Bind defines the flag "name" or "name,shorthand".
func (t Type[T]) Bind(flags *pflag.FlagSet, name, usage string, store func(T)) {
	name, shorthand, _ := strings.Cut(name, ",")
	if flag := flags.VarPF(parsedFlag[T]{t, store, map[string]string{}}, name, shorthand, usage); t.Name == "bool" {
		flag.NoOptDefVal = "true"
	}
}

// The types that several commands use. Duration is in milliseconds, CPUs in thousandths, Memory in MiB and Ratio in millionths.
var (
	String    = Type[string]{Name: "string", Parse: func(text string) (string, error) { return text, nil }}
	List      = Type[string]{Name: "list", Parse: String.Parse}.Repeatable()
	Switch    = Type[bool]{Name: "bool", Parse: strconv.ParseBool}
	Count     = Type[uint32]{Name: "uint", Parse: ParseCount}
	Duration  = Type[uint32]{Name: "duration", Parse: parseMilliseconds}
	CPUs      = Type[uint32]{Name: "decimal", Parse: parseCPUMillis}
	Memory    = Type[uint32]{Name: "bytes", Parse: parseMebibytes}
	Ratio     = Type[uint32]{Name: "float", Parse: parsePartsPerMillion}
	PublicKey = Type[certificate.PublicKey]{Name: "key", Parse: func(text string) (key certificate.PublicKey, err error) {
		err = key.UnmarshalText([]byte(strings.TrimSpace(text)))
		return key, err
	}}
	Label = Type[*api.Label]{Name: "list", Parse: parseLabel}.KeyedBy((*api.Label).GetKey)
)

// NewChoice accepts the keys of choices in any letter case.
func NewChoice[T any](choices map[string]T) Type[T] {
	names := strings.Join(slices.Sorted(maps.Keys(choices)), "|")
	return Type[T]{Name: names, Parse: func(text string) (T, error) {
		value, found := choices[strings.ToLower(text)]
		if !found {
			return value, fmt.Errorf("expected one of %s", names)
		}
		return value, nil
	}}
}

// ParseCount parses an unsigned 32-bit integer.
func ParseCount(text string) (uint32, error) {
	count, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("expected an integer from 0 to %d", uint32(math.MaxUint32))
	}
	return uint32(count), nil
}

// ParsePort parses a port number other than 0.
func ParsePort(text string) (uint32, error) {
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

// ParseByteSize parses a size with an optional binary unit, such as 512M.
func ParseByteSize(text string) (uint64, error) {
	size, err := units.RAMInBytes(text)
	if err != nil || size < 0 {
		return 0, errors.New("expected a size, such as 512M or 2GiB")
	}
	return uint64(size), nil
}

func parseMebibytes(text string) (uint32, error) {
	size, err := ParseByteSize(text)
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

// SetLabel adds or replaces label, and keeps labels sorted by key.
func SetLabel(labels []*api.Label, label *api.Label) []*api.Label {
	labels = lists.Set(labels, label, (*api.Label).GetKey)
	slices.SortFunc(labels, func(a, b *api.Label) int { return strings.Compare(a.Key, b.Key) })
	return labels
}
