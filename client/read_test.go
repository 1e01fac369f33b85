package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

func expectServices(t *testing.T, c *Client, expected ...string) {
	t.Helper()
	services, err := c.ListServices(t.Context(), "")
	if names := listNames(services); err != nil || !slices.Equal(names, expected) {
		t.Fatalf("the read gives %v with error %v, expected %v", names, err, expected)
	}
}

// filterReads applies change to the replies to reads.
func filterReads(change func(*api.ClientRequest, *api.ClientResponse)) responseFilter {
	return func(request *api.ClientRequest, response *api.ClientResponse) bool {
		if request.Read != nil {
			change(request, response)
		}
		return true
	}
}

func isPinned(request *api.ClientRequest) bool { return request.Read.GetPinnedHeight() != 0 }

// The faulty manager takes every index. At every other index in turn is an honest manager that lags, because it gets no blocks.
func TestReadsAndReceiptsSurviveFaultyManagerAndStarvedManager(t *testing.T) {
	forged := &api.QueryResult{Code: api.ResultCode_RESULT_CODE_APPLIED, Services: []*api.ServiceInfo{{Spec: &api.ServiceSpec{Name: "forged"}}}}
	behaviors := map[string]func(f *fakeCluster, request *api.ClientRequest, response *api.ClientResponse){
		"no response": nil,
		"error":       func(_ *fakeCluster, _ *api.ClientRequest, response *api.ClientResponse) { response.Error = "busy" },
		"empty":       func(_ *fakeCluster, _ *api.ClientRequest, response *api.ClientResponse) { response.Read = nil },
		"forged result": func(_ *fakeCluster, request *api.ClientRequest, response *api.ClientResponse) {
			setResult(request, response, forged)
		},
		"true digest, forged result": func(_ *fakeCluster, _ *api.ClientRequest, response *api.ClientResponse) {
			response.Read.Result = api.Encode(forged)
		},
		"endless pages": func(_ *fakeCluster, request *api.ClientRequest, response *api.ClientResponse) {
			setResult(request, response, &api.QueryResult{Code: api.ResultCode_RESULT_CODE_APPLIED, NextPageToken: []byte{0}})
		},
		"stale result, fresh certificate": func(f *fakeCluster, request *api.ClientRequest, response *api.ClientResponse) {
			setResult(request, response, f.evaluateQuery(request.Read.Query, uint64(len(f.states)-2)))
		},
		"stale result and certificate": func(f *fakeCluster, request *api.ClientRequest, response *api.ClientResponse) {
			height := uint64(len(f.states) - 2)
			response.Read.Certificate = f.epoch.Certify(certificate.Checkpoint{Height: height}, 0, 1, 2)
			setResult(request, response, f.evaluateQuery(request.Read.Query, height))
		},
		"uncertified height": func(f *fakeCluster, _ *api.ClientRequest, response *api.ClientResponse) {
			response.Read.Certificate = f.epoch.Certify(certificate.Checkpoint{Height: 1 << 60}, 0, 1)
		},
		"uncertified reconfiguration": func(f *fakeCluster, _ *api.ClientRequest, response *api.ClientResponse) {
			response.Read.Certificate = f.epoch.Certify(certificate.Checkpoint{NextManagersHash: certificate.Hash{1}}, 0, 1)
		},
	}
	for name, behavior := range behaviors {
		for position := range 16 {
			faulty, starved := position/4, position%4
			t.Run(fmt.Sprintf("%s/faulty %d/starved %d", name, faulty, starved), func(t *testing.T) {
				runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
					f.setFilter(func(request *api.ClientRequest, response *api.ClientResponse) bool {
						if request.Read != nil && behavior != nil {
							behavior(f, request, response)
							return true
						}
						return response.Readiness != nil
					}, faulty)
					f.update(func() { f.lag[starved] = 1 })
					c, startedAt := f.dial(), time.Now()
					var expected []string
					for _, name := range []string{"a", "b", "c", "d", "e"} {
						expectStatus(t, c.ScaleService(t.Context(), name, 1), StatusApplied)
						expected = append(expected, name)
						expectServices(t, c, expected...)
					}
					if elapsed := time.Since(startedAt); elapsed > 100*time.Millisecond {
						t.Errorf("the faulty manager delayed the reads by %s", elapsed)
					}
				})
			})
		}
	}
}

func TestReadTransfersOneBodyAndNeedsNoSecondRoundForEqualDigests(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() {
			f.appendState("a")
			f.appendState()
			f.appendState()
			f.lag = [4]int{0, 1, 2, 0}
		})
		f.stopManagers(3)
		expectServices(t, f.dial(), "a")
		bodyCount := f.countRequests(func(request *api.ClientRequest) bool { return !request.Read.DigestOnly })
		if pinnedCount := f.countRequests(isPinned); pinnedCount != 0 || bodyCount != 1 {
			t.Errorf("the read made %d pinned requests and asked for %d bodies", pinnedCount, bodyCount)
		}
	})
}

func TestPagesAreOfOneHeight(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() { f.appendState("a", "b", "c", "d", "e") })
		c := f.dial()
		limited, _, err := c.Read(t.Context(), &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Limit: 3})
		if names := listNames(limited.GetServices()); err != nil || !slices.Equal(names, []string{"a", "b", "c"}) {
			t.Errorf("a limit of 3 gives %v with error %v", names, err)
		}
		synctest.Wait()
		f.setFilter(filterReads(func(request *api.ClientRequest, _ *api.ClientResponse) {
			if isPinned(request) {
				f.appendState("later")
			}
		}), 0, 1, 2, 3)
		expectServices(t, c, "a", "b", "c", "d", "e")
	})
}

// Two honest managers have not yet seen the newest commit. The faulty manager shows its certificate with their result.
func TestThreeEqualDigestsDoNotPinTheNextPage(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.stopManagers(3)
		f.update(func() {
			f.appendState("a", "b", "c")
			height := f.appendState("d")
			f.states[height], f.lag = f.states[height][1:], [4]int{0, 1, 1}
		})
		f.setFilter(filterReads(func(request *api.ClientRequest, response *api.ClientResponse) {
			setResult(request, response, f.evaluateQuery(request.Read.Query, uint64(len(f.states)-2)))
		}), 0)
		expectServices(t, f.dial(), "b", "c", "d")
	})
}

func TestReadRestartsWhenItsHeightIsDiscarded(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		var discarded uint64
		f.update(func() { discarded = f.appendState("a", "b", "c") })
		f.setFilter(filterReads(func(request *api.ClientRequest, response *api.ClientResponse) {
			if request.Read.PinnedHeight == discarded {
				f.appendState()
				response.Error = "discarded"
			}
		}), 0, 1, 2, 3)
		expectServices(t, f.dial(), "a", "b", "c")
	})
}

func TestReadWithTwoManagersIsRefused(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.stopManagers(0)
		f.setFilter(dropAllButReadiness, 1)
		c := f.dial()
		_, err := c.ListServices(t.Context(), "")
		if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "m0:1: connection refused") || !strings.Contains(err.Error(), "m1:1: no response") {
			t.Errorf("the read gives %v", err)
		}
		time.AfterFunc(2*time.Second, func() { f.startManagers(0) })
		if _, err := c.ListWorkers(t.Context()); GetResultCode(err) != api.ResultCode_RESULT_CODE_PERMISSION_DENIED {
			t.Errorf("a denied read gives %v", err)
		}
	})
}

// A client of the old epoch reaches only the faulty manager, the retired manager and a cut-off honest manager. The honest one has
// voted for the reconfiguration, so its read wait ends only on a checkpoint that names the next set.
func TestReadNeverReturnsTheStateOfAnEndedEpoch(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		old, c := f.epoch, f.dial()
		expectServices(t, c)
		synctest.Wait()
		f.stopManagers(3)
		next := old.Replace(t, 0, 2)
		f.setFilter(filterReads(func(_ *api.ClientRequest, response *api.ClientResponse) {
			response.Read.Certificate = next.Trust.ListReconfigurationsSince(1)[0].Certificate
		}), 2)
		if _, err := c.ListServices(t.Context(), ""); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "epoch 1 has ended") {
			t.Fatalf("the read gives %v", err)
		}
		// Three replies without that checkpoint no longer count either.
		f.setFilter(nil, 2)
		if _, err := c.ListServices(t.Context(), ""); !errors.Is(err, ErrRefused) {
			t.Fatalf("the second read gives %v", err)
		}
		f.update(func() {
			f.epoch = next
			f.appendState("new")
		})
		f.startManagers(0, 3)
		f.network.Listen(next.GetAddress(1), next.SigningKeys[1].Public(), func(stream transport.Stream) {
			_ = link.Accept(stream, next.Trust, func() error { return errors.New("busy") })
		})
		f.startManagers(2)
		expectServices(t, c, "new")
	})
}

func TestReadRejectsCertificatesOfRetiredSet(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		retired := f.epoch
		f.replaceManager(0)
		f.setFilter(filterReads(func(_ *api.ClientRequest, response *api.ClientResponse) {
			response.Read.Certificate = retired.Certify(certificate.Checkpoint{Height: 1 << 60}, 0, 1, 2)
		}), 1)
		f.update(func() { f.appendState("a", "b", "c") })
		expectServices(t, f.dial(), "a", "b", "c")
	})
}

func TestFaultyAndLaggingManagersCannotDetermineARead(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.stopManagers(2, 3)
		f.update(func() {
			f.appendState("a")
			f.appendState("b")
			f.lag = [4]int{1, 1}
		})
		time.AfterFunc(2*time.Second, func() { f.startManagers(2) })
		expectServices(t, f.dial(), "a", "b")
	})
}

func TestForgedResultOfTheOnlyCurrentManagerIsRefused(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.stopManagers(3)
		f.update(func() {
			f.appendState("a")
			f.appendState("b")
			f.lag = [4]int{0, 1, 1}
		})
		f.setFilter(filterReads(func(request *api.ClientRequest, response *api.ClientResponse) {
			setResult(request, response, &api.QueryResult{Code: api.ResultCode_RESULT_CODE_APPLIED})
		}), 0)
		expectServices(t, f.dial(), "a", "b")
	})
}

func TestEventFilterThatLevel1IgnoresIsAnError(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.setFilter(filterReads(func(request *api.ClientRequest, response *api.ClientResponse) {
			setResult(request, response, &api.QueryResult{Code: api.ResultCode_RESULT_CODE_APPLIED, Events: []*api.Event{{Number: 1, Signer: "bob"}}})
		}), 0, 1, 2, 3)
		c := f.dial()
		for query, expected := range map[*api.Query]api.ResultCode{
			{Signer: "alice"}: api.ResultCode_RESULT_CODE_INVALID,
			{Service: "web"}:  api.ResultCode_RESULT_CODE_UNSPECIFIED,
		} {
			var codes []api.ResultCode
			for _, err := range c.ListEvents(t.Context(), query) {
				codes = append(codes, GetResultCode(err))
			}
			if len(codes) != 1 || codes[0] != expected {
				t.Errorf("%v gives the codes %v, expected %v", query, codes, expected)
			}
		}
	})
}
