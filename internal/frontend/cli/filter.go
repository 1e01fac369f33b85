package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/quorate/quorate/api"
)

// filterKey parses the value of one --filter into a condition.
type filterKey[M any] func(value string) (func(M) bool, error)

// newTextFilter selects the items for which matches(getText(item), value) holds.
func newTextFilter[M any](matches func(text, value string) bool, getText func(M) string) filterKey[M] {
	return func(value string) (func(M) bool, error) {
		return func(item M) bool { return matches(getText(item), value) }, nil
	}
}

// newChoiceFilter accepts one of choices, which spaces separate, in any letter case.
func newChoiceFilter[M any](choices string, getChoice func(M) string) filterKey[M] {
	return func(value string) (func(M) bool, error) {
		if !slices.Contains(strings.Fields(choices), strings.ToLower(value)) {
			return nil, fmt.Errorf("expected one of %s", strings.ReplaceAll(choices, " ", "|"))
		}
		return newTextFilter(strings.EqualFold, getChoice)(value)
	}
}

// newLabelFilter accepts KEY and KEY=VALUE.
func newLabelFilter[M any](getLabels func(M) []*api.Label) filterKey[M] {
	return func(text string) (func(M) bool, error) {
		key, value, hasValue := strings.Cut(text, "=")
		return func(item M) bool {
			return slices.ContainsFunc(getLabels(item), func(label *api.Label) bool { return label.Key == key && (!hasValue || label.Value == value) })
		}, nil
	}
}

func isEqual(text, value string) bool { return text == value }

// filter is one --filter. An item must satisfy one filter of each group.
type filter[M any] struct {
	text, group string
	holds       func(M) bool
}

// filterSet holds the values of --filter.
type filterSet[M any] struct{ given []filter[M] }

func (f *filterSet[M]) bindFilterFlag(flags *pflag.FlagSet, effect string, keys map[string]filterKey[M]) {
	valueType[filter[M]]{"filter", func(text string) (filter[M], error) { return parseFilter(keys, text) }}.bind(flags, "filter,f",
		effect+" with KEY=VALUE, where KEY is "+newChoiceValue(keys).name, func(parsed filter[M]) { f.given = append(f.given, parsed) })
}

func parseFilter[M any](keys map[string]filterKey[M], text string) (parsed filter[M], err error) {
	key, value, _ := strings.Cut(text, "=")
	key, value = strings.ToLower(strings.TrimSpace(key)), strings.TrimSpace(value)
	parseValue, err := newChoiceValue(keys).parse(key)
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

func (f *filterSet[M]) hasFilter(key string) bool {
	return slices.ContainsFunc(f.given, func(given filter[M]) bool { return given.group == key })
}

// selectItems returns the items that satisfy the filters. The error names the filters that each match no item, such as
// a misspelled one among alternatives, or else all of them if together they match none.
func (f *filterSet[M]) selectItems(items []M) ([]M, error) {
	unmatched := slices.DeleteFunc(slices.Clone(f.given), func(given filter[M]) bool { return slices.ContainsFunc(items, given.holds) })
	for _, given := range f.given {
		items = slices.DeleteFunc(items, func(item M) bool {
			return !slices.ContainsFunc(f.given, func(other filter[M]) bool { return other.group == given.group && other.holds(item) })
		})
	}
	if len(items) == 0 && len(unmatched) == 0 {
		unmatched = f.given
	}
	if len(unmatched) > 0 {
		return items, fmt.Errorf("nothing matches %s", strings.Join(mapItems(unmatched, func(given filter[M]) string { return "--filter " + given.text }), " "))
	}
	return items, nil
}
