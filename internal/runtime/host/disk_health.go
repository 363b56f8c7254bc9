package host

// CheckDisk returns an error while a write or sync of any store hangs. It may be called only from the loop.
func (h *host) CheckDisk() error {
	for _, s := range h.stores {
		if err := s.database.CheckDisk(); err != nil {
			return err
		}
	}
	return nil
}
