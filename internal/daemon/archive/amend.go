package archive

// Amend is [Store.Put] for records that are wanted only in the place of one that the file has. They wait for the next Commit.
func (s *Store) Amend(records ...Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.amending.add(records)
}

// amend puts those that are wanted. The caller holds writing.
func (s *Store) amend() error {
	s.mu.Lock()
	records := s.amending.sorted()
	s.mu.Unlock()
	for _, record := range records {
		stored, err := s.file.get(record.Key, nil)
		if err != nil {
			return err
		}
		if stored != nil {
			s.Put(record)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.amending.remove(records)
	return nil
}
