package state

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestPagesWithEncodedTasksEqualThoseWithMessages(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddWorker("w1"), buildDeploy("web", 9), buildDeploy("other", 2))
	c.settleTasks()
	c.applyOperations(buildScale("web", 6))
	var tasks EncodedTasks
	for _, query := range []*api.Query{
		{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: "web", Limit: 4},
		{Kind: api.QueryKind_QUERY_KIND_TASKS, Limit: 4, IncludeStoppedTasks: true},
		{Kind: api.QueryKind_QUERY_KIND_TASKS, Limit: 4, Worker: "w0"},
	} {
		for isFirst := true; isFirst || len(query.PageToken) > 0; isFirst = false {
			expected := c.queryAs("root", query)
			require.Equal(t, api.Encode(expected), c.encodeQueryResult("root", query, &tasks))
			require.NotEmpty(t, tasks.Bytes())
			query.PageToken = expected.NextPageToken
		}
	}
}

// BenchmarkReadLargeService builds and hashes a page of 5,000 tasks on 2,000 workers.
func BenchmarkReadLargeService(b *testing.B) {
	c := newLargeCluster(b)
	c.applyOperations(buildDeploy("large", 5000))
	c.settleTasks()
	reader, query := deriveKey("root").Public(), &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: "large"}
	for _, tasks := range []*EncodedTasks{nil, {}} {
		b.Run(fmt.Sprint("encoded=", tasks != nil), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				result, _ := c.state.QueryWithEncodedTasks(&c.archive, reader, query, tasks)
				sha256.Sum256(api.Encode(result))
				if tasks != nil {
					sha256.Sum256(tasks.Bytes())
					tasks.Reset()
				}
			}
		})
	}
}
