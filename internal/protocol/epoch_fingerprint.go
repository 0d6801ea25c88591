package protocol

// ComputeFingerprint returns a hash that distinguishes r from every other record. Unlike its digest, nobody signs it.
func (r *EpochRecord) ComputeFingerprint() Hash { return r.ComputeDigest(Hash{}) }
