package app

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/quorate/quorate/client"
)

func TestEverySimultaneousCommandApplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var revision atomic.Int64
		var group sync.WaitGroup
		for range 100 {
			group.Go(func() {
				assert.NoError(t, RetryAfterChange(func() error {
					expected := revision.Load()
					time.Sleep(50 * time.Millisecond)
					if !revision.CompareAndSwap(expected, expected+1) {
						return &ConflictError{ExpectedState: []byte{byte(expected)}, Err: &client.RejectedError{PreconditionFailed: true}}
					}
					return nil
				}))
			})
		}
		group.Wait()
	})
}
