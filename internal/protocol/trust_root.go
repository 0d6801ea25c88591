package protocol

// GetTrustRoot returns the earliest known record, which the caller must not modify.
func (v *Verifier) GetTrustRoot() *EpochRecord {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.records[0]
}
