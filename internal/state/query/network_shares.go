package query

import (
	"iter"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/state/table"
)

// NetworkShares holds the shares by EncodeShareKey.
type NetworkShares = table.Table[string, *api.NetworkShare]

// EncodeShareKey returns the key of a share, which sorts by network and then by prefix.
func EncodeShareKey(network, prefix string) string { return network + " " + prefix }

// WithShares gives q the shares that belong to its version of the store, and returns q.
func (q *Reader) WithShares(shares *NetworkShares) *Reader {
	q.shares = shares
	return q
}

// FindShare implements spec.ShareFinder. The prefixes of one network's shares do not overlap.
func (q *Reader) FindShare(network, service string) *api.NetworkShare {
	if q.shares == nil || q.shares.Len() == 0 || len(network) > spec.MaxNameLength || len(service) > spec.MaxNameLength {
		return nil
	}
	key := EncodeShareKey(network, service)
	for length := 1; length <= len(service); length++ {
		if !(spec.Scope{Prefix: service[:length]}).Covers(service) {
			continue
		}
		if share, found := q.shares.Get(key[:len(key)-len(service)+length]); found {
			return share
		}
	}
	return nil
}

// ListShares iterates over the shares of network.
func (q *Reader) ListShares(network string) iter.Seq[*api.NetworkShare] {
	return func(yield func(*api.NetworkShare) bool) {
		for _, share := range q.shares.Ascend(EncodeShareKey(network, "")) {
			if share.Network != network || !yield(share) {
				return
			}
		}
	}
}

// FindGuest returns a service under share that runs as a guest, or may start as one without a further command, or else "".
// cost is in the unit of store.RowsPerScanCost rows.
func (q *Reader) FindGuest(share *api.NetworkShare) (service string, cost int) {
	rowCount := 0
	for name := range q.store.ServicesByName.Ascend(share.Prefix) {
		if !strings.HasPrefix(name, share.Prefix) {
			break
		}
		for _, task := range q.ListActiveTaskSpecs(name) {
			rowCount += 1 + len(task.GetNetworks())
			if spec.IsGuestOf(task, share.Network) && (spec.Scope{Prefix: share.Prefix}).Covers(name) {
				return name, rowCount / store.RowsPerScanCost
			}
		}
	}
	return "", rowCount / store.RowsPerScanCost
}

// FindWorkerWithoutGuests returns a container worker whose agent is of a release that takes a guest for a full member, or "".
func (q *Reader) FindWorkerWithoutGuests() (worker string, cost int) {
	cost = q.CountWorkers() / store.RowsPerScanCost
	for _, w := range q.store.Workers.Ascend(0) {
		if w.HasOutdatedAgent() {
			return w.Spec.GetName(), cost
		}
	}
	return "", cost
}
