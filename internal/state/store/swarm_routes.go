package store

// EncodeSwarmRoute returns workerpb.SwarmNode.Route for w.
func (st *Store) EncodeSwarmRoute(w *Worker) []byte {
	if !st.HasRoutesOnDemand() {
		return nil
	}
	return encodeRouteOnDemand(w.Index, &w.WorkerStatus, w.Down)
}
