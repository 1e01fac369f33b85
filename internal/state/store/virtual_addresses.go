package store

// The virtual address of a service follows from the index in the ID under which the directory has it. That is usually its own index.
// A restored service has the address of the removed one, which keeps its own index until its last task has exited.

// GetAddressIndex returns the index of the virtual address of s.
func (s *Service) GetAddressIndex() uint32 {
	if s.addressIndex != nil {
		return *s.addressIndex
	}
	return s.GetIndex()
}

// GetDirectoryID returns the ID of s with the index of its virtual address.
func (s *Service) GetDirectoryID() uint64 {
	return s.ID - uint64(s.GetIndex()) + uint64(s.GetAddressIndex())
}

// indexAddress adds s to servicesByAddress, or takes it out.
func (st *Store) indexAddress(s *Service, present bool) {
	switch {
	case s.addressIndex == nil || s.Removed:
	case present:
		st.servicesByAddress.Set(*s.addressIndex, s.GetIndex())
	default:
		st.servicesByAddress.Delete(*s.addressIndex)
	}
}

// IsAddressInUse reports whether a service that is not removed has the virtual address with index.
func (st *Store) IsAddressInUse(index uint32) bool {
	s := st.Services.Get(index)
	return st.servicesByAddress.Has(index) || s != nil && !s.Removed && s.addressIndex == nil
}

// selectAddress returns Service.addressIndex for a new service with serviceIndex. If another service has that address, the new one
// gets the one that the other has left free.
func (st *Store) selectAddress(serviceIndex uint32) *uint32 {
	var selected *uint32
	for holder, found := st.servicesByAddress.Get(serviceIndex); found; holder, found = st.servicesByAddress.Get(holder) {
		selected = new(holder)
	}
	return selected
}

// RestoreAddress gives the service name, which has no task yet, the virtual address with index, unless that is in use.
func (st *Store) RestoreAddress(name string, index uint32) {
	if st.IsAddressInUse(index) {
		return
	}
	s := st.EditService(st.LookUpService(name).GetIndex())
	st.indexAddress(s, false)
	s.addressIndex, s.publication.hasChanged = &index, true
	st.indexAddress(s, true)
	st.PublishService(s)
}
