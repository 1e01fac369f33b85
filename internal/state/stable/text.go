package stable

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// Quote returns text as a Go string literal, in which characters that are not printable are escaped.
func Quote(text string) string {
	const escaped, escapeLetters = "\a\b\f\n\r\t\v\"\\", `abfnrtv"\`
	quoted := append(make([]byte, 0, len(text)+2), '"')
	for text != "" {
		character, size := utf8.DecodeRuneInString(text)
		switch escapeIndex := strings.IndexByte(escaped, text[0]); {
		case escapeIndex >= 0:
			quoted = append(quoted, '\\', escapeLetters[escapeIndex])
		case size == 1 && (character < ' ' || character > '~'):
			quoted = fmt.Appendf(quoted, `\x%02x`, text[0])
		case size == 1 || isPrintable(character):
			quoted = append(quoted, text[:size]...)
		case character <= 0xffff:
			quoted = fmt.Appendf(quoted, `\u%04x`, character)
		default:
			quoted = fmt.Appendf(quoted, `\U%08x`, character)
		}
		text = text[size:]
	}
	return string(append(quoted, '"'))
}

func isPrintable(character rune) bool {
	boundCount, _ := slices.BinarySearch(printableBounds, character+1)
	return boundCount%2 == 1
}

// ToLower returns text in lower case.
func ToLower(text string) string { return strings.Map(mapToLower, text) }

func mapToLower(character rune) rune {
	if character < 'A' || 'Z' < character && character < utf8.RuneSelf {
		return character
	}
	index, _ := slices.BinarySearchFunc(lowerCaseRanges, character, func(r caseRange, target rune) int { return cmp.Compare(r.last, target) })
	if index < len(lowerCaseRanges) {
		if r := lowerCaseRanges[index]; r.first <= character && (character-r.first)%r.stride == 0 {
			return character + r.delta
		}
	}
	return character
}

// EqualFoldASCII reports whether text is the ASCII keyword, which must be in lower case, in any letter case.
func EqualFoldASCII(text, keyword string) bool {
	// Every other character whose lower case is ASCII has several bytes.
	return len(text) == len(keyword) && ToLower(text) == keyword
}

// TrimSpace returns text without leading and trailing white space.
func TrimSpace(text string) string {
	return strings.Trim(text, " \t\n\v\f\r\u0085\u00a0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a\u2028\u2029\u202f\u205f\u3000")
}

// IsControl reports whether character is a C0 or C1 control character.
func IsControl(character rune) bool { return character < ' ' || 0x7f <= character && character <= 0x9f }

// IsHostPort reports whether address has the form host:port or [host]:port, with a port that is not empty.
func IsHostPort(address string) bool {
	colon := strings.LastIndexByte(address, ':')
	if colon < 0 || colon == len(address)-1 || strings.ContainsAny(address[colon:], "[]") {
		return false
	}
	host := address[:colon]
	if strings.HasPrefix(host, "[") && strings.HasSuffix(host, "]") {
		return !strings.ContainsAny(host[1:len(host)-1], "[]")
	}
	return !strings.ContainsAny(host, ":[]")
}
