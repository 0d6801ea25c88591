package protocol

// IsEpochAccepted reports whether a certificate of epoch still has authority in
// a batch with the Epoch, EpochStart and Timestamp of current.
func (p *Parameters) IsEpochAccepted(epoch Epoch, current *Header) bool {
	return epoch >= current.Epoch || epoch+1 == current.Epoch && current.Timestamp <= current.EpochStart.Add(p.EpochGrace)
}
