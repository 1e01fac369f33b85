package client

import "github.com/quorate/quorate/api"

// checkLevel1EventFilters fails if events come from a cluster at feature level 1, which has ignored a filter of query.
func checkLevel1EventFilters(query *api.Query, events []*api.Event) error {
	needsLevel2 := query.BeforeEvent != 0 || query.SinceMs != 0 || query.UntilMs != 0 || query.Signer != "" || query.Action != "" ||
		query.Change != "" || query.Stream != 0 || query.FromOldest && query.Limit < api.MaxQueryEvents
	if needsLevel2 && len(events) > 0 && events[0].Stream == api.EventStream_EVENT_STREAM_UNSPECIFIED {
		return &RejectedError{Code: api.ResultCode_RESULT_CODE_INVALID, Message: "at feature level 1, events have only the filters service, worker and command"}
	}
	return nil
}
