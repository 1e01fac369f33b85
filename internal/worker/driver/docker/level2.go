package docker

import (
	"context"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"
)

// level2RecordVersion is that of the containers that the release of feature level 2 has put on a bridge of the engine.
const level2RecordVersion = 1

// completeLevel2Record adds what that release left to the engine, and the router now does.
func completeLevel2Record(r *record, summary container.Summary) {
	if r.FormatVersion != level2RecordVersion || r.Attachment == nil {
		return
	}
	r.Attachment.IsOfEngine = true
	r.Attachment.HostPorts = append(r.Attachment.HostPorts, listEnginePorts(summary)...)
}

// removeLevel2Bridge does nothing while a container uses the bridge. After any other failure, the next Open retries.
func (d *Driver) removeLevel2Bridge(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	listed, _ := d.getEngine().NetworkList(
		ctx,
		client.NetworkListOptions{Filters: client.Filters{}.Add("label", ownerLabel+"="+d.owner)},
	)
	for _, bridge := range listed.Items {
		_, _ = d.getEngine().NetworkRemove(ctx, bridge.ID, client.NetworkRemoveOptions{})
	}
}
