package cli

import (
	"testing"

	"github.com/quorate/quorate/api"
)

func TestEvidenceSaysWhetherItsFaultySignerIsStillAManager(t *testing.T) {
	buildSet := func(names string) *api.ManagerSet {
		set := &api.ManagerSet{}
		for _, name := range names {
			set.Managers = append(set.Managers, &api.Manager{Name: string(name), Address: string(name) + ":1"})
		}
		return set
	}
	for _, test := range []struct {
		sets     []string
		expected faultySignerStanding
	}{
		{[]string{"abcd"}, standingCurrent},
		{[]string{"abcd", "aecd"}, standingCurrent},
		{[]string{"abcd", "ebcd"}, standingReplaced},
		{[]string{"abcd", "ebcd", "abcd"}, standingReplaced},
		{[]string{"abcd", "abcd"}, standingUnknown},
		{[]string{"abcd", "abcd", "aecd"}, standingUnknown},
		{[]string{"abcd", "abcd", "ebcd"}, standingReplaced},
	} {
		if standing := findStanding(mapItems(test.sets, buildSet), 0); standing != test.expected {
			t.Errorf("sets %v: manager a is %q, expected %q", test.sets, standing, test.expected)
		}
	}
}
