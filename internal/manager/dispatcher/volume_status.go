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
	workerKey := worker.stream.PeerKey()
	if storeKey := status.GetStore().GetKey(); len(storeKey) > 0 && !bytes.Equal(storeKey, worker.provenStoreKey) {
		receiver.unchargedTime += possessionProofTime
		if !certificate.VerifyPossession(storeKey, d.config.GetStatus().Trust.ClusterID(), workerKey, status.PossessionProof) {
			return errors.New("the worker has not proved that it has the key of its store")
		}
		worker.provenStoreKey = storeKey
	}
	receiver.unchargedTime += time.Duration(len(status.Updates)) * volumeUpdateTime
	if err := d.config.Witness.RecordVolumeStatus(workerKey, status); err != nil {
		return err
	}
	d.config.ReportSignal.Notify()
	return nil
}
