package listing

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
)

// FilterKey parses the value of one --filter into a condition.
type FilterKey[M any] func(value string) (func(M) bool, error)

// NewTextFilter selects the items for which matches(getText(item), value) holds.
func NewTextFilter[M any](matches func(text, value string) bool, getText func(M) string) FilterKey[M] {
	return func(value string) (func(M) bool, error) {
		return func(item M) bool { return matches(getText(item), value) }, nil
	}
}

// NewChoiceFilter accepts one of choices, which spaces separate, in any letter case.
func NewChoiceFilter[M any](choices string, getChoice func(M) string) FilterKey[M] {
	return func(value string) (func(M) bool, error) {
		if !slices.Contains(strings.Fields(choices), strings.ToLower(value)) {
			return nil, fmt.Errorf("expected one of %s", strings.ReplaceAll(choices, " ", "|"))
		}
		return NewTextFilter(strings.EqualFold, getChoice)(value)
	}
}

// NewLabelFilter accepts KEY and KEY=VALUE.
func NewLabelFilter[M any](getLabels func(M) []*api.Label) FilterKey[M] {
	return func(text string) (func(M) bool, error) {
		key, value, hasValue := strings.Cut(text, "=")
		return func(item M) bool {
			return slices.ContainsFunc(getLabels(item), func(label *api.Label) bool { return label.Key == key && (!hasValue || label.Value == value) })
		}, nil
	}
}

// IsEqual reports whether text equals value. It is an argument of NewTextFilter.
func IsEqual(text, value string) bool { return text == value }

// filter is one --filter. An item must satisfy one filter of each group.
type filter[M any] struct {
	text, group string
	holds       func(M) bool
}

// FilterSet holds the values of --filter.
type FilterSet[M any] struct{ Given []filter[M] }

// BindFilterFlag defines --filter with keys. effect begins its help text.
func (f *FilterSet[M]) BindFilterFlag(flags *pflag.FlagSet, effect string, keys map[string]FilterKey[M]) {
	flagvalue.Type[filter[M]]{Name: "filter", Parse: func(text string) (filter[M], error) { return parseFilter(keys, text) }}.Repeatable().Bind(flags, "filter,f",
		effect+" with KEY=VALUE, where KEY is "+flagvalue.NewChoice(keys).Name, func(parsed filter[M]) {
			f.Given = append(f.Given, parsed)
			// The flag exists, since it is being parsed.
			_ = flags.SetAnnotation("filter", filterTextsAnnotation, lists.Map(f.Given, func(given filter[M]) string { return given.text }))
		})
}

func parseFilter[M any](keys map[string]FilterKey[M], text string) (parsed filter[M], err error) {
	key, value, _ := strings.Cut(text, "=")
	key, value = strings.ToLower(strings.TrimSpace(key)), strings.TrimSpace(value)
	parseValue, err := flagvalue.NewChoice(keys).Parse(key)
	if err != nil {
		return parsed, fmt.Errorf("key %q: %w", key, err)
	}
	if value == "" {
		return parsed, fmt.Errorf("expected %s=VALUE", key)
	}
	// As in Docker, all labels must match, and one value of any other key.
	if parsed.text, parsed.group = text, key; strings.HasSuffix(key, "label") {
		parsed.group = text
	}
	parsed.holds, err = parseValue(value)
	return parsed, err
}

// HasFilter reports whether a filter with key was given.
func (f *FilterSet[M]) HasFilter(key string) bool {
	return slices.ContainsFunc(f.Given, func(given filter[M]) bool { return given.group == key })
}

// SelectItems returns the items that satisfy the filters. The error names the filters that each match no item, such as
// a misspelled one among alternatives, or else all of them if together they match none.
func (f *FilterSet[M]) SelectItems(items []M) ([]M, error) {
	unmatched := slices.DeleteFunc(slices.Clone(f.Given), func(given filter[M]) bool { return slices.ContainsFunc(items, given.holds) })
	for _, given := range f.Given {
		items = slices.DeleteFunc(items, func(item M) bool {
			return !slices.ContainsFunc(f.Given, func(other filter[M]) bool { return other.group == given.group && other.holds(item) })
		})
	}
	if len(items) == 0 && len(unmatched) == 0 {
		unmatched = f.Given
	}
	if len(unmatched) > 0 {
		return items, fmt.Errorf("nothing matches %s", strings.Join(lists.Map(unmatched, func(given filter[M]) string { return "--filter " + given.text }), " "))
	}
	return items, nil
}
