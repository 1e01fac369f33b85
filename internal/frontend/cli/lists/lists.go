package lists

import (
	"slices"
	"strings"
)

// Join formats items and separates them by commas.
func Join[T any](items []T, format func(T) string) string {
	return strings.Join(Map(items, format), ",")
}

// Map returns the result of convert for each of items. The result is never nil, so its JSON form is an array.
func Map[T, U any](items []T, convert func(T) U) []U {
	converted := make([]U, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}

// Set replaces the item that has the same key, or appends item.
func Set[T any, K comparable](items []T, item T, getKey func(T) K) []T {
	if index := slices.IndexFunc(items, func(other T) bool { return getKey(other) == getKey(item) }); index >= 0 {
		items[index] = item
		return items
	}
	return append(items, item)
}

// Remove deletes the items that have key, and reports whether there were any.
func Remove[T any, K comparable](items *[]T, key K, getKey func(T) K) bool {
	countBefore := len(*items)
	*items = slices.DeleteFunc(*items, func(item T) bool { return getKey(item) == key })
	return len(*items) < countBefore
}

// RemoveDuplicates keeps the first occurrence of each name.
func RemoveDuplicates(names []string) []string {
	counts := map[string]int{}
	return slices.DeleteFunc(names, func(name string) bool { counts[name]++; return counts[name] > 1 })
}
