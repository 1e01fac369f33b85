package flagvalue

import (
	"testing"
	"time"
)

func TestParseSince(t *testing.T) {
	expected := time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC)
	for _, text := range []string{"1h", "1798848000", "2027-01-02", "2027-01-02T00:00", "2027-01-02T02:00:00.0+02:00"} {
		if actual, err := ParseSince(text, expected.Add(time.Hour)); err != nil || !actual.Equal(expected) {
			t.Errorf("parseSince(%q) = %v, %v, expected %v", text, actual, err, expected)
		}
	}
}
