package overlay

import (
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// The resolver returns a name of a network only if it knows that the task's earlier networks lack that name. The worker fetches that
// fact in advance for the names of small networks, so that they resolve without the agent and without a quorum.

// listPrecedingNames returns each name of a small scope of attachments, as a selection of each large scope that precedes it.
// The names of guests, which another tenant chooses, are last.
func listPrecedingNames(attachments []*Attachment, view discovery.View) []directory.Selection {
	isLarge := func(scope string) bool {
		whole := directory.Selection{Scope: scope}
		return whole.IsTooLarge(view[whole])
	}
	var scopePairs [][2]string
	for _, attachment := range attachments {
		scopes := attachment.listFollowedScopes(view)
		for index, earlier := range scopes {
			for _, later := range scopes[index+1:] {
				if isLarge(earlier) && !isLarge(later) {
					scopePairs = append(scopePairs, [2]string{earlier, later})
				}
			}
		}
	}
	// The order is independent of that of attachments, so that the subscriptions are stable at their limit.
	slices.SortFunc(scopePairs, func(left, right [2]string) int { return slices.Compare(left[:], right[:]) })
	var memberNames, guestNames []directory.Selection
	for _, pair := range slices.Compact(scopePairs) {
		_, isGuestScope := directory.ParseScope(pair[1])
		names := lo.Ternary(isGuestScope, &guestNames, &memberNames)
		for leaf := range view[directory.Selection{Scope: pair[1]}].ListLeaves() {
			if leaf.Key != directory.InternalName && leaf.Key != directory.GuestsName && directory.CanHaveName(pair[0], leaf.Key) {
				*names = append(*names, directory.Selection{Scope: pair[0], Name: leaf.Key})
			}
		}
	}
	return append(memberNames, guestNames...)
}
