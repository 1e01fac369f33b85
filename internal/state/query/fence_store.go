package query

import "github.com/quorate/quorate/certificate"

// GetFenceStoreKey returns the key of the store that the removed worker with workerKey had, while a volume waits for that worker's
// stop. It is nil below feature level 5, and if the worker had reported no store.
func (q *Reader) GetFenceStoreKey(workerKey certificate.PublicKey) []byte {
	return q.store.Catalog.GetFence(workerKey[:]).GetStoreKey()
}
