package store

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/internal/wire/directory"
)

// An attachment is a whole network, or the name of an ingress port. During an update, the tasks of a service can have
// different ones.

// listEndpointAttachments returns the attachments under which the tasks of template are endpoints.
func (currentRules) listEndpointAttachments(template *Template) []directory.Selection {
	return template.attachments
}

func getAttachment(name directory.Selection) directory.Selection {
	if name.IsNetwork() {
		name.Name = ""
	}
	return name
}

func compareSelections(a, b directory.Selection) int {
	return cmp.Or(cmp.Compare(a.Scope, b.Scope), cmp.Compare(a.Name, b.Name))
}

// sortSelections sorts selections in place, and returns the distinct ones.
func sortSelections(selections []directory.Selection) []directory.Selection {
	slices.SortStableFunc(selections, compareSelections)
	return slices.Compact(selections)
}

func containsSelection(sorted []directory.Selection, selection directory.Selection) bool {
	_, found := slices.BinarySearchFunc(sorted, selection, compareSelections)
	return found
}

// partitionSelections divides selections by whether sorted contains them.
func partitionSelections(selections, sorted []directory.Selection) (contained, others []directory.Selection) {
	for _, selection := range selections {
		if containsSelection(sorted, selection) {
			contained = append(contained, selection)
		} else {
			others = append(others, selection)
		}
	}
	return contained, others
}

// listAttachments returns the sorted attachments of the tasks of t.
func (t *Template) listAttachments() (attachments []directory.Selection) {
	for _, network := range t.Spec.GetNetworks() {
		attachments = append(attachments, directory.Selection{Scope: getOwnScope(network)})
	}
	for _, port := range listIngressPorts(t.Spec) {
		attachments = append(attachments, directory.Selection{Scope: directory.IngressScope, Name: directory.FormatIngressName(port)})
	}
	return sortSelections(attachments)
}

// attachmentSet holds sorted attachments that have the same endpoints.
type attachmentSet struct {
	attachments []directory.Selection
	endpoints   endpointGroups
}

// serviceEndpoints holds the endpoints of a service in disjoint sets, usually one. Versions of a store share the slice,
// so each change replaces it.
type serviceEndpoints []attachmentSet

// setEndpoint stores the encoded endpoint of the task with key for the sorted attachments. A nil value deletes it. It
// returns the number of sets that it has written.
func (e *serviceEndpoints) setEndpoint(attachments []directory.Selection, key string, value []byte) (writeCount int) {
	next := make(serviceEndpoints, 0, len(*e))
	addWritten := func(written []directory.Selection, endpoints endpointGroups) {
		if len(written) == 0 {
			return
		}
		writeCount++
		if endpoints.setEndpoint(key, value); endpoints.countEndpoints() > 0 {
			next = append(next, attachmentSet{written, endpoints})
		}
	}
	for _, set := range *e {
		if slices.Equal(set.attachments, attachments) {
			addWritten(attachments, set.endpoints)
			attachments = nil
			continue
		}
		written, others := partitionSelections(set.attachments, attachments)
		if len(others) > 0 {
			next = append(next, attachmentSet{others, set.endpoints})
		}
		if addWritten(written, set.endpoints); len(written) > 0 {
			_, attachments = partitionSelections(attachments, written)
		}
	}
	addWritten(attachments, endpointGroups{})
	*e = next
	return writeCount
}

// regroupEndpoints applies endpointGroups.regroupEndpoints to each set.
func (e *serviceEndpoints) regroupEndpoints(mayDivide bool) {
	*e = slices.Clone(*e)
	for index := range *e {
		(*e)[index].endpoints.regroupEndpoints(mayDivide)
	}
}

// findEndpoints returns the endpoints of attachment, which may be none.
func (e *serviceEndpoints) findEndpoints(attachment directory.Selection) endpointGroups {
	for _, set := range *e {
		if containsSelection(set.attachments, attachment) {
			return set.endpoints
		}
	}
	return endpointGroups{}
}

// Seal hashes the endpoints, in the block at height. It merges the sets that have the same, so that the sets at the end
// of a block depend only on the tasks, and not on their history.
func (e *serviceEndpoints) Seal(height uint64) {
	for _, set := range *e {
		set.endpoints.Seal(height)
	}
	if len(*e) < 2 {
		return
	}
	var merged serviceEndpoints
	for _, set := range *e {
		index := slices.IndexFunc(merged, func(other attachmentSet) bool { return other.endpoints.hasSameHashes(&set.endpoints) })
		if index < 0 {
			merged = append(merged, set)
		} else {
			merged[index].attachments = sortSelections(slices.Concat(merged[index].attachments, set.attachments))
		}
	}
	*e = merged
}
