package worker

import (
	"context"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// reportUnservedPorts sends each change of the driver's unserved ports to the managers at once, so that it precedes the end of the
// wait for a deploy. A new stream gets the list within a heartbeat interval.
func (a *Agent) reportUnservedPorts(ctx context.Context, reporter driver.PortReporter) {
	var sent [certificate.ManagerCount]struct {
		stream *managerStream
		list   *workerpb.UnservedPorts
	}
	for ctx.Err() == nil {
		ports, changed := reporter.ListUnservedPorts()
		list := &workerpb.UnservedPorts{Ports: ports[:min(len(ports), workerpb.MaxUnservedPorts)]}
		a.mutex.Lock()
		for index, s := range a.streams {
			last := &sent[index]
			if last.stream != s {
				last.stream, last.list = s, &workerpb.UnservedPorts{}
			}
			if s != nil && !list.EqualVT(last.list) {
				last.list = list
				s.stream.Send(&workerpb.WorkerRequest{UnservedPorts: list})
			}
		}
		a.mutex.Unlock()
		var streamCheck <-chan time.Time
		if len(ports) > 0 {
			streamCheck = time.After(streampb.HeartbeatInterval)
		}
		select {
		case <-changed:
		case <-streamCheck:
		case <-ctx.Done():
		}
	}
}
