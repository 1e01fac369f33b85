// Package spec validates service and worker specs, parses placement rules and defines the defaults.
package spec

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
)

// Quote quotes untrusted text for a message, and truncates it if it is long.
func Quote(text string) string {
	const maxQuotedBytes = 160
	if len(text) > maxQuotedBytes {
		return stable.Quote(text[:maxQuotedBytes]) + "..."
	}
	return stable.Quote(text)
}

// ValidateName checks the name of an object. kind, such as "service", appears in the error.
func ValidateName(kind, name string) error {
	valid := name != "" && len(name) <= MaxNameLength
	for index := 0; valid && index < len(name); index++ {
		character := name[index]
		valid = 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' ||
			'0' <= character && character <= '9' || index > 0 && (character == '-' || character == '_' || character == '.')
	}
	if !valid {
		return fmt.Errorf("%s name %s is invalid: expected 1 to %d letters, digits, '-', '_' or '.', "+
			"starting with a letter or digit", kind, Quote(name), MaxNameLength)
	}
	return nil
}

func validateOptionalName(kind, name string) error {
	if name == "" {
		return nil
	}
	return ValidateName(kind, name)
}

// NormalizeLabels validates labels and returns them sorted by key. It does not modify its argument.
func NormalizeLabels(labels []*api.Label) ([]*api.Label, error) {
	if err := checkCount("labels", len(labels), maxLabelCount); err != nil {
		return nil, err
	}
	sorted := slices.Clone(labels)
	slices.SortStableFunc(sorted, func(a, b *api.Label) int { return strings.Compare(a.GetKey(), b.GetKey()) })
	for index, label := range sorted {
		if err := checkLabelKey(label.GetKey()); err != nil {
			return nil, err
		}
		if err := checkText("the value", label.GetValue(), maxLabelValueLength); err != nil {
			return nil, fmt.Errorf("label %s: %w", Quote(label.GetKey()), err)
		}
		if index > 0 && sorted[index-1].GetKey() == label.GetKey() {
			return nil, fmt.Errorf("label %s is set twice", Quote(label.GetKey()))
		}
	}
	return sorted, nil
}

func checkLabelKey(key string) error {
	if strings.Contains(key, "=") {
		return fmt.Errorf("label key %s contains '='", Quote(key))
	}
	return checkWord("label key", key, maxLabelKeyLength)
}

func checkCount(subject string, count, limit int) error {
	if count > limit {
		return fmt.Errorf("%d %s exceed the limit of %d", count, subject, limit)
	}
	return nil
}

// checkText accepts any UTF-8 that can be passed to a process.
func checkText(subject, text string, maxBytes int) error {
	if len(text) > maxBytes {
		return fmt.Errorf("%s has %d bytes, the limit is %d", subject, len(text), maxBytes)
	}
	if !utf8.ValidString(text) || strings.Contains(text, "\x00") {
		return fmt.Errorf("%s is not UTF-8 text without NUL bytes: %s", subject, Quote(text))
	}
	return nil
}

// checkLine accepts text without control characters other than tabs.
func checkLine(subject, text string, maxBytes int) error {
	if strings.ContainsFunc(text, func(character rune) bool { return character != '\t' && stable.IsControl(character) }) {
		return fmt.Errorf("%s contains a control character: %s", subject, Quote(text))
	}
	return checkText(subject, text, maxBytes)
}

// checkWord accepts a line that is not empty and has no white space.
func checkWord(subject, text string, maxBytes int) error {
	var err error
	if text == "" {
		err = fmt.Errorf("%s is empty", subject)
	} else if strings.ContainsAny(text, " \t") {
		err = fmt.Errorf("%s contains white space: %s", subject, Quote(text))
	}
	return cmp.Or(err, checkLine(subject, text, maxBytes))
}
