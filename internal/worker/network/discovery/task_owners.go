package discovery

import (
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

// TaskNames holds the selections that directory.ParseTaskName accepts, by scope.
type TaskNames map[string]map[directory.TaskReference]directory.Selection

// NewTaskNames ignores the other names in selections.
func NewTaskNames(selections []directory.Selection) TaskNames {
	names := TaskNames{}
	for _, selection := range selections {
		if reference, isValid := directory.ParseTaskName(selection.Name); isValid {
			if names[selection.Scope] == nil {
				names[selection.Scope] = map[directory.TaskReference]directory.Selection{}
			}
			names[selection.Scope][reference] = selection
		}
	}
	return names
}

// ListOwnedNames returns those whose task or service is in services, the content of owner.
func (n TaskNames) ListOwnedNames(owner directory.Selection, services *directory.Node) (owned []directory.Selection) {
	if owner.Name == "" || n[owner.Scope] == nil {
		return nil
	}
	for service := range services.ListLeaves() {
		if serviceID := directory.DecodeServiceID(service.Key); serviceID != directory.HostsID {
			if name, found := n[owner.Scope][directory.NewServiceReference(serviceID)]; found {
				owned = append(owned, name)
			}
		}
		for leaf := range service.Nested.ListLeaves() {
			var endpoint workerpb.DirectoryEndpoint
			if endpoint.UnmarshalVT(leaf.Value) != nil || endpoint.Address == 0 {
				continue
			}
			for _, reference := range []directory.TaskReference{{ID: directory.DecodeID(leaf.Key)}, {Address: endpoint.Address}} {
				if name, found := n[owner.Scope][reference]; found {
					owned = append(owned, name)
				}
			}
		}
	}
	return owned
}

// adoptTaskOwner takes a proof of owner at position, for which the mirror has no subscription. If the proof has the tasks of
// some of names, owner replaces their subscriptions.
func (m *Mirror) adoptTaskOwner(
	names TaskNames, owner directory.Query, rootHash certificate.Hash, proof []byte, position guard.Position,
) (isAdopted bool) {
	if names[owner.Scope] == nil {
		return false
	}
	root, err := owner.Verify(rootHash, proof, nil)
	if err != nil {
		// The proof may refer to the copy of a subscription that has ended.
		return false
	}
	for _, name := range names.ListOwnedNames(owner.Selection, owner.FindContent(root)) {
		held := m.subscriptions[name]
		// The position of a copy can be far behind m.newest.
		if held != nil && !position.IsBefore(held.position) && (held.root == nil || position == m.newest) {
			delete(m.subscriptions, name)
			m.subscriptions[owner.Selection], isAdopted = &subscription{root: root, content: owner.FindContent(root), position: position}, true
		}
	}
	return isAdopted
}
