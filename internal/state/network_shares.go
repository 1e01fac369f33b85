package state

import (
	"cmp"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
)

// MaxNetworkShares is the most shares that a cluster can have.
const MaxNetworkShares = 1024

// The invariant of this file: a share covers every guest attachment that a service runs or may start. The attachment itself
// records that it is a guest's, so the directory and the workers need only the task spec.

func defineShareOperations() []operationDefinition[*api.Operation] {
	return []operationDefinition[*api.Operation]{
		defineOperation((*api.Operation).GetShareNetwork, operationDefinition[*api.NetworkShare]{
			action: "network.share", featureLevel: 5, role: roleAdmin, class: eventClassAccess, flags: flagScansState,
			getTarget: (*api.NetworkShare).GetNetwork,
			apply:     (*State).shareNetwork,
			summarize: func(share *api.NetworkShare) string {
				return "prefix " + share.Prefix + ", hosts " + cmp.Or(strings.Join(share.Hosts, " "), "none")
			},
		}),
		defineOperation((*api.Operation).GetUnshareNetwork, operationDefinition[*api.UnshareNetwork]{
			action: "network.unshare", featureLevel: 5, role: roleAdmin, class: eventClassAccess, flags: flagScansState,
			getTarget: (*api.UnshareNetwork).GetNetwork,
			apply:     (*State).unshareNetwork,
			summarize: func(unshare *api.UnshareNetwork) string { return "prefix " + unshare.Prefix },
		}),
	}
}

func (s *State) shareNetwork(r *request, requested *api.NetworkShare) error {
	const conflict = api.ResultCode_RESULT_CODE_CONFLICT
	share, err := spec.NormalizeShare(requested)
	if err != nil {
		return err
	}
	key := query.EncodeShareKey(share.Network, share.Prefix)
	if !s.networkShares.Has(key) {
		if s.networkShares.Len() >= MaxNetworkShares {
			return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "the cluster has %d network shares, which is the limit", MaxNetworkShares)
		}
		worker, cost := s.Fleet().FindWorkerWithoutGuests()
		if r.scanCost += cost; worker != "" {
			return rejection.New(conflict, "the agent of worker %q cannot isolate guests; upgrade it or remove the worker", worker)
		}
	}
	for other := range s.Fleet().ListShares(share.Network) {
		if r.scanCost++; other.Prefix == share.Prefix {
			continue
		}
		if err := spec.CheckSharesDisjoint(share, other); err != nil {
			return &rejection.Error{Code: conflict, Message: err.Error()}
		}
	}
	s.networkShares.Set(key, share)
	s.getStore().HasNetworkShares = true
	return nil
}

func (s *State) unshareNetwork(r *request, unshare *api.UnshareNetwork) error {
	key := query.EncodeShareKey(unshare.Network, unshare.Prefix)
	share, found := s.networkShares.Get(key)
	if !found {
		return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "network %.64q is not shared with prefix %.64q", unshare.Network, unshare.Prefix)
	}
	guest, cost := s.Fleet().FindGuest(share)
	if r.scanCost += cost; guest != "" {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"service %q is still a guest of network %q, or a failed update could make it one again; update or remove the service first", guest, share.Network)
	}
	s.networkShares.Delete(key)
	s.getStore().HasNetworkShares = s.networkShares.Len() > 0
	return nil
}

// markGuests returns deploy, or a copy whose spec has the guest attachments that the shares give it.
func (s *State) markGuests(deploy *api.DeployService) *api.DeployService {
	marked := spec.MarkGuests(deploy.GetSpec(), s.Fleet().FindShare)
	if marked != deploy.GetSpec() {
		deploy = deploy.CloneVT()
		deploy.Spec = marked
	}
	return deploy
}

// checkShares rejects a stored spec that a rollback or a restore uses after its share was deleted.
func (s *State) checkShares(produced *api.ServiceSpec) error {
	for _, attachment := range produced.GetTask().GetNetworks() {
		if attachment.GetGuest() && s.Fleet().FindShare(attachment.GetName(), produced.GetName()) == nil {
			return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED,
				"network %q is no longer shared with service %q: an administrator can run quorate network share", attachment.GetName(), produced.GetName())
		}
	}
	return nil
}

// warnOfRejectedLabels records why a proxy will not route to the guest that a deploy has produced.
func (a specAdmission) warnOfRejectedLabels(produced *api.ServiceSpec) {
	if warning := spec.DescribeRejectedLabels(produced, a.state.Fleet().FindShare); len(warning) > 0 {
		a.request.addEvent(eventClassWorkload, "service.labels-rejected", produced.GetName(), warning[0])
	}
}

// queryNetworkShares lists the shares that have a network or a service in scope.
func (s *State) queryNetworkShares(scope spec.Scope, request *api.Query, result *api.QueryResult) {
	result.NetworkShares, result.NextPageToken = fillPage(func(yield func(string, *api.NetworkShare) bool) {
		for key, share := range s.networkShares.Ascend(string(request.PageToken)) {
			isVisible := scope.Covers(share.Network) || scope.Covers(share.Prefix) || spec.Scope{Prefix: share.Prefix}.Covers(scope.Prefix)
			if isVisible && !yield(key, share) {
				return
			}
		}
	}, request.Limit)
}

// loadNetworkShares checks the rows of a snapshot, and tells the store of them.
func (s *State) loadNetworkShares() error {
	s.getStore().HasNetworkShares = s.networkShares.Len() > 0
	for key, share := range s.networkShares.All() {
		if normalized, err := spec.NormalizeShare(share); err != nil || !normalized.EqualVT(share) || key != query.EncodeShareKey(share.Network, share.Prefix) {
			return stable.Errorf("the network share %.128q is malformed", key)
		}
	}
	return nil
}
