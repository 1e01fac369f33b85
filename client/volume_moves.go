package client

import (
	"context"

	"github.com/quorate/quorate/api"
)

// CancelVolumeMove ends the move with data that includes an instance. Its tasks continue with the old copy. It needs feature level 5.
func (c *Client) CancelVolumeMove(ctx context.Context, volume string, instance uint32) Outcome {
	return c.MoveVolume(ctx, &api.MoveVolume{Volume: volume, Instance: instance, Cancel: true})
}

// PlanVolumeDrain returns the moves with data that take the numbered instances among instances off worker. A move does nothing
// if an earlier one has included its instance, so all can be passed to MoveVolume in turn.
func PlanVolumeDrain(instances []*api.VolumeInstanceInfo, worker string) (moves []*api.MoveVolume) {
	for _, instance := range instances {
		if current, _ := instance.SplitCopies(); instance.Number != 0 && current != nil && current.Worker == worker && !current.IsDetached {
			moves = append(moves, &api.MoveVolume{Volume: instance.Volume, Instance: instance.Number, FromWorker: worker})
		}
	}
	return moves
}
