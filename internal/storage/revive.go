package storage

// RevivePage cancels the pending deletion of the page at key, if any.
func (p *PartitionStore) RevivePage(key Key) error { return p.revivePages([]Item{{Key: key}}) }
