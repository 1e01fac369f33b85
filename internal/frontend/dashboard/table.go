package dashboard

import (
	"cmp"
	"slices"
	"strings"
)

// state is the name of the condition of a service, task or worker, with its severity.
type state struct {
	Name string `json:"name"`
	// Tone is the color class: bad, warning, accent, good or muted.
	Tone string `json:"tone"`
}

// tones is in the order in which rows are listed.
var tones = []string{"bad", "warning", "accent", "good", "muted"}

func (s state) getRank() int { return slices.Index(tones, s.Tone) }

func (s state) isProblem() bool { return s.Tone == "bad" || s.Tone == "warning" }

// table is one page of a list.
type table[Row any] struct {
	Rows []Row `json:"rows"`
	// Offset is the number of rows on earlier pages, and Total that of all pages.
	Offset int `json:"offset"`
	Total  int `json:"total"`
	// Page counts from 1.
	Page int `json:"page"`
}

// buildTable returns the page of items with that number, or the last page if the list is shorter.
func buildTable[Item, Row any](items []Item, page, pageSize int, describe func(Item) Row) table[Row] {
	page = max(1, min(page, (len(items)+pageSize-1)/pageSize))
	result := table[Row]{Rows: []Row{}, Offset: (page - 1) * pageSize, Total: len(items), Page: page}
	for _, item := range items[result.Offset:min(result.Offset+pageSize, len(items))] {
		result.Rows = append(result.Rows, describe(item))
	}
	return result
}

// entry is an item of a list with what its position depends on.
type entry[Item any] struct {
	item  Item
	name  string
	state state
}

// filterEntries returns the entries whose name or one of whose keywords contains search in any letter case, or whose
// state equals it.
func filterEntries[Item any](entries []entry[Item], search string, listKeywords func(Item) []string) []entry[Item] {
	search = strings.ToLower(search)
	contains := func(text string) bool { return strings.Contains(strings.ToLower(text), search) }
	return slices.DeleteFunc(slices.Clone(entries), func(candidate entry[Item]) bool {
		return search != "" && candidate.state.Name != search && !contains(candidate.name) && !slices.ContainsFunc(listKeywords(candidate.item), contains)
	})
}

// searchEntries sorts the result of filterEntries: first the entry whose name is search, then by severity, then as given.
func searchEntries[Item any](entries []entry[Item], search string, listKeywords func(Item) []string) []entry[Item] {
	matches := filterEntries(entries, search, listKeywords)
	getRank := func(match entry[Item]) int {
		if search != "" && strings.EqualFold(match.name, search) {
			return -1
		}
		return match.state.getRank()
	}
	slices.SortStableFunc(matches, func(left, right entry[Item]) int { return cmp.Compare(getRank(left), getRank(right)) })
	return matches
}

// warning is the services or workers that have one problem.
type warning struct {
	// Kind is service or worker.
	Kind  string `json:"kind"`
	State state  `json:"state"`
	Count int    `json:"count"`
	// Names holds the first maxWarningNames.
	Names []string `json:"names"`
}

// listWarnings returns one warning for each state of entries that is a problem.
func listWarnings[Item any](kind string, entries []entry[Item]) []warning {
	var warnings []warning
	for _, candidate := range entries {
		if !candidate.state.isProblem() {
			continue
		}
		index := slices.IndexFunc(warnings, func(other warning) bool { return other.State == candidate.state })
		if index < 0 {
			index, warnings = len(warnings), append(warnings, warning{Kind: kind, State: candidate.state})
		}
		if warnings[index].Count++; warnings[index].Count <= maxWarningNames {
			warnings[index].Names = append(warnings[index].Names, candidate.name)
		}
	}
	slices.SortFunc(warnings, func(left, right warning) int { return strings.Compare(left.State.Name, right.State.Name) })
	return warnings
}
