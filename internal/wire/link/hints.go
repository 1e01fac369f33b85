package link

import (
	"maps"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/streampb"
)

// ConcentratorHints maps the address of a manager to those of its concentrators, so that the first dial of a starting agent
// need not go to the manager. A wrong hint costs only time.
type ConcentratorHints map[string][]string

// Set replaces the concentrators of the manager at managerAddress, and reports whether that has changed h.
func (h ConcentratorHints) Set(managerAddress string, addresses []string) (hasChanged bool) {
	addresses = limitAddresses(addresses)
	hasChanged = !slices.Equal(h[managerAddress], addresses)
	if h[managerAddress] = addresses; len(addresses) == 0 {
		delete(h, managerAddress)
	}
	return hasChanged
}

// Encode returns the hints for the members of managers as an encoded streampb.ConcentratorHints. It is empty if there are none.
func (h ConcentratorHints) Encode(managers []*api.Manager) []byte {
	message := &streampb.ConcentratorHints{}
	for _, address := range slices.Sorted(maps.Keys(h)) {
		if slices.ContainsFunc(managers, func(manager *api.Manager) bool { return manager.Address == address }) {
			message.Managers = append(message.Managers, &streampb.ManagerConcentrators{ManagerAddress: address, Addresses: h[address]})
		}
	}
	return api.Encode(message)
}

// DecodeConcentratorHints reverses Encode. It returns no hints for an invalid encoding, and never nil.
func DecodeConcentratorHints(encoded []byte) ConcentratorHints {
	hints, message := ConcentratorHints{}, &streampb.ConcentratorHints{}
	if api.DecodeBounded(encoded, message) == nil {
		for _, manager := range message.Managers {
			hints.Set(manager.ManagerAddress, manager.Addresses)
		}
	}
	return hints
}

// limitAddresses returns a copy of addresses without those beyond MaxConcentrators and MaxAddressBytes.
func limitAddresses(addresses []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses[:min(len(addresses), MaxConcentrators)]),
		func(address string) bool { return len(address) > MaxAddressBytes })
}
