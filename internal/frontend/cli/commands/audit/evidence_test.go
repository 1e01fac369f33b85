package audit

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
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
		expected membershipStatus
	}{
		{[]string{"abcd"}, membershipCurrent},
		{[]string{"abcd", "aecd"}, membershipCurrent},
		{[]string{"abcd", "ebcd"}, membershipReplaced},
		{[]string{"abcd", "ebcd", "abcd"}, membershipReplaced},
		{[]string{"abcd", "abcd"}, membershipUnknown},
		{[]string{"abcd", "abcd", "aecd"}, membershipUnknown},
		{[]string{"abcd", "abcd", "ebcd"}, membershipReplaced},
	} {
		if status := findMembershipStatus(lists.Map(test.sets, buildSet), 0); status != test.expected {
			t.Errorf("sets %v: manager a is %q, expected %q", test.sets, status, test.expected)
		}
	}
}
