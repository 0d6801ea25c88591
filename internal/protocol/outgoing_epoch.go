package protocol

// AcceptOutgoingEpoch makes the epoch just before the trust root known to FindEpoch, and so lets its certificates verify.
// change ends that epoch. The caller has authenticated both, and has found a partition that has yet to leave it.
func (v *Verifier) AcceptOutgoingEpoch(record *EpochRecord, change *EpochChange) {
	cacheMemberKeys(v.scheme, record)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.outgoingRecord == nil && record.Epoch+1 == v.records[0].Epoch {
		v.outgoingRecord, v.outgoingChange = record, change
	}
}

// FindEpochChange returns the change that ends epoch, or nil.
func (v *Verifier) FindEpochChange(epoch Epoch) *EpochChange {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	switch first := v.records[0].Epoch; {
	case epoch+1 == first:
		return v.outgoingChange
	case epoch >= first && uint64(epoch-first) < uint64(len(v.changes)):
		return v.changes[epoch-first]
	default:
		return nil
	}
}
