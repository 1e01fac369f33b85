package progress

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
)

// ObserveMove follows the move with data of an instance, and fails if that is cancelled.
func ObserveMove(conn *app.Connection, volume string, number uint32) Observer {
	name := api.FormatInstanceName(volume, number)
	return observeInstances(conn, volume, name, func(result *api.QueryResult) (observation, error) {
		index := slices.IndexFunc(result.VolumeInstances, func(instance *api.VolumeInstanceInfo) bool { return instance.Number == number })
		if index < 0 {
			return observation{}, fmt.Errorf("the instance %s has been removed", name)
		}
		return describeMove(name, result.VolumeInstances[index])
	})
}

func describeMove(name string, instance *api.VolumeInstanceInfo) (observation, error) {
	const barSteps = 1000
	move := instance.Move
	switch current, _ := instance.SplitCopies(); {
	case move == nil && instance.MoveFailure != "":
		return observation{}, fmt.Errorf("the move of %s was cancelled, and it stays on worker %s: %s", name, current.GetWorker(), instance.MoveFailure)
	case move == nil:
		return observation{description: name + ": moved to " + current.GetWorker(), completed: barSteps, total: barSteps, done: true}, nil
	}
	fraction := min(float64(move.CopiedBytes)/float64(max(move.TotalBytes, 1)), 1)
	// A pass can take long without a visible change, so only a move that states an obstacle other than a job can time out.
	return observation{
		description: name + ": " + move.FormatProgress(), completed: uint32(fraction * barSteps), total: barSteps,
		remaining: 1, cause: move.Message, isJobActive: move.Message == "" || move.AwaitsJob,
	}, nil
}
