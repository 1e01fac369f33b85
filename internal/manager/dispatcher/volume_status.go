package dispatcher

import (
	"bytes"
	"errors"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// recordVolumeStatus gives status to the witness, once the worker has proved that it has the key of the store that it names.
func (d *Dispatcher) recordVolumeStatus(worker *workerStream, receiver *workerReceiver, status *workerpb.VolumeStatus) error {
	if d.workers.find(worker.index) != worker {
		return errNewerStream
	}
	if err := d.verifyStoreKey(receiver, status); err != nil {
		return err
	}
	receiver.unchargedTime += time.Duration(len(status.Updates)) * volumeUpdateTime
	if err := d.config.Witness.RecordVolumeStatus(worker.stream.PeerKey(), status); err != nil {
		return err
	}
	d.config.ReportSignal.Notify()
	return nil
}

// verifyStoreKey sets receiver.storeKey to the key in status, and fails unless that key has signed the worker's.
func (d *Dispatcher) verifyStoreKey(receiver *workerReceiver, status *workerpb.VolumeStatus) error {
	storeKey := status.GetStore().GetKey()
	if len(storeKey) > 0 && !bytes.Equal(storeKey, receiver.storeKey) {
		receiver.unchargedTime += possessionProofTime
		if !certificate.VerifyPossession(storeKey, d.config.GetStatus().Trust.ClusterID(), receiver.stream.PeerKey(), status.PossessionProof) {
			return errors.New("the worker has not proved that it has the key of its store")
		}
	}
	receiver.storeKey = storeKey
	return nil
}
