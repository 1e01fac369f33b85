package docker

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/quorate/quorate/internal/worker/driver/docker/execrelay"
)

// taskInputs holds the keeper that the exec processes of a task share, because its request lasts until the container exits.
type taskInputs struct {
	mutex  sync.Mutex
	keeper *execrelay.InputKeeper
	// cancelClose cancels the close of keeper at the task's exit.
	cancelClose func() bool
}

// ensureInputKeeper opens the keeper of t for its first exec process with input, and again after a restart of the engine.
func (d *Driver) ensureInputKeeper(ctx context.Context, t *task) (*execrelay.InputKeeper, error) {
	inputs := &t.inputs
	inputs.mutex.Lock()
	defer inputs.mutex.Unlock()
	if inputs.keeper != nil && inputs.keeper.IsActive() {
		return inputs.keeper, nil
	}
	dialed, err := d.dialEngine(ctx)
	if err != nil {
		return nil, err
	}
	deadline, _ := ctx.Deadline()
	if err := dialed.SetDeadline(deadline); err != nil {
		return nil, errors.Join(err, dialed.Close())
	}
	keeper, err := execrelay.OpenInputKeeper(dialed.(*net.UnixConn), "/v"+d.getEngine().ClientVersion()+"/containers/"+t.containerID+"/wait")
	if err != nil {
		return nil, fmt.Errorf("protect the input against a crash: %w", err)
	}
	if inputs.keeper != nil && inputs.cancelClose() {
		inputs.keeper.Close()
	}
	inputs.keeper, inputs.cancelClose = keeper, context.AfterFunc(t.ctx, keeper.Close)
	return keeper, nil
}
