package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
)

// ManagerReport is what one manager says of itself.
type ManagerReport struct {
	Index int
	// Manager is the certified identity, which the caller must not modify.
	Manager *api.Manager
	// Status is the manager's own claim, and may be false. Only its evidence can be verified. It is nil if Err is set.
	Status *api.ManagerStatus
	// Err says why the manager gave no status.
	Err error
}

// GetManagerStatuses asks each manager of the current set for its status, and waits at most 2 s. It needs no quorum.
func (c *Client) GetManagerStatuses(ctx context.Context) []ManagerReport {
	ctx, cancel := context.WithTimeoutCause(ctx, statusTimeout, errReadyTimeout)
	defer cancel()
	for {
		current := c.getEpoch()
		reports := make([]ManagerReport, certificate.ManagerCount)
		var group sync.WaitGroup
		for index, manager := range current.trust.Current().Set().Managers {
			group.Go(func() {
				reports[index] = ManagerReport{Index: index, Manager: manager}
				response, err := c.callManager(ctx, current, index, &api.ClientRequest{Status: true})
				if reports[index].Err = err; err == nil {
					reports[index].Status, reports[index].Err = getStatus(response)
				}
			})
		}
		group.Wait()
		if current == c.getEpoch() || ctx.Err() != nil {
			return reports
		}
	}
}

func getStatus(response *api.ClientResponse) (*api.ManagerStatus, error) {
	if response.Status == nil {
		return nil, errors.New("responded without a status")
	}
	if size := response.Status.SizeVT(); size > maxStatusBytes {
		return nil, fmt.Errorf("its status has %d bytes, limit %d", size, maxStatusBytes)
	}
	return response.Status, nil
}

// Relay sends body, an encoded api.LogRequest with a valid grant, to worker through manager managerIndex, and returns
// the response. The manager can read, drop and forge both, so the caller must authenticate the response, and
// bound the wait through ctx.
func (c *Client) Relay(ctx context.Context, managerIndex int, worker string, body []byte) ([]byte, error) {
	if managerIndex < 0 || managerIndex >= certificate.ManagerCount {
		return nil, fmt.Errorf("manager index is %d, expected 0 to %d", managerIndex, certificate.ManagerCount-1)
	}
	current := c.getEpoch()
	response, err := c.callManager(ctx, current, managerIndex, &api.ClientRequest{Relay: &api.RelayMessage{Worker: worker, Body: body}})
	if err == nil && response.Relay.GetError() != "" {
		err = errors.New("relayed the error " + link.QuoteRemoteText(response.Relay.Error))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", describeManager(current.trust.Current(), managerIndex), err)
	}
	return response.Relay.GetBody(), nil
}
