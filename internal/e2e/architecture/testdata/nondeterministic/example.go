// Package nondeterministic has one example of each violation that the determinism check must find.
package nondeterministic

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
)

func listUnstableValues(name string, ratio float64, labels map[string]string) []any {
	var keys []string
	for key := range labels {
		keys = append(keys, key)
	}
	slices.SortFunc(keys, func(a, b string) int { return len(a) - len(b) })
	_, err := strconv.Atoi(name)
	return []any{keys, err, fmt.Sprintf("%q", name), fmt.Sprintf("%v", &api.Label{}), strings.ToLower(name), time.Now(), ratio * ratio}
}
