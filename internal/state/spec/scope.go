package spec

import "strings"

// nameSeparators are the characters between the parts of a name.
const nameSeparators = "-_."

// Scope is the set of names that an operator's prefix covers. The zero value covers every name.
type Scope struct {
	Prefix string
	// MatchesPartialParts lets Prefix end inside a part of a name, as it does below feature level 3.
	MatchesPartialParts bool
}

// Covers reports whether name starts with the whole parts of the prefix: "team" covers "team" and "team-web", but
// not "team2".
func (s Scope) Covers(name string) bool {
	remainder, hasPrefix := strings.CutPrefix(name, s.Prefix)
	if !hasPrefix || s.MatchesPartialParts || s.Prefix == "" || remainder == "" {
		return hasPrefix
	}
	return isSeparator(s.Prefix[len(s.Prefix)-1]) || isSeparator(remainder[0])
}

// ExcludesPartialMatches reports whether some name starts with the prefix and is not covered.
func (s Scope) ExcludesPartialMatches() bool { return !s.Covers(s.Prefix + "0") }

// CoversStack reports whether s covers the names of all services of stack, which start with the stack's name and "_".
func (s Scope) CoversStack(stack string) bool { return s.Covers(stack + "_") }

func isSeparator(character byte) bool { return strings.IndexByte(nameSeparators, character) >= 0 }

// CoversVolume reports whether s covers the volume with name. The name of a host path's volume starts with a stack or a
// service and ":", which alone decides, because the path may contain "@". The raise to feature level 5 appends "@" and a service to some names.
func (s Scope) CoversVolume(name string) bool {
	end := strings.IndexAny(name, ":@")
	switch {
	case end < 0:
		return s.Covers(name)
	case name[end] == ':':
		return s.Covers(name[:end]) || s.CoversStack(name[:end])
	}
	return s.Covers(name[:end]) || s.Covers(name[strings.LastIndexByte(name, '@')+1:])
}
