package dispatcher

import (
	"bytes"
	"errors"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// recordVolumeStatus gives status to the witness, once the worker has proved that it has the key of the store that it names.
func (s *session) recordVolumeStatus(status *workerpb.VolumeStatus) error {
	d, worker := s.dispatcher, s.worker
	if d.workers.find(worker.index) != worker {
		return errNewerStream
	}
	if err := s.verifyStoreKey(status); err != nil {
		return err
	}
	s.unchargedTime += time.Duration(len(status.Updates)) * volumeUpdateTime
	if err := d.config.Witness.RecordVolumeStatus(worker.stream.PeerKey(), status); err != nil {
		return err
	}
	d.config.ReportSignal.Notify()
	return nil
}

// verifyStoreKey sets s.storeKey to the key in status, and fails unless that key has signed the worker's.
func (s *session) verifyStoreKey(status *workerpb.VolumeStatus) error {
	storeKey := status.GetStore().GetKey()
	if len(storeKey) > 0 && !bytes.Equal(storeKey, s.storeKey) {
		s.unchargedTime += possessionProofTime
		if !certificate.VerifyPossession(storeKey, s.dispatcher.config.GetStatus().Trust.ClusterID(), s.worker.stream.PeerKey(), status.PossessionProof) {
			return errors.New("the worker has not proved that it has the key of its store")
		}
	}
	s.storeKey = storeKey
	return nil
}
