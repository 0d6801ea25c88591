package protocol

// GetMaxVersion returns the highest protocol version that this build runs in a network that has the epoch of r.
// Only a network that starts with Version4 can have it, because no conversion from the earlier versions exists.
func (r *EpochRecord) GetMaxVersion() uint32 {
	if r.HasVersion(Version4) {
		return Version4
	}
	return Version3
}
