package stable

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode"
)

func expectEqual[T comparable](t *testing.T, input any, actual, expected T) {
	if actual != expected {
		t.Helper()
		t.Fatalf("the result for %#v is %#v, expected %#v", input, actual, expected)
	}
}

func hashEveryCharacter(quote, toLower, trimSpace func(string) string, isControl func(rune) bool) string {
	hasher := sha256.New()
	for character := range unicode.MaxRune + 1 {
		text := string(character)
		_, _ = io.WriteString(hasher, quote(text)+toLower(text)+trimSpace(text)+strconv.FormatBool(isControl(character)))
	}
	return fmt.Sprintf("%x", hasher.Sum(nil))
}

func TestEveryCharacterIsTreatedAsInUnicode15(t *testing.T) {
	const expected = "b656f8b0588b699be8d4bbd55fc23d1c0cc38fb6f13a28200cc610413552e9a0"
	expectEqual(t, "package stable", hashEveryCharacter(Quote, ToLower, TrimSpace, IsControl), expected)
	if unicode.Version == "15.0.0" {
		expectEqual(t, "the standard library", hashEveryCharacter(strconv.Quote, strings.ToLower, strings.TrimSpace, unicode.IsControl), expected)
	}
}

func TestTextMatchesTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pieces := []string{"[", "]", ":", ":", "i", "I", "İ", "ı", "N", "\xff", "\xe2\x82", "\ufffd", "é", "\x7f", " ", "\u00a0", `"`, "\U0001F600"}
	for range 50_000 {
		text := ""
		for range random.IntN(7) {
			text += pieces[random.IntN(1+random.IntN(len(pieces)))]
		}
		const format = "%q %.3q %s %.2x %5s %d"
		expectEqual(t, text, Sprintf(format, text, text, text, text, text, 7), fmt.Sprintf(format, text, text, text, text, text, 7))
		expectEqual(t, text, ToLower(text), strings.ToLower(text))
		expectEqual(t, text, TrimSpace(text), strings.TrimSpace(text))
		expectEqual(t, text, EqualFoldASCII(text, "in"), strings.EqualFold(text, "in"))
		_, port, err := net.SplitHostPort(text)
		expectEqual(t, text, IsHostPort(text), err == nil && port != "")
		durationMs := random.Int64N(5000) * []int64{1, 100, 1000, 60_000}[random.IntN(4)]
		expectEqual(t, durationMs, FormatDuration(durationMs), (time.Duration(durationMs) * time.Millisecond).String())
	}
}

func TestErrorfEscapesNewerCharactersAndWraps(t *testing.T) {
	err := Errorf("%q: %w", "a\U0001FAE9", io.EOF)
	expectEqual(t, "Error", err.Error(), `"a\U0001fae9": EOF`)
	expectEqual(t, "errors.Is", errors.Is(err, io.EOF), true)
}
