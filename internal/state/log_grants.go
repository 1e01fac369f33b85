package state

import (
	"fmt"
	"iter"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A log grant is a receipt, which stays valid if its operator loses its rights. From feature level 5, the state keeps the expiry
// of each operator's newest one, so that a manager can warn the workers whichever snapshot it has started from.

func (s *State) grantLogAccess(request *request, operation *api.GrantLogAccess) error {
	if request.logGrant != nil {
		return fmt.Errorf("a command may hold only one service.logs operation")
	}
	if !s.Fleet().HasService(operation.GetService()) {
		return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "service %.64q does not exist", operation.GetService())
	}
	if secret.ValidatePublicKey(operation.ReaderKey) != nil {
		return fmt.Errorf("reader_key %.32x is not a valid X25519 key", operation.ReaderKey)
	}
	request.logGrant = &api.LogGrant{Service: operation.Service, ReaderKey: operation.ReaderKey, ExpiresAtMs: s.header.TimeMs + logGrantLifetimeMs}
	if !s.IsBelowLevel4() {
		request.logGrant.OperatorKey = request.signer.operator.Key
	}
	if !s.IsBelowLevel5() {
		s.logReaders.Set(string(request.signer.operator.Key), &statepb.LogReader{ExpiresAtMs: request.logGrant.ExpiresAtMs})
	}
	return nil
}

// ListLogReaders iterates over the key of each operator that may have an unexpired log grant, and the expiry of its newest one.
// It lacks the grants from below feature level 5.
func (s *State) ListLogReaders() iter.Seq2[certificate.PublicKey, int64] {
	return func(yield func(certificate.PublicKey, int64) bool) {
		for key, reader := range s.logReaders.All() {
			if !yield(certificate.PublicKey([]byte(key)), reader.ExpiresAtMs) {
				return
			}
		}
	}
}

// sweepLogReaders visits one row, which the height selects.
func (s *State) sweepLogReaders() {
	if count := uint64(s.logReaders.Len()); count > 0 {
		if key, reader, _ := s.logReaders.GetAt(int(s.header.Height % count)); reader.ExpiresAtMs <= s.header.TimeMs {
			s.logReaders.Delete(key)
		}
	}
}
