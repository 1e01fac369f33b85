package dispatcher

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestLargeSecretBehindTheReadsOfTheFleetIsPostponed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New(Config{})
		workerEnd, managerEnd := linktest.NewPipe(context.Background(), certificate.PublicKey{1}, certificate.PublicKey{2})
		go d.pacer.Admit(t.Context(), pacer.KindResponse, func() { <-t.Context().Done() })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), requestgroup.Timeout)
		defer cancel()
		context.AfterFunc(t.Context(), managerEnd.Close)
		d.sendSecretReply(ctx, &workerStream{stream: managerEnd}, &workerpb.SecretReply{Id: 7, Share: make([]byte, maxUnpacedSecretBytes)})
		managerEnd.Send(&workerpb.WorkerResponse{})
		response := &workerpb.WorkerResponse{}
		require.NoError(t, workerEnd.Receive(response))
		require.EqualValues(t, 7, response.Secret.GetId())
		require.Equal(t, workerpb.SecretPostponedError, response.Secret.Error)
	})
}
