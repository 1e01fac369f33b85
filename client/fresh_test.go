package client

import (
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func isCertifiedRead(request *api.ClientRequest) bool {
	return request.Read != nil && !isPinned(request)
}

func TestFalseReadHeightNeitherStalesNorDelaysARead(t *testing.T) {
	for _, falseHeight := range []uint64{0, 1, 1 << 60} {
		runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
			f.update(func() { f.appendState("old") })
			f.update(func() { f.reportsReadHeights = true })
			c := f.dial()
			expectServices(t, c, "old")
			f.update(func() { f.appendState("new") })
			f.update(func() { f.lag[1] = 1 })
			f.setFilter(func(request *api.ClientRequest, response *api.ClientResponse) bool {
				if response.ReadHeight = falseHeight; response.Read != nil {
					setResult(request, response, &api.QueryResult{Code: api.ResultCode_RESULT_CODE_APPLIED})
				}
				return true
			}, 0)
			start := time.Now()
			for range 20 {
				expectServices(t, c, "old", "new")
			}
			if count := f.countRequests(isCertifiedRead); count != 0 || time.Since(start) >= certifiedReadDelay {
				t.Errorf("with false height %d, the reads took %v and asked for %d certificates", falseHeight, time.Since(start), count)
			}
		})
	}
}

func TestOneManagerCannotReportAChange(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		height := f.appendState("web")
		f.appendState("web")
		f.setFilter(filterReads(func(request *api.ClientRequest, response *api.ClientResponse) {
			response.Read.Certificate = f.epoch.Certify(certificate.Checkpoint{Height: height + 1}, 1, 2, 3)
			setResult(request, response, &api.QueryResult{Code: api.ResultCode_RESULT_CODE_APPLIED, Cluster: &api.ClusterInfo{CommandCount: 7}})
		}), 0)
		result, _, err := f.dial().WaitForChange(t.Context(), &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER}, height)
		if err != nil || result.Cluster.CommandCount != 0 {
			t.Fatalf("the wait gives %v with error %v, expected the true result", result, err)
		}
	})
}

func TestWatchSendsAnAgreedResultAtOnceAndThenThatOfTheHigherHeight(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() {
			f.appendState()
			f.appendState()
		})
		f.setFilter(dropAllButReadiness, 2, 3)
		// The true result is the height. Manager 0 claims that of height 2 for height 3.
		for index, changedHeight := range []uint64{3, 2} {
			f.setFilter(filterReads(func(request *api.ClientRequest, response *api.ClientResponse) {
				count := request.Read.PinnedHeight
				if request.Read.WaitForChange {
					count, response.Read.Certificate = 2, f.epoch.Certify(certificate.Checkpoint{Height: changedHeight}, 1, 2, 3)
				}
				setResult(request, response, &api.QueryResult{Code: api.ResultCode_RESULT_CODE_APPLIED, Cluster: &api.ClusterInfo{CommandCount: count}})
			}), index)
		}
		updates := f.dial().Watch(t.Context(), &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER}, 1)
		for expected := uint64(1); expected <= 3; expected++ {
			if update := <-updates; update.Result.GetCluster().GetCommandCount() != expected {
				t.Fatalf("the update is %v, expected the result of height %d", update, expected)
			}
		}
	})
}
