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
			f.update(func() { f.tellsReadHeights = true })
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
